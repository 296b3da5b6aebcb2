#include "app/node/spent_link_follower.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace convoy::node {

SpentLinkFollower::SpentLinkFollower(const std::filesystem::path& folder, auth::TokenKeyFile tokens,
                                     PositionStore& store)
    : tokens_(std::move(tokens)),
      store_(store),
      file_(folder, "spent-links", "which earlier links were spent") {
  try {
    if (const auto kept = file_.read()) nlohmann::json::parse(*kept).get_to(links_);
  } catch (const std::exception& error) {
    spdlog::warn("only the store can say which earlier links were spent: {}", error.what());
  }
  tokens_.note_spent_links(links_);
}

void SpentLinkFollower::catch_up(Time now, std::function<void(Time)> done) {
  if (has_list_) return done(now);
  store::find_spent_links(
      now, store_, [this, done = std::move(done)](Time then, std::optional<store::SpentLinks> all) {
        has_list_ |= all.has_value();
        // A store that has lost them takes none away.
        const std::size_t known = links_.size();
        if (all) links_.merge(*all);
        if (links_.size() > known) {
          tokens_.note_spent_links(links_);
          file_.write(nlohmann::json(links_).dump());
        }
        done(then);
      });
}

}  // namespace convoy::node
