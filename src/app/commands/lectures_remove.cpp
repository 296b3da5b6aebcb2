#include "app/commands/lectures_remove.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "adapters/uploads/deletions.h"
#include "app/commands/tell_edges.h"

namespace convoy::media {

bool remove_lecture(const Storage& storage, const uploads::Objects& objects,
                    const std::optional<Config>& cluster, LectureId id, bool json) {
  const uploads::Deletions deletions(storage, objects,
                                     [&] { return CatalogueScanner(storage).scan(); });
  const auto finish = [&] {
    if (!deletions.finish(id))
      spdlog::warn("its original stays until a studio, or this command, can read every lecture");
  };
  Edition removal;
  try {
    removal = deletions.begin(id);
  } catch (const NoSuchLecture&) {
    finish();  // An earlier run may have broken off.
    throw;
  }
  std::cerr << fmt::format("Removed lecture {}.\n", id);
  if (json) std::cout << nlohmann::json{{"removed", id}} << '\n';
  const bool confirmed = !cluster || tell_edges_of_closing(*cluster, id, removal);
  finish();
  return confirmed;
}

}  // namespace convoy::media
