#include "roles/edge/viewers/recovery.h"

#include <utility>

namespace convoy {
namespace {

using Step = Viewer::Victim::Step;

constexpr Duration kRound = 5ms;
// By then the store has answered, unless this edge is overloaded. Only its answer rewinds anyone.
constexpr Duration kSaveWithin = PositionStore::kWriteDeadline + 200ms;
// Viewers further apart than these did not receive, or acknowledge, side by side. The foremost
// waits for the stream to come from the rearmost's frame.
constexpr Duration kCompanionSpread = 400ms;
constexpr Duration kWindowAllowance =
    from_seconds(to_seconds(promise::kRateWindow) * promise::kRateTolerance);
constexpr Frame kRewindSpread = 30 * kFramesPerSecond;

}  // namespace

void Recovery::ask(Time now, Viewer::Victim& victim, bool has_place,
                   std::optional<Frame> interrupted_at) {
  victim.step_ = has_place ? Step::kAsked : Step::kSettled;
  victim.ticketed_ = false;
  victim.silent_edge_.clear();
  victim.interrupted_at_ = interrupted_at;
  victim.answer_by_ = now + promise::kPlaceAnswer;
}

void Recovery::on_source_lost(Time now, SharedStream& stream) {
  const Frame missing = stream.first_missing();
  std::vector<Viewer*> victims;
  for (Viewer* viewer : stream.audience()) {
    if (stream.holds_all_for(*viewer)) continue;
    const Frame next = stream.next_for(*viewer);
    if (viewer->state() == Viewer::State::kWaiter && viewer->patience.until() > now) {
      table_.unseat(*viewer);  // Has had nothing from this stream, so can wait for another.
      plays_.wait_for(now, *viewer, next);
      continue;
    }
    ask(now, viewer->victim, !viewer->victim.superseded_, missing);
    victims.push_back(viewer);
  }
  sender_.tell_all(now, victims, wire::Interrupted{missing});
  sender_.stats().interrupted += victims.size();
  gatherings_[stream.id()] = {.began = now, .open_until = now, .last_asked = now};
  next_round_ = std::min(next_round_, now + kRound);
}

SharedStream* Recovery::find_companions(Time now, const MeetingPlace& place) {
  const auto& [group, old_stream, frame, id] = place;
  // Those who name no stream need a lead-in, which serves one frame only.
  const Frame spread = old_stream == 0 ? 0 : frames_in(kCompanionSpread, group.speed);
  const auto end = meeting_places_.lower_bound({group, old_stream, frame + spread + 1, 0});
  auto near = meeting_places_.lower_bound({group, old_stream, frame - std::min(frame, spread), 0});
  for (; near != end; ++near) {
    SharedStream* stream = table_.find(near->stream);
    // A latecomer's save would have no time to be answered before an old gathering ends.
    if (stream != nullptr &&
        now <= gatherings_.at(near->stream).began + promise::kLongestGathering) {
      return stream;
    }
  }
  return nullptr;
}

void Recovery::meet_again(Time now, Viewer& viewer, const wire::Play& play) {
  const Frame frame = *play.frame;
  MeetingPlace place{*viewer.group, play.stream, frame};
  SharedStream* stream = find_companions(now, place);
  if (stream == nullptr) {
    stream = &table_.create(now, *viewer.group, viewer.lecture, frame, table_.postponed_until());
    place.stream = stream->id();
    meeting_places_.insert(place);
    gatherings_[stream->id()] = {
        .began = now, .place = place, .victims = SourcePool::Victims::kOverdue};
  }
  Gathering& gathering = gatherings_.at(stream->id());
  gathering.open_until =
      std::min(now + promise::kGatheringQuiet, gathering.began + promise::kLongestGathering);
  gathering.last_asked = now;
  if (play.waited <= promise::kRecovery) gathering.victims = SourcePool::Victims::kInTime;
  table_.seat(now, viewer, *stream, frame);
  ask(now, viewer.victim, play.save.has_value(), std::nullopt);
  viewer.victim.silent_edge_ = play.silent;
  viewer.victim.silent_since_ = now;
  if (play.save) directory_.health_of(now, play.silent, now);  // It is asked while the save runs.
  ++sender_.stats().recovered;
  next_round_ = std::min(next_round_, now + kRound);
}

void Recovery::on_save(Time now, Viewer& viewer, const wire::Save& save) {
  Viewer::Victim& victim = viewer.victim;
  if (save.claim) victim.superseded_ = false;
  if (victim.step_ == Step::kSettled) return;
  const bool in_time = now < victim.answer_by_;
  if (victim.step_ == Step::kAsked) {
    // A save that crossed `interrupted` on the way says nothing of where the viewer stands now.
    const bool crossed = victim.interrupted_at_ && save.interrupted != victim.interrupted_at_;
    if (victim.ticketed_ ? !in_time : crossed) return;
    victim.step_ = Step::kSaving;
    victim.saving_since_ = now;
    victim.awaited_sequence_ = save.sequence;
  }
  // Otherwise a player could keep its companions waiting with one save after another.
  if (in_time) victim.awaited_sequence_ = save.sequence;
  victim.stands_at_ = save.position;
}

void Recovery::on_save_answered(Time now, Viewer& viewer, const wire::EdgeMessage& answer) {
  Viewer::Victim& victim = viewer.victim;
  const auto* unsaved = std::get_if<wire::Unsaved>(&answer);
  if (unsaved == nullptr || unsaved->reason == wire::UnsavedReason::kSuperseded) {
    victim.superseded_ = unsaved != nullptr;
  }
  if (victim.step_ != Step::kSaving && victim.step_ != Step::kUnsaved) return;
  if (const auto* saved = std::get_if<wire::Saved>(&answer)) {
    victim.step_ = saved->sequence >= victim.awaited_sequence_ ? Step::kSettled : Step::kSaving;
  } else if (unsaved != nullptr) {
    // Also for an earlier save: the place's own waits behind it, and would fail too late.
    const bool goes_on = victim.superseded_ || unsaved->silent == wire::EdgeHealth::kSound;
    victim.step_ = goes_on ? Step::kSettled : Step::kUnsaved;
  } else if (victim.step_ == Step::kSaving &&
             std::get<wire::Ticket>(answer).sequence >= victim.awaited_sequence_) {
    // It is the player's turn again. What the store took for a first ticket is not the player's
    // time.
    victim.step_ = Step::kAsked;
    if (!std::exchange(victim.ticketed_, true)) victim.answer_by_ += now - victim.saving_since_;
  }
}

Time Recovery::poll(Time now, Time read_until) {
  if (now < next_round_) return next_round_;
  std::erase_if(gatherings_, [&](const auto& entry) {
    const auto& [id, gathering] = entry;
    SharedStream* stream = table_.find(id);
    if (stream != nullptr && (directory_.stranded() || directory_.severed()))
      give_up_saving(now, *stream);
    if (stream != nullptr && !is_complete(now, read_until, gathering, *stream)) return false;
    if (gathering.place) meeting_places_.erase(*gathering.place);
    if (stream != nullptr) restart(now, gathering, *stream);
    return true;
  });
  return next_round_ = gatherings_.empty() ? kNever : now + kRound;
}

bool Recovery::is_complete(Time now, Time read_until, const Gathering& gathering,
                           const SharedStream& stream) {
  if (now < gathering.open_until) return false;
  if (read_until - gathering.last_asked > kSaveWithin) return true;
  return std::ranges::none_of(stream.audience(), [&](const Viewer* viewer) {
    return viewer->victim.step_ == Step::kSaving ||
           (viewer->victim.step_ == Step::kAsked && read_until < viewer->victim.answer_by_);
  });
}

void Recovery::give_up_saving(Time now, const SharedStream& stream) {
  for (Viewer* viewer : stream.audience()) {
    const bool stays = viewer->victim.step_ == Step::kSettled || viewer->referral.came_back();
    if (directory_.stranded() || !stays) send_elsewhere(now, *viewer);
  }
}

// Here they could only go back. They meet again on an edge that can save their places.
void Recovery::send_elsewhere(Time now, Viewer& viewer) {
  plays_.detach(now, viewer, wire::DetachReason::kEdgeStalled, {});
  viewer.victim.sent_away_ = true;
  viewer.referral.make();
}

void Recovery::restart(Time now, const Gathering& gathering, SharedStream& stream) {
  // No frame may reach a viewer whose place is not saved, and the others cannot wait for them.
  const bool others_can_save = directory_.others_can_save(now);
  for (Viewer* viewer : stream.audience()) {
    const Step step = viewer->victim.step_;
    if (others_can_save && (step == Step::kUnsaved || step == Step::kSaving)) {
      send_elsewhere(now, *viewer);
    } else if (step == Step::kAsked || step == Step::kSaving) {
      plays_.detach(now, *viewer, wire::DetachReason::kSlowReader, {});
    }
  }
  rewind_unsaved(now, stream);
  if (stream.audience_size() == 0) return;
  for (Viewer* viewer : stream.audience()) viewer->victim.step_ = Step::kSettled;
  if (gathering.place) stream.move_to(stream.earliest_needed());
  const bool lead_in = gathering.place && gathering.place->old_stream == 0;
  table_.open_source(now, stream, lead_in, stream.demand(), now + promise::kTimeToFindSlot,
                     /*queue_until=*/{}, /*can_wait=*/false, gathering.victims);
}

// Without a quorum, a viewer who has run out of video may not go on past their last acknowledged
// position, so they go back to it. One who has none goes on.
void Recovery::rewind_unsaved(Time now, SharedStream& stream) {
  std::vector<Viewer*> stalled = stream.audience();
  std::erase_if(stalled, [&](const Viewer* viewer) {
    const Frame stands_at = viewer->victim.stands_at_;
    const Frame lacks =
        std::max(stream.next_for(*viewer), viewer->victim.interrupted_at_.value_or(0));
    return viewer->victim.step_ != Step::kUnsaved || stands_at < lacks ||
           viewer->acknowledged.value_or(stands_at) >= stands_at;
  });
  std::ranges::stable_sort(stalled, {}, &Viewer::acknowledged);
  // A stream's own brake ends with it. A rest as long as a window's allowance does as well.
  const Time start =
      stream.scheduled() ? stream.schedule().due(stream.next()) + kWindowAllowance : Time{};
  SharedStream* shared = nullptr;
  for (Viewer* viewer : stalled) {
    const Frame acknowledged = std::max(viewer->acknowledged.value_or(0), stream.lecture().first);
    if (acknowledged >= stream.lecture().frames) continue;
    if (shared == nullptr || acknowledged - shared->next() > kRewindSpread) {
      shared = &table_.create(now, stream.group(), stream.lecture(), acknowledged, start);
      table_.open_source(now, *shared, true, viewer->place.demand(),
                         now + promise::kTimeToFindSlot);
    }
    viewer->path.on_rewound(std::max(stream.next_for(*viewer), shared->next()) - shared->next());
    plays_.release(*viewer);
    entitlements_.on_rewound(now, *viewer, shared->next());
    sender_.tell(now, *viewer, wire::Rewound{shared->next()});
    ++sender_.stats().rewound;
    table_.seat(now, *viewer, *shared, shared->next());
  }
}

}  // namespace convoy
