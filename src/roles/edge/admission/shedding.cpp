#include "roles/edge/admission/shedding.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/core/promises.h"
#include "roles/edge/admission/entitlements.h"

namespace convoy {
namespace {

constexpr Duration kLookEvery = 25ms;

bool is_owed_recovery(const Viewer::Request& request) {
  return request.intent == Intent::kRecovery && request.demand == Demand::kOwed;
}

}  // namespace

// The room loses sight of a link that stays full. It then shows in a store that only others reach.
bool Shedding::backlogged(Time now) const {
  return admission_.room().backlogged() || (overloaded(now) && directory_.others_lately_saved(now));
}

Time Shedding::poll(Time now) {
  if (now < next_look_) return next_look_;
  const Room& room = admission_.room();
  const bool must_shed = admission_.look(now);
  // A cut leaves a backlog too, but closes no guard.
  const bool by_load = overloaded(now) || room.guard() != Shortage::kNone;
  if (must_shed || (by_load && backlogged(now))) overloaded_until_ = now + promise::kRateWindow;
  if (must_shed) {
    sender_.tell_all(now, fed_viewers(), wire::Overloaded{});
    if (began_ == kNever) began_ = next_shed_ = now;
    // Those who stay would leave the link little to catch up with. They play its backlog meanwhile.
    if (room.jammed()) table_.postpone_all(now, room.time_for_backlog());
  }
  if (now >= passes_end_) have_heard_.clear();
  if (now >= next_shed_) shed(now);
  if (now >= next_sweep_ && admission_.room().links().share_silent_for(promise::kUnreachable) > 0) {
    next_sweep_ = now + promise::kVictimRetry;
    free_slots_of_unreachable(now);
  }
  return next_look_ = now + kLookEvery;
}

std::vector<Viewer*> Shedding::fed_viewers() {
  std::vector<Viewer*> fed;
  for (auto& [link, viewer] : viewers_) {
    if (viewer.fed()) fed.push_back(&viewer);
  }
  return fed;
}

std::vector<Viewer*> Shedding::choose_newest() {
  std::vector<Viewer*> fed = fed_viewers();
  const auto viewing = [](const Viewer* viewer) {
    return std::pair(viewer->place.since() / 1ms, std::string_view(viewer->grant.student));
  };
  std::ranges::stable_sort(fed, std::greater{}, viewing);
  // A viewer who has dialled anew is here twice for a moment.
  const auto work_of = [&](std::size_t index) {
    const bool again = index + 1 < fed.size() && viewing(fed[index]) == viewing(fed[index + 1]);
    return again ? Work{} : fed[index]->place.work();
  };
  Work copies;
  for (std::size_t index = 0; index < fed.size(); ++index) copies += work_of(index);
  const Room::Load overload = admission_.overload(copies);
  short_of_ = overload.tightest();
  const auto cost = short_of_ == Shortage::kLink ? &Work::bytes : &Work::processor;
  std::size_t count = 0;
  for (Work left = copies; count < fed.size() && left.*cost * overload.share() > copies.*cost;) {
    left -= work_of(count++);
  }
  fed.resize(count);
  return fed;
}

void Shedding::shed(Time now) {
  const std::vector<Viewer*> newest = choose_newest();
  const Time began = std::exchange(began_, kNever);
  next_shed_ = kNever;
  if (newest.empty()) return;
  spdlog::warn("the {} cannot carry this edge's viewers: shedding the newest {}",
               wire::name_of(short_of_), newest.size());
  // A player that is offered another edge moves, or is refused there, as soon as a victim would.
  // One who has let two offers pass is let go.
  const bool may_move = short_of_ != Shortage::kLink && now - began < 2 * promise::kRecovery;
  const Duration oldest =
      std::chrono::floor<std::chrono::milliseconds>(newest.back()->place.since());
  // With nowhere to go, their retries would only take what they have left to the others.
  if (now >= letting_go_until_) soonest_retry_ = {};
  soonest_retry_ +=
      (directory_.others_have_room() ? 0 : std::ssize(newest)) * edge_rules::kBetweenRetries;
  std::map<StreamId, std::vector<Viewer*>> parties;  // 0 for those who are on no stream yet.
  for (Viewer* viewer : newest) {
    if (short_of_ == Shortage::kLink && send_elsewhere(now, *viewer)) continue;
    const bool member = viewer->state() == Viewer::State::kMember;
    parties[member ? viewer->seat.stream()->id() : 0].push_back(viewer);
  }
  for (const auto& [id, viewers] : parties) {
    if (may_move && (id == 0 ? directory_.others_have_room()
                             : handovers_.offer_refuge(now, *table_.find(id), viewers))) {
      began_ = began;
      next_shed_ = now + promise::kRecovery;
      continue;
    }
    oldest_let_go_ = oldest;
    if (now >= letting_go_until_) letting_go_until_ = now + 2 * promise::kRecovery;
    turns_until_ = now + latest_retry();
    passes_end_ = now + Pass::kLifetime;
    for (Viewer* viewer : viewers) let_go(now, *viewer);
  }
}

// Until a handover is over, its frames would add to the link's backlog, behind which saves wait.
bool Shedding::send_elsewhere(Time now, Viewer& viewer) {
  if (!directory_.refuge(now, viewer.group->routed(), viewer.lecture.frames,
                         viewer.acknowledged.value_or(0), 0))
    return false;
  plays_.detach(now, viewer, wire::DetachReason::kEdgeStalled, {});
  admission_.free_place(viewer);
  return true;
}

Shedding::Fate Shedding::fate_of(Time now, const Viewer& asking) const {
  if (!is_owed_recovery(*asking.request)) return Fate::kOpen;
  const bool letting_go = now < letting_go_until_;
  if (asking.place.since() < oldest_let_go_) return letting_go ? Fate::kStays : Fate::kOpen;
  // One who asks before the time that they were given has not heard it.
  if (now >= asking.told.retry_at() || directory_.others_have_room()) return Fate::kOpen;
  if (letting_go) return Fate::kGoes;
  // By now a new connection may as well be of one who has heard, and must not be let go twice.
  return now < turns_until_ ? Fate::kWaits : Fate::kOpen;
}

bool Shedding::owes_word(Time now, const Viewer& asking) const {
  return now < passes_end_ && is_owed_recovery(*asking.request) && !asking.place.held() &&
         asking.place.since() >= oldest_let_go_ && asking.told.retry_at() == kNever &&
         !directory_.others_have_room() && !have_heard_.contains(Entitlements::pass_id(asking));
}

void Shedding::note_if_heard(Time now, const Viewer& viewer) {
  if (now >= passes_end_ || viewer.told.retry_at() == kNever || viewer.place.held()) return;
  const std::optional<PathState> path = network_.path(viewer.link);
  if (path && path->undelivered_bytes == 0) have_heard_.insert(Entitlements::pass_id(viewer));
}

void Shedding::keep(Time now, Viewer& viewer) {
  admission_.hold_place(viewer, *viewer.request);
  if (began_ == kNever) began_ = next_shed_ = now;
}

void Shedding::let_go(Time now, Viewer& viewer) {
  const Duration retry =
      random_between(random_, std::max(promise::kVictimRetry, soonest_retry_), latest_retry());
  viewer.told.on_let_go(now + std::chrono::floor<std::chrono::milliseconds>(retry));
  have_heard_.erase(Entitlements::pass_id(viewer));
  plays_.let_go(now, viewer, {.short_of = short_of_}, retry);
  admission_.free_place(viewer);
}

// The viewers may yet turn out to be behind an outage that they ride out. So their streams are
// closed only if the servers could not give them a second slot.
void Shedding::free_slots_of_unreachable(Time now) {
  const auto unreachable = [this](const Viewer* viewer) {
    const std::optional<PathState> path = network_.path(viewer->link);
    return path && path->undelivered_bytes > 0 &&
           path->since_last_acknowledgement >= promise::kUnreachable;
  };
  std::vector<Viewer*> victims;
  std::uint64_t millislots = 0;
  for (const auto& [id, stream] : table_.streams()) {
    const std::vector<Viewer*>& members = stream.members();
    if (members.empty() || !std::ranges::all_of(members, unreachable)) continue;
    victims.insert(victims.end(), members.begin(), members.end());
    millislots += stream_link::millislots_for(stream.lecture(), stream.group().speed);
  }
  if (millislots <= table_.sources().room().free_millislots()) return;
  spdlog::warn("this edge cannot reach {} viewers: freeing their slots", victims.size());
  table_.sources().keep_for_victims(now, millislots);
  for (Viewer* viewer : victims) plays_.detach(now, *viewer, wire::DetachReason::kEdgeStalled, {});
}

}  // namespace convoy
