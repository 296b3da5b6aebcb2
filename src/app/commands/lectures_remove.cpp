#include "app/commands/lectures_remove.h"

#include <fmt/format.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "adapters/uploads/uploads.h"
#include "app/commands/tell_edges.h"

namespace convoy::media {
namespace {

// A damaged lecture must be removable all the same.
std::string original_of(const Storage& storage, LectureId id) try {
  return storage.describe(id).original;
} catch (const std::exception&) {
  return "";
}

}  // namespace

bool remove_lecture(const Storage& storage, const uploads::Objects& objects,
                    const std::optional<Config>& cluster, LectureId id, bool json) {
  const std::string original = original_of(storage, id);
  const Edition removal = storage.remove(id);
  std::cerr << fmt::format("Removed lecture {}.\n", id);
  if (json) std::cout << nlohmann::json{{"removed", id}} << '\n';
  const bool confirmed = !cluster || tell_edges_of_closing(*cluster, id, removal);
  if (!original.empty()) uploads::Uploads(objects).delete_original(original);
  return confirmed;
}

}  // namespace convoy::media
