#pragma once

#include <map>

#include "roles/store/caller.h"

namespace convoy::store {

// Decides which store is meant, when nodes may name several: a lost one's disks turn up again, and
// retired machines found another. Edges, commands and empty replicas all ask this. It counts what
// nodes have said, so that a silence is never evidence against a store.
class StoreChoice {
 public:
  explicit StoreChoice(const Caller& caller) : caller_(caller) {}

  void hear(Time now, const Layout& layout);
  bool heard_of_any() const { return !layouts_.empty(); }

  // The store that most witnesses name, among those that no shard has left if there is one. Null
  // in a tie, and for a moment while silent witnesses could still outvote the others.
  const Layout* choose(Time now, const std::vector<Address>& witnesses) const;
  // In how many of its shards so many members answer for another store that no quorum is left.
  std::size_t shards_left(const Layout& layout) const;

 private:
  const Caller& caller_;
  std::map<std::uint64_t, Layout> layouts_;  // The newest of each store.
  Time first_heard_ = kNever;
};

}  // namespace convoy::store
