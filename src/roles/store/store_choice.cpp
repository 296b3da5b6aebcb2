#include "roles/store/store_choice.h"

#include "roles/store/quorum.h"
#include "roles/store/reach.h"

namespace convoy::store {

void StoreChoice::hear(Time now, const Layout& layout) {
  if (!layout.known()) return;
  first_heard_ = std::min(first_heard_, now);
  Layout& known = layouts_[layout.store];
  if (layout.supersedes(known)) known = layout;
}

const Layout* StoreChoice::choose(Time now, const std::vector<Address>& witnesses) const {
  const Layout* best = nullptr;
  std::pair<bool, std::size_t> best_rank;
  bool tied = false;
  for (const auto& [store, layout] : layouts_) {
    const std::pair<bool, std::size_t> rank(
        shards_left(layout) == 0,
        std::ranges::count_if(witnesses, [this, store = store](const Address& witness) {
          return caller_.seen(witness).store == store;
        }));
    if (best != nullptr && rank < best_rank) continue;
    tied = best != nullptr && rank == best_rank;
    best = &layout;
    best_rank = rank;
  }
  if (best == nullptr || tied) return nullptr;
  const auto has_tried = [this](const Address& witness) { return caller_.seen(witness).tried; };
  // Nodes that are gone for good must not hold up a start, but a distant one needs four round
  // trips.
  const bool settled = 2 * best_rank.second > witnesses.size() ||
                       std::ranges::all_of(witnesses, has_tried) ||
                       now >= first_heard_ + Reach::kRollPeriod;
  return settled ? best : nullptr;
}

std::size_t StoreChoice::shards_left(const Layout& layout) const {
  const auto has_left = [&](const Member& member) {
    const std::uint64_t store = caller_.seen(member.address).store.value_or(Caller::kNoStore);
    return store != Caller::kNoStore && store != layout.store;
  };
  return std::ranges::count_if(layout.shards, [&](const Shard& shard) {
    return !is_quorum(shard, ~seats_where(shard, has_left));
  });
}

}  // namespace convoy::store
