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

std::vector<Address> addresses_at(const Shard& shard, Seats seats) {
  std::vector<Address> addresses;
  for (std::size_t index = 0; index < shard.size(); ++index) {
    if (seats[index]) addresses.push_back(shard[index].address);
  }
  return addresses;
}

// Nothing once all of `seats` serve and have checked their files.
std::optional<Step> await_sound(const Layout& layout, const Caller::Replies& replies,
                                const Shard& shard, Seats seats) {
  std::vector<std::string> waits;
  for (const Address& address : addresses_at(shard, seats)) {
    const pb::Status* status = status_under(layout, replies, address);
    if (status == nullptr || status->phase() == pb::DISK_FAILED) {
      waits.push_back(fmt::format("{} to run", address));
    } else if (status->phase() != pb::SERVING) {
      waits.push_back(fmt::format("{} to catch up ({}%)", address, status->percent_caught_up()));
    } else if (!status->files_checked()) {
      waits.push_back(fmt::format("{} to check its files", address));
    }
  }
  if (waits.empty()) return std::nullopt;
  return Step{kWait, fmt::format("waiting for {}", fmt::join(waits, ", and "))};
}

// Nothing unless the shard is stuck, and would go on if its members could copy those with new
// disks. The word stays on those disks, so it is not given in vain.
std::optional<Step> vouch(const Shard& shard, const Roll& roll) {
  const std::vector<Address> empty = addresses_at(shard, roll.present & ~roll.sources);
  if (!roll.stuck || empty.empty() || !is_enough_to_copy(shard, roll.present, roll.serving)) {
    return std::nullopt;
  }
  return Step{.text = fmt::format("accepting the loss of what {} held", fmt::join(empty, ", ")),
              .vouched = empty};
}

// Nothing if the shard loses no position when the member at `seat` leaves.
std::optional<Step> check_survivors(const Layout& layout, const Caller::Replies& replies, Seat seat,
                                    bool accept_loss) {
  const Shard& shard = layout.shard_of(seat);
  const Roll roll(layout, shard, replies);
  const Seats others = voters_of(shard).reset(seat.index);
  if (is_quorum(shard, others & (accept_loss ? roll.present : roll.sound))) return std::nullopt;
  if (!roll.stuck || !is_quorum(shard, others & roll.present)) {
    return await_sound(layout, replies, shard, others);
  }
  const Seats empty = others & roll.present & ~roll.sources;
  const std::vector<Address> absent = addresses_at(shard, ~roll.present);
  if (empty.any()) {
    return Step{kRefuse,
                fmt::format("{} has a new disk, so some positions may be lost. Bring back {}, or "
                            "pass --accept-loss and then restore a backup",
                            fmt::join(addresses_at(shard, empty), ", "),
                            absent.empty() ? "the disks" : absent.front())};
  }
  return Step{
      kRefuse,
      fmt::format("{0} has restarted, and too few others run to show that its disk is not "
                  "an old copy. Bring back {1}, or pass --accept-loss, which loses nothing "
                  "if {0} still has the files that it stopped with",
                  fmt::join(addresses_at(shard, others & roll.present & ~roll.serving), ", "),
                  fmt::join(absent, " or "))};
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

// A key that moves needs a quorum of the new shard, so that shard should have its failures to
// spare.
Step begin_move(const Layout& layout, const Shard& joining, const Caller::Replies& replies) {
  // It has lost most of its disks. They held no key, so it is seated anew.
  if (const Roll roll(layout, joining, replies);
      roll.stuck && roll.present.count() == joining.size()) {
    return call_off_new_shard(layout);
  }
  if (auto wait = await_sound(layout, replies, joining, Seats().set())) {
    wait->text += "; the new nodes must all reach each other, and no position has moved";
    return *wait;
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
    return {kRefuse, fmt::format("keys are still moving to another shard: first run "
                                 "`convoy positions add-shard {}`",
                                 fmt::join(addresses_of(layout.shards.back()), " "))};
  }
  if (layout.shards.size() == kMaxShards) {
    return {kRefuse, fmt::format("a store has at most {} shards", kMaxShards)};
  }
  Layout next = successor(layout);
  Shard& joining = next.joining.emplace();
  for (const Address& address : addresses) {
    if (auto obstacle = check_spare(layout, replies, address)) return *obstacle;
    joining.push_back({address, next.number});
  }
  return {kPropose, "agreeing on a layout with the new shard", next};
}

bool are_different(const std::vector<Address>& addresses) {
  return std::set(addresses.begin(), addresses.end()).size() == addresses.size();
}

// Learners hold nothing that counts, so others may take their seats.
Step seat_learners(const Layout& layout, const Caller::Replies& replies, std::size_t shard,
                   const std::vector<Address>& addresses) {
  Layout next = successor(layout);
  Shard& members = next.shards[shard];
  members.resize(kMostReplicas, {.role = Role::kLearner});
  for (const Address& address : addresses) {
    if (const std::optional<Seat> seat = layout.seat_of(address)) {
      if (layout.is_joining(*seat)) return call_off_new_shard(layout);
      if (seat->shard == shard && members[seat->index].role == Role::kLearner) continue;
      return {kRefuse, fmt::format("{} is a replica already", address)};
    }
    if (auto obstacle = check_spare(layout, replies, address)) return *obstacle;
    *std::ranges::find_if(members, [&](const Member& member) {
      return member.role == Role::kLearner && std::ranges::count(addresses, member.address) == 0;
    }) = {.address = address, .since = next.number, .role = Role::kLearner};
  }
  return {kPropose, "agreeing that the new replicas begin to copy", next};
}

}  // namespace

