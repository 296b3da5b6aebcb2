#include "roles/store/layout_plans.h"

#include <fmt/format.h>

#include <set>

namespace convoy::store {
namespace {

using enum Step::Kind;

// Nothing if the node is ready to take a seat.
std::optional<Step> check_spare(const Layout& layout, const Caller::Replies& replies,
                                const Address& address) {
  const auto reply = replies.find(address);
  if (reply != replies.end() && reply->second.layout_number() != 0 &&
      reply->second.store() != layout.store) {
    return Step{kRefuse, fmt::format("{} belongs to another store: start it with this cluster's "
                                     "store.shards and an empty data folder",
                                     address)};
  }
  const pb::Status* status = status_under(layout, replies, address);
  if (status != nullptr && status->phase() == pb::SPARE) return std::nullopt;
  return Step{kWait, fmt::format("waiting for a new store node that advertises {}", address)};
}

// Nothing if the shard loses no position when `leaving` does.
std::optional<Step> check_survivor(const Layout& layout, const Caller::Replies& replies,
                                   const Replacement& replacement, const Address& survivor) {
  const pb::Status* status = status_under(layout, replies, survivor);
  if (status == nullptr || status->phase() == pb::DISK_FAILED) {
    return Step{kWait, fmt::format("waiting for {}, which the new replica must copy", survivor)};
  }
  if (status->phase() == pb::SERVING || replacement.accept_loss) return std::nullopt;
  const pb::Status* leaving = status_under(layout, replies, replacement.leaving);
  if (leaving != nullptr && leaving->phase() != pb::DISK_FAILED) {
    return Step{kWait, fmt::format("waiting for {} to catch up from {} ({}%)", survivor,
                                   replacement.leaving, status->percent_caught_up())};
  }
  if (status->disk_has_served()) {
    return Step{kRefuse,
                fmt::format("{0} has restarted, and only {1} could show that its disk is not an "
                            "old copy. Bring {1} back, or pass --accept-loss, which loses nothing "
                            "if {0} still has the files that it stopped with",
                            survivor, replacement.leaving)};
  }
  return Step{kRefuse,
              fmt::format("{0} has a new disk, so some positions may be only on {1}. Bring {1} "
                          "back, or pass --accept-loss and then restore a backup",
                          survivor, replacement.leaving)};
}

Step await_serving(const Layout& layout, const Caller::Replies& replies, const Address& address) {
  const pb::Status* status = status_under(layout, replies, address);
  if (status == nullptr || status->phase() != pb::SERVING) {
    return {kWait, fmt::format("waiting for {} to catch up ({}%)", address,
                               status != nullptr ? status->percent_caught_up() : 0)};
  }
  return {kDone, fmt::format("{} is serving under layout {}", address, layout.number)};
}

Layout successor(Layout layout) {
  ++layout.number;
  return layout;
}

Step call_off_new_shard(const Layout& layout) {
  Layout next = successor(layout);
  next.joining.reset();
  return {kPropose, "agreeing to call off the shard that an earlier command began to add", next};
}

// A key that moves needs a quorum of the new shard, which forms only if all three have run and
// reached each other.
Step begin_move(const Layout& layout, const Shard& joining, const Caller::Replies& replies) {
  std::vector<Address> missing;
  for (const Member& member : joining) {
    const pb::Status* status = status_under(layout, replies, member.address);
    if (status == nullptr || status->phase() != pb::SERVING) missing.push_back(member.address);
  }
  if (!missing.empty()) {
    return {kWait, fmt::format("waiting for {} to serve, for which the new nodes must all run and "
                               "reach each other; no position has moved",
                               fmt::join(missing, ", "))};
  }
  Layout next = successor(layout);
  next.shards.push_back(joining);
  next.joining.reset();
  next.moving = true;
  return {kPropose, "agreeing that the move begins", next};
}

// Whether an earlier run has put the member at `seat` in the place of `leaving`. If that has been
// emptied since, it is more likely meant to take its seat back.
bool has_replaced(const Layout& layout, const Caller::Replies& replies, Seat seat,
                  const Address& leaving) {
  const auto reply = replies.find(leaving);
  if (reply != replies.end() && !reply->second.status().disk_has_served()) return false;
  return layout.at(seat).replaced == leaving;
}

Step seat_new_shard(const Layout& layout, const Caller::Replies& replies,
                    const std::vector<Address>& addresses) {
  if (layout.joining) {
    const bool same = std::ranges::is_permutation(*layout.joining, addresses, {}, &Member::address);
    return same ? begin_move(layout, *layout.joining, replies) : call_off_new_shard(layout);
  }
  if (layout.moving) {
    const Shard& last = layout.shards.back();
    return {kRefuse, fmt::format("keys are still moving to another shard: first run "
                                 "`convoy positions add-shard {} {} {}`",
                                 last[0].address, last[1].address, last[2].address)};
  }
  if (layout.shards.size() == kMaxShards) {
    return {kRefuse, fmt::format("a store has at most {} shards", kMaxShards)};
  }
  Layout next = successor(layout);
  Shard& joining = next.joining.emplace();
  for (std::size_t index = 0; index < kReplicas; ++index) {
    if (auto obstacle = check_spare(layout, replies, addresses[index])) return *obstacle;
    joining[index] = {addresses[index], next.number};
  }
  return {kPropose, "agreeing on a layout with the new shard", next};
}

}  // namespace

const pb::Status* status_under(const Layout& layout, const Caller::Replies& replies,
                               const Address& address) {
  const auto found = replies.find(address);
  if (found == replies.end()) return nullptr;
  const pb::Reply& reply = found->second;
  return reply.store() == layout.store && reply.layout_number() == layout.number ? &reply.status()
                                                                                 : nullptr;
}

Step plan_replacement(const Layout& layout, const Caller::Replies& replies,
                      const Replacement& replacement, bool begun) {
  const std::optional<Seat> seat = layout.seat_of(replacement.leaving);
  if (seat && replacement.leaving == replacement.joining) {
    return {kRefuse, "to keep the address, just start the node with an empty data folder"};
  }
  const std::optional<Seat> taken = layout.seat_of(replacement.joining);
  if (taken && !layout.is_joining(*taken)) {
    if (!seat && (begun || has_replaced(layout, replies, *taken, replacement.leaving))) {
      return await_serving(layout, replies, replacement.joining);
    }
    return {kRefuse, fmt::format("{} is a replica already: name first the node that leaves",
                                 replacement.joining)};
  }
  if (!seat) return {kRefuse, fmt::format("{} is not a replica", replacement.leaving)};
  if (layout.is_joining(*seat)) {
    return {kRefuse, fmt::format("{} holds no positions yet: run add-shard again, with {} in its "
                                 "place",
                                 replacement.leaving, replacement.joining)};
  }
  if (taken) return call_off_new_shard(layout);
  if (auto obstacle = check_spare(layout, replies, replacement.joining)) return *obstacle;
  for (const Member& member : layout.shards[seat->shard]) {
    if (member.address == replacement.leaving) continue;
    if (auto obstacle = check_survivor(layout, replies, replacement, member.address)) {
      return *obstacle;
    }
  }
  Layout next = successor(layout);
  next.shards[seat->shard][seat->index] = {replacement.joining, next.number, replacement.leaving};
  return {kPropose, "agreeing on a layout with the new replica", next};
}

Step plan_new_shard(const Layout& layout, const Caller::Replies& replies,
                    const std::vector<Address>& addresses, bool copied) {
  if (addresses.size() != kReplicas ||
      std::set(addresses.begin(), addresses.end()).size() != kReplicas) {
    return {kRefuse, "a shard needs three different addresses"};
  }
  std::multiset<std::size_t> seated;
  for (const Address& address : addresses) {
    const std::optional<Seat> seat = layout.seat_of(address);
    if (seat && !layout.is_joining(*seat)) seated.insert(seat->shard);
  }
  if (seated.empty()) return seat_new_shard(layout, replies, addresses);

  const std::size_t shard = *seated.begin();
  const bool moving = layout.moving && shard == layout.shards.size() - 1;
  // A replica of the new shard may have been replaced while its keys moved.
  if (!moving && !copied && seated.count(shard) != kReplicas) {
    return {kRefuse, "one of these nodes is a replica already"};
  }
  if (moving && !copied) return {kCopy};
  if (moving) {
    Layout next = successor(layout);
    next.moving = false;
    return {kPropose, "agreeing that the move is over", next};
  }
  const auto has_layout = [&](const Address& address) {
    return status_under(layout, replies, address) != nullptr;
  };
  if (!layout.has_two_in_every_shard(has_layout)) {
    return {kWait, "waiting for two replicas of every shard to take the new layout"};
  }
  return {kDone, fmt::format("shard {} of {} holds its keys under layout {}", shard + 1,
                             layout.shards.size(), layout.number)};
}

}  // namespace convoy::store
