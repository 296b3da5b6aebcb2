#pragma once

#include "adapters/auth/token_key_file.h"
#include "app/node/memory_file.h"
#include "roles/store/spent_links.h"

namespace convoy::node {

// Tells the node's tokens which ones were spent as links before links had a claim of their own.
class SpentLinkFollower {
 public:
  SpentLinkFollower(const std::filesystem::path& folder, auth::TokenKeyFile tokens,
                    PositionStore& store);

  // Asks the store, unless that has given the list already. Calls back when it has answered or
  // failed.
  void catch_up(Time now, std::function<void(Time)> done);

 private:
  auth::TokenKeyFile tokens_;
  PositionStore& store_;
  KeptFile file_;
  store::SpentLinks links_;
  bool has_list_ = false;
};

}  // namespace convoy::node