Roll::Roll(const Layout& layout, const Shard& shard, const Caller::Replies& replies) {
  bool any_served = false;
  for (std::size_t index = 0; index < shard.size(); ++index) {
    const pb::Status* status = status_under(layout, replies, shard[index].address);
    if (status == nullptr || status->phase() == pb::DISK_FAILED) continue;
    present[index] = true;
    sources[index] = status->is_source();
    serving[index] = status->phase() == pb::SERVING;
    sound[index] = serving[index] && status->files_checked();
    any_served = any_served || status->disk_has_served();
  }
  const bool begins_unaided =
      layout.joining == shard && !any_served && present.count() == shard.size();
  stuck = !is_quorum(shard, serving) && !begins_unaided;
  for (std::size_t index = 0; index < shard.size(); ++index) {
    const bool may_begin = sources[index] || (voters_of(shard) & ~present).none();
    if (!present[index] || serving[index] || !may_begin) continue;
    stuck = stuck && !is_enough_to_copy(shard, Seats(sources).set(index), serving);
  }
}

const pb::Status* status_under(const Layout& layout, const Caller::Replies& replies,
                               const Address& address) {
  const auto found = replies.find(address);
  if (found == replies.end()) return nullptr;
  const pb::Reply& reply = found->second;
  return reply.store() == layout.store && reply.layout_number() == layout.number ? &reply.status()
                                                                                 : nullptr;
}

