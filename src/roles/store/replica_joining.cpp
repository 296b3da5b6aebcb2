#include <spdlog/spdlog.h>

#include "base/core/complaints.h"
#include "roles/store/layout_plans.h"
#include "roles/store/replica.h"
#include "roles/store/status_report.h"
#include "roles/store/zone_spread.h"

namespace convoy::store {
namespace {

// Time for any replica of an earlier store to find a node, as it looks for one in every period.
constexpr int kRoundsBeforeFounding = 4;
// The word of a command that has ended must not found a store later.
constexpr Duration kLifeOfAWord = 2s;

std::vector<Address> others_in_config(const ReplicaSettings& settings) {
  std::vector<Address> others = settings.first_layout.addresses();
  std::erase(others, settings.self);
  return others;
}

}  // namespace

void Replica::hear_of(Time now, const Layout& layout) {
  keeper_.is_new() ? offers_.hear(now, layout) : keeper_.adopt(layout);
}

// What is left of a lost store looks for its members too. So a seat is taken only once a peer in
// that shard has answered, and not for another store. It could not serve any sooner.
void Replica::join_store(Time now) {
  const Layout* chosen = offers_.choose(now, others_in_config(settings_));
  if (chosen == nullptr) return;
  const std::optional<Seat> seat = chosen->seat_of(settings_.self);
  const bool ask = now >= next_search_;
  if (ask) next_search_ = now + kSeekPeriod;
  bool confirmed = !seat;
  for (std::size_t index = 0; seat && index < chosen->shard_of(*seat).size(); ++index) {
    if (index == seat->index) continue;
    const Address& peer = chosen->at({seat->shard, index}).address;
    const std::optional<std::uint64_t> store = caller_.seen(peer).store;
    confirmed = confirmed || store == chosen->store || store == Caller::kNoStore;
    if (ask) caller_.probe(now, peer);
  }
  if (confirmed) keeper_.adopt(*chosen);
}

void Replica::hear_founding(Time now, const Ticket& ticket, std::uint64_t run) {
  if (can_honour(ticket)) allow_empty_start(now + kLifeOfAWord);
  if (!keeper_.is_new() || ticket.layout_number != 0) return;
  allow_founding(now + kLifeOfAWord);
  founding_run_ = run;
}

// A node that has a layout sends it with its answer. If every node of the config is new and has the
// same config, the first of them founds a store on the operator's word. Its name is random, so that
// nothing which is left of an earlier store at these addresses is taken for part of it.
Task<> Replica::seek_layout(Time now) {
  if (next_complaint_ == kNever) next_complaint_ = now + kComplaintPeriod;
  std::vector<Address> missing = others_in_config(settings_);
  const bool founder = settings_.first_layout.at({}).address == settings_.self;
  Caller::Replies replies = co_await caller_.ask_all(now, missing, pb::Request());
  if (!keeper_.is_new()) co_return;
  std::erase_if(missing, [&](const Address& address) {
    const auto reply = replies.find(address);
    return reply != replies.end() && reply->second.layout_number() == 0 &&
           reply->second.status().configured_shards() == settings_.first_layout.store;
  });
  rounds_all_new_ = missing.empty() && !offers_.heard_of_any() ? rounds_all_new_ + 1 : 0;
  replies[settings_.self].mutable_status()->set_zone(settings_.zone);
  // In fewer zones, no layout could do better.
  const std::string flaw = count_zones(settings_.first_layout, replies) >= 3
                               ? check_spread({}, settings_.first_layout, replies)
                               : "";
  if (founder && flaw.empty() && rounds_all_new_ > kRoundsBeforeFounding &&
      now < may_found_until_) {
    Layout founded = settings_.first_layout;
    founded.store = random_();
    founded_by_ = founding_run_;
    co_return keeper_.adopt(founded);
  }
  hindrance_ = flaw.empty() ? "" : fmt::format("waiting for another store.shards, as {}", flaw);
  if (!missing.empty()) {
    hindrance_ = fmt::format("waiting for these to run with the same store.shards: {}",
                             fmt::join(missing, ", "));
  }
  if (now < next_complaint_) co_return;
  next_complaint_ = now + kComplaintPeriod;
  spdlog::warn("store: this disk is empty, and no store is in reach. {}", kAdviceWithNoStore);
  if (!hindrance_.empty()) spdlog::warn("store: {}", hindrance_);
}

// No erasure reaches a node that was replaced, so it keeps no student. If its successor has gone
// too, it waits until every member serves.
Task<> Replica::empty_once_succeeded(Time now) {
  std::vector<Address> heirs = layout().addresses();
  for (const Address& address : layout().addresses()) {
    if (layout().at(layout().seat_of(address).value()).replaced == settings_.self)
      heirs = {address};
  }
  const Caller::Replies replies = co_await caller_.ask_all(now, heirs, pb::Request());
  const auto serves = [&](const Address& address) {
    const pb::Status* status = status_under(layout(), replies, address);
    return status != nullptr && status->phase() == pb::SERVING;
  };
  if (phase() != Phase::kSpare || keeper_.saving() || !std::ranges::all_of(heirs, serves))
    co_return;
  may_hold_positions_ = false;
  keeper_.save([this](bool saved) { may_hold_positions_ = may_hold_positions_ || !saved; },
               {all_keys()});
}

}  // namespace convoy::store