Step Planner::operator()(const Replacement& replacement) {
  const std::optional<Seat> seat = layout.seat_of(replacement.leaving);
  begun = begun || seat;
  if (seat && replacement.leaving == replacement.joining) {
    return {kRefuse, "to keep the address, just start the node with an empty data folder"};
  }
  const std::optional<Seat> taken = layout.seat_of(replacement.joining);
  if (taken && !layout.is_joining(*taken)) {
    if (!seat && (begun || has_replaced(layout, replies, *taken, replacement.leaving))) {
      const Shard& shard = layout.shard_of(*taken);
      auto step = vouch(shard, Roll(layout, shard, replies));
      if (!step || !replacement.accept_loss) {
        step = await_sound(layout, replies, shard, Seats().set(taken->index));
      }
      return step.value_or(Step{
          kDone, fmt::format("{} is serving under layout {}", replacement.joining, layout.number)});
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
  if (auto obstacle = check_survivors(layout, replies, *seat, replacement.accept_loss)) {
    return *obstacle;
  }
  Layout next = successor(layout);
  next.shards[seat->shard][seat->index] = {replacement.joining, next.number, replacement.leaving,
                                           layout.at(*seat).role};
  return {kPropose, "agreeing on a layout with the new replica", next};
}

Step Planner::operator()(const Growth& growth) const {
  const std::optional<Seat> seat = layout.seat_of(growth.member);
  if (!seat || layout.is_joining(*seat)) {
    return {kRefuse, fmt::format("{} is not a replica: name first a member of the shard that grows",
                                 growth.member)};
  }
  if (growth.joining.size() != kMostReplicas - kFewestReplicas || !are_different(growth.joining)) {
    return {kRefuse, "a shard grows by two different nodes"};
  }
  const Shard& shard = layout.shard_of(*seat);
  const Seats added = Seats().set() << kFewestReplicas;
  const std::vector<Address> seated = addresses_at(shard, added);
  const Role role = shard.back().role;
  if (!std::ranges::is_permutation(seated, growth.joining)) {
    if (seated.empty() || role == Role::kLearner) {
      return seat_learners(layout, replies, seat->shard, growth.joining);
    }
    if (role == Role::kSettled) return {kRefuse, "that shard has five replicas already"};
    return {kRefuse, fmt::format("that shard is growing already: run `convoy positions grow {} {}`",
                                 shard.front().address, fmt::join(seated, " "))};
  }
  // A member that has missed the growth could later pass for the old shard, beside an old copy and
  // an empty disk.
  const Seats awaited = role == Role::kNewcomer ? voters_of(shard) : added;
  if (auto wait = await_sound(layout, replies, shard, awaited)) return *wait;
  if (role == Role::kSettled) {
    return {kDone, fmt::format("shard {} has five replicas under layout {}", seat->shard + 1,
                               layout.number)};
  }
  Layout next = successor(layout);
  for (Member& member : next.shards[seat->shard]) {
    member.role = member.role == Role::kLearner ? Role::kNewcomer : Role::kSettled;
  }
  return {kPropose,
          role == Role::kLearner ? "agreeing that the new replicas vote"
                                 : "agreeing that any three replicas are a quorum",
          next};
}

Step Planner::operator()(AcceptLoss /*word*/) const {
  std::optional<Step> unfinished;
  for (const Shard& shard : layout.shards) {
    const Roll roll(layout, shard, replies);
    if (auto step = vouch(shard, roll)) return *step;
    if (roll.stuck) {
      unfinished = {kRefuse,
                    fmt::format("too few replicas run: start {}, with an empty data folder "
                                "if need be, or use `replace --accept-loss`",
                                fmt::join(addresses_at(shard, ~roll.present), " or "))};
    } else if (!is_quorum(shard, roll.serving) && !unfinished) {
      unfinished = await_sound(layout, replies, shard, roll.present);
    }
  }
  return unfinished.value_or(Step{kDone, "every shard has a quorum"});
}

Step Planner::operator()(const std::vector<Address>& addresses) {
  if (!is_shard_size(addresses.size()) || !are_different(addresses)) {
    return {kRefuse, "a shard needs five or three different addresses"};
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
  if (!moving && !copied && seated.count(shard) != addresses.size()) {
    return {kRefuse, "one of these nodes is a replica already"};
  }
  if (moving) {
    // The old shards delete their copies when the move ends. So a quorum of the new one must have
    // run since before the copy, as any that has restarted may have lost what it was given.
    const Shard& members = layout.shards.back();
    const Seats answering = seats_where(
        members, [&](const Member& member) { return replies.contains(member.address); });
    const Seats unbroken_or_silent = seats_where(members, [&](const Member& member) {
      const Address& at = member.address;
      return before_copy.contains(at) &&
             (!replies.contains(at) ||
              before_copy.at(at).incarnation() == replies.at(at).incarnation());
    });
    if (!copied || !is_quorum(members, unbroken_or_silent)) return {kCopy};
    if (!is_quorum(members, unbroken_or_silent & answering))
      return {kWait, "waiting for a quorum of the new shard"};
    Layout next = successor(layout);
    next.moving = false;
    return {kPropose, "agreeing that the move is over", next};
  }
  for (const Shard& each : layout.shards) {
    if (is_quorum(each, Roll(layout, each, replies).present)) continue;
    return {kWait, "waiting for a quorum of every shard to take the new layout"};
  }
  return {kDone, fmt::format("shard {} of {} holds its keys under layout {}", shard + 1,
                             layout.shards.size(), layout.number)};
}

}  // namespace convoy::store
