#include "roles/edge/viewers/plays.h"

#include <utility>

#include "merging/timeshift/timeshift.h"

namespace convoy {
namespace {

using edge_rules::kLookEvery;

// Longer than those who were refused stay away.
constexpr Duration kShortage = 10s;
constexpr Duration kCompanionReach = 2 * kLookEvery;
constexpr Duration kCountEvery = 50ms;
// Other edges see the same free slots, and hear of this one's promises late. So in one second it
// promises only a small part of them without asking a server.
constexpr std::uint64_t kBookingTogether = 16;
constexpr Duration kLongestHandover = 5s;
// A player asks for a time in the middle of the 160 ms that it can accept.
constexpr Duration kHandoverSpread = 40ms;

// The player cannot know what is on its way, and the present stream goes on until the answer. So a
// switch's frame is settled last of all.
void follow_present_stream(Viewer& viewer) {
  if (!viewer.request->play.switching) return;
  const SharedStream* present = viewer.seat.stream();
  viewer.request->play.frame = present ? present->next_for(viewer) : viewer.seat.left_at();
}

// Going back to a stream that would close without this viewer saves nothing.
StreamId stream_of_own(const Viewer& viewer) {
  const SharedStream* stream = viewer.seat.stream();
  return stream != nullptr && stream->members().size() <= 1 ? stream->id() : 0;
}

// It has sent ahead, so it would be the first to pass again.
StreamId stream_given_up(const Viewer& viewer) {
  const StreamId own = stream_of_own(viewer);
  return own != 0 ? own : viewer.told.leaves(viewer.request->play.patience);
}

// Whoever can wait longer than a full buffer lasts is paused, or has time to be promised a slot
// later.
bool is_owed_promise(Time now, const Viewer& viewer) {
  return viewer.state() == Viewer::State::kParked && viewer.place.demand() == Demand::kOwed &&
         viewer.patience.until() - now <= kDefaultTimeshift;
}

std::uint64_t millislots_of(const Viewer::Request& request) {
  return stream_link::millislots_for(request.lecture, request.play.speed);
}

}  // namespace

void Plays::place(Time now, Viewer& viewer) {
  table_.sources().stop_keeping(viewer.link);
  follow_present_stream(viewer);
  const Viewer::Request& request = *viewer.request;
  if (*request.play.frame >= request.lecture.frames) {
    answers_.admit(now, viewer, {});
    return sender_.tell(now, viewer, wire::Ended{});
  }
  // For any other booking only a stream server knows whether it has a slot. That stream closes once
  // the server has said so.
  const bool promised = request.intent == Intent::kBooking &&
                        (request.demand == Demand::kOwed || can_promise(now, viewer));
  promised || request.intent == Intent::kRefill ? admit_patient(now, viewer) : apply(now, viewer);
}

bool Plays::can_promise(Time now, const Viewer& viewer) {
  const Viewer::Request& request = *viewer.request;
  const Spot spot{request.group(), *request.play.frame};
  if (kBookingTogether * (booked_millislots_ + millislots_of(request)) <=
      table_.sources().room().millislots_for_newcomers()) {
    return true;
  }
  // Otherwise a newcomer could get a pass for any frame that somebody's stream will reach.
  return request.covered && (is_promised(spot, request.play.patience) ||
                             table_.next_to_pass(now, spot.group, spot.frame, request.play.patience,
                                                 stream_given_up(viewer)) != nullptr);
}

bool Plays::is_promised(const Spot& spot, Duration patience) const {
  const auto later = std::ranges::upper_bound(promises_, spot);
  if (later == promises_.begin()) return false;
  const Spot& nearest = *std::prev(later);
  const Duration reach = std::clamp<Duration>(patience, 0s, kCompanionReach);
  return nearest.group == spot.group &&
         spot.frame - nearest.frame <= frames_in(reach, spot.group.speed);
}

void Plays::keep_way_back(Time now, Viewer& viewer) {
  if (viewer.state() != Viewer::State::kMember || stream_of_own(viewer) != 0) return;
  SharedStream& present = *viewer.seat.stream();
  Viewer::Patience& patience = viewer.patience;
  // One who scrubs may never have seen the streams in between.
  if (now < patience.may_return_until_ && present.id() != patience.left_) return;
  patience.left_ = present.id();
  patience.may_return_until_ = now + edge_rules::kWayBack;
  present.keep_sent_frames(patience.may_return_until_);
}

SharedStream* Plays::way_back(Time now, const Viewer& viewer) {
  const Viewer::Request& request = *viewer.request;
  // The frames that were missed come at once, which only a report keeps within the rate.
  if (now >= viewer.patience.may_return_until_ || request.intent == Intent::kBooking ||
      !request.play.reports) {
    return nullptr;
  }
  SharedStream* left = table_.find(viewer.patience.left_);
  const Frame frame = *request.play.frame;
  const bool serves = left != nullptr && left->group() == request.group() &&
                      !left->members().empty() && frame <= left->next() &&
                      left->can_serve(now, frame);
  return serves ? left : nullptr;
}

void Plays::admit_patient(Time now, Viewer& viewer) {
  const wire::Play play = viewer.request->play;
  const StreamId except = stream_given_up(viewer);
  if (!answers_.confirm(now, viewer)) return;
  viewer.request->promised = viewer.request->intent == Intent::kBooking;
  viewer.request->stream = nullptr;
  SharedStream* left = way_back(now, viewer);
  keep_way_back(now, viewer);
  answers_.admit(now, viewer, {});
  viewer.patience.until_ = now + play.patience;
  if (left != nullptr) return table_.seat_behind(now, viewer, *left, *play.frame);
  wait_for(now, viewer, *play.frame, except);
}

bool Plays::lacks_promise(Time now, const Viewer& parked) const {
  return is_owed_promise(now, parked) &&
         !is_promised(spot_of(parked), parked.patience.until_ - now);
}

std::uint64_t Plays::note_promise(const Viewer& parked) {
  const Spot spot{*parked.group, *parked.patience.parked_at_};
  promises_.insert(std::ranges::upper_bound(promises_, spot), spot);
  return stream_link::millislots_for(parked.lecture, spot.group.speed);
}

Time Plays::handover_time(const Viewer::Request& request) {
  return request.arrived + std::min(request.play.due_in, kLongestHandover);
}

StreamId& Plays::meeting_for(const Viewer& viewer) {
  const Viewer::Request& request = *viewer.request;
  const wire::Play& play = request.play;
  Meeting own{request.group(), *play.frame, request.demand};
  if (play.switching) own.switches_from = viewer.seat.stream() ? viewer.seat.stream()->id() : 0;
  if (request.intent != Intent::kHandover) return meetings_[own];
  const auto at = [&](Duration offset) {
    own.handover = {play.stream, handover_time(request) + offset};
    return own;
  };
  const auto near = meetings_.lower_bound(at(-kHandoverSpread));
  const bool met = near != meetings_.end() && near->first <= at(kHandoverSpread);
  return met ? near->second : meetings_[at({})];
}

void Plays::apply(Time now, Viewer& viewer) {
  Viewer::Request& request = *viewer.request;
  const Frame frame = *request.play.frame;
  const bool handover = request.intent == Intent::kHandover;
  StreamId& shared = meeting_for(viewer);
  SharedStream* stream = table_.find(shared);
  const bool can_share = stream != nullptr && stream->next() == frame &&
                         (handover || stream->start_time <= request.deadline());
  if (can_share && stream->running()) return admit_onto(now, viewer, *stream);
  if (!can_share || !stream->has_applicants()) {
    stream = &open_for_request(now, viewer, /*popular=*/shared != 0);
    shared = stream->id();
  }
  request.stream = stream;
  stream->add_applicant(viewer);
}

SharedStream& Plays::open_for_request(Time now, const Viewer& viewer, bool popular) {
  const Viewer::Request& request = *viewer.request;
  const bool handover = request.intent == Intent::kHandover;
  // Whatever the store has taken, a server gets the time that it needs, if the player gave as much.
  const Duration needed = std::min(wire::kShortestAnswer + table_.sources().links().round_trip(),
                                   request.deadline() - request.arrived);
  const Time deadline = std::max(request.deadline(), now + needed);
  Time start;
  Time queue_until;
  if (handover) {
    start = handover_time(request);
  } else if (popular && now < short_of_slots_until_) {
    // A scarce slot should go to all who want this frame, not to the next one to ask.
    start = deadline - needed;
    queue_until = std::min(now + promise::kLongestQueue, start);
  }
  SharedStream& stream =
      table_.create(now, request.group(), request.lecture, *request.play.frame, start);
  if (handover) StreamTable::start_steady(stream, start + edge_rules::kSettlingTime);
  // One who needs no lead-in is going on from frames that they hold.
  const bool can_wait = request.intent == Intent::kBooking ||
                        (request.intent == Intent::kJump && request.play.lead_in);
  table_.open_source(now, stream, !handover, request.demand, deadline, queue_until, can_wait);
  return stream;
}

void Plays::admit_onto(Time now, Viewer& viewer, SharedStream& stream) {
  table_.review(stream);
  if (viewer.request->intent == Intent::kBooking) return admit_patient(now, viewer);
  if (!answers_.confirm(now, viewer)) return;
  const Frame frame = *viewer.request->play.frame;
  viewer.request->stream = &stream;
  keep_way_back(now, viewer);
  answers_.admit(now, viewer, std::max(stream.schedule().due(frame) - now, Duration{}));
  table_.seat(now, viewer, stream, frame);
}

void Plays::withdraw_request(Viewer& viewer) {
  if (viewer.request && viewer.request->stream != nullptr) {
    viewer.request->stream->remove_applicant(viewer);
    table_.review(*viewer.request->stream);
  }
  viewer.request.reset();
}

void Plays::release(Viewer& viewer) {
  table_.unseat(viewer);
  viewer.seat.cancel_halt();
  viewer.patience.until_ = {};
  if (viewer.patience.parked_at_) unpark(viewer);
}

void Plays::halt(Time now, Viewer& viewer) {
  if (is_owed_promise(now, viewer) || stream_of_own(viewer) != 0) {
    table_.sources().keep(viewer.link, now + promise::kStart,
                          stream_link::millislots_for(viewer.lecture, viewer.group->speed));
  }
  release(viewer);
}

void Plays::detach(Time now, Viewer& viewer, wire::DetachReason reason, Duration retry) {
  send_off(now, viewer, {reason, retry});
}

void Plays::let_go(Time now, Viewer& viewer, const Denial& denial, Duration retry) {
  // One who was still waiting for a first frame is refused, in effect.
  EdgeStats& stats = sender_.stats();
  (viewer.state() == Viewer::State::kMember ? stats.let_go_for : stats.refused_for)
      .add(denial.short_of);
  ++stats.unfed;
  const bool unreadable = denial.reason == wire::RefusalReason::kNoMedia;
  const wire::Cause cause = unreadable ? wire::Cause::kNoMedia : denial.cause;
  stats.denied_for.add(cause);
  send_off(now, viewer, {wire::DetachReason::kNoSlot, retry, denial.short_of, cause});
}

void Plays::send_off(Time now, Viewer& viewer, const wire::Detached& word) {
  ++sender_.stats().detached;
  if (viewer.state() == Viewer::State::kMember && viewer.seat.stream()->running())
    ++sender_.stats().cut_short;
  release(viewer);
  sender_.tell(now, viewer, word);
}

void Plays::wait_for(Time now, Viewer& viewer, Frame frame, StreamId except) {
  const Duration patience = viewer.patience.until_ - now;
  SharedStream* passing = table_.next_to_pass(now, *viewer.group, frame, patience, except);
  if (passing != nullptr && may_gather(copies_of(now, *passing)))
    return gather(now, viewer, *passing, frame);
  if (patience <= 0s) return open_for(now, viewer, frame);
  viewer.patience.parked_at_ = frame;
  Parked& parked = parked_[spot_of(viewer)] = {&viewer};
  looks_.bring_forward(parked.next_look, now + std::min(patience, kLookEvery), spot_of(viewer));
  // At once, or a newcomer could take the slot that this viewer has just left.
  if (!lacks_promise(now, viewer)) return;
  const std::uint64_t millislots = note_promise(viewer);
  booked_millislots_ += millislots;
  table_.sources().set_promised(table_.sources().promised_millislots() + millislots);
}

std::size_t Plays::free_slots(const Copies& copies) const {
  return table_.sources().room().free_millislots() /
         stream_link::millislots_for(copies.lecture, copies.speed);
}

// Companions were promised one slot between them, so the free ones must do for all.
std::size_t Plays::least_audience(const Spot& spot, const Copies& copies) const {
  const Frame reach = frames_in(kCompanionReach, spot.group.speed);
  const auto end = parked_.lower_bound({spot.group, spot.frame + reach});
  return 1 + std::distance(parked_.lower_bound(spot), end) /
                 std::max<std::size_t>(free_slots(copies), 1);
}

bool Plays::may_gather(const Copies& copies) const {
  return table_.debt().may_gather(copies) || free_slots(copies) == 0;
}

void Plays::gather(Time now, Viewer& viewer, SharedStream& stream, Frame frame) {
  Copies one = copies_of(now, stream);
  one.viewers = 1;
  table_.debt().add_key_frames(one);
  table_.seat(now, viewer, stream, frame);
}

Plays::Spot Plays::spot_of(const Viewer& viewer) {
  return {*viewer.group, *viewer.patience.parked_at_, viewer.link};
}

Frame Plays::unpark(Viewer& viewer) {
  parked_.erase(spot_of(viewer));
  return *std::exchange(viewer.patience.parked_at_, std::nullopt);
}

void Plays::open_for(Time now, Viewer& viewer, Frame frame) {
  const GroupKey group = *viewer.group;
  SharedStream& stream = table_.create(now, group, viewer.lecture, frame);
  gather(now, viewer, stream, frame);
  // The stream would pass these before their next look.
  const auto end = parked_.lower_bound({group, frame + frames_in(kCompanionReach, group.speed)});
  auto next = parked_.lower_bound({group, frame});
  const std::size_t least = least_audience({group, frame}, copies_of(now, stream));
  while (next != end && (stream.audience_size() < least || may_gather(copies_of(now, stream)))) {
    Viewer& companion = *(next++)->second.viewer;
    if (*companion.patience.parked_at_ - frame <=
        frames_in(companion.patience.until_ - now, group.speed)) {
      gather(now, companion, stream, unpark(companion));
    }
  }
  // A viewer who is playing from their buffer can wait for a slot as long as a victim.
  table_.open_source(now, stream, false, stream.demand(), now + promise::kTimeToFindSlot);
}

void Plays::end_patience(Time now, Viewer& viewer) {
  viewer.patience.until_ = now;
  if (viewer.patience.parked_at_) look_again(now, viewer);
}

void Plays::look_again(Time now, Viewer& viewer) {
  const Frame frame = unpark(viewer);
  wait_for(now, viewer, frame);
  const Duration patience = viewer.patience.until_ - now;
  const SpeedPercent speed = viewer.group->speed;
  const double rate = nominal_frames_per_second(speed);
  // The last looks leave a whole key interval in which to find a moment to start.
  const Duration choice = std::max(kLookEvery, from_seconds(viewer.lecture.key_interval / rate));
  if (!viewer.patience.parked_at_ || patience >= kLookEvery + choice) return;
  // Companions who would each need a stream in a moment share one, from the rearmost's frame.
  const Frame reach = std::min(frame, frames_in(std::min(patience, kCompanionReach), speed));
  const auto first = parked_.lower_bound({*viewer.group, frame - reach});
  Viewer& rearmost = *first->second.viewer;
  const double if_last_moment = frame - rate * to_seconds(patience);
  if (&rearmost == &viewer && may_gather({viewer.lecture, speed, if_last_moment})) return;
  // Starting early puts the key frames at another moment, so it tries until the link has one free.
  for (Viewer* starter : {&rearmost, &viewer}) {
    const Frame from = *starter->patience.parked_at_;
    Copies if_now{viewer.lecture, speed, static_cast<double>(from)};
    // Counting the companions takes long, so first one viewer must fit.
    if (table_.debt().has_gap_for(if_now))
      if_now.viewers = least_audience({*viewer.group, from}, if_now);
    if (table_.debt().has_gap_for(if_now) || free_slots(if_now) <= 1)
      return open_for(now, *starter, unpark(*starter));
  }
  looks_.bring_forward(parked_.at(spot_of(viewer)).next_look, now + kCountEvery, spot_of(viewer));
}

void Plays::count_promises(Time now) {
  std::uint64_t sum = 0;
  promises_.clear();
  for (const auto& [spot, parked] : parked_) {
    if (lacks_promise(now, *parked.viewer)) sum += note_promise(*parked.viewer);
  }
  table_.sources().set_promised(sum);
}

void Plays::name_waiters(Time now) {
  std::vector<SourcePool::Waiter> waiters;
  waiters.reserve(parked_.size());
  for (const auto& [spot, parked] : parked_) {
    waiters.push_back(
        {spot.group,
         &parked.viewer->lecture,
         {static_cast<double>(spot.frame), nominal_frames_per_second(spot.group.speed),
          std::max(parked.viewer->patience.until_ - now, 1us)}});
  }
  table_.sources().foresee(now, waiters);
}

void Plays::on_running(Time now, SharedStream& stream) {
  const std::vector<Viewer*> applicants = stream.take_applicants();
  Frame first = stream.next();
  for (Viewer* viewer : applicants) {
    follow_present_stream(*viewer);
    first = std::max(first, *viewer->request->play.frame);
  }
  if (first > stream.next() && first < stream.lecture().frames) table_.skip_to(now, stream, first);
  for (Viewer* viewer : applicants) {
    if (viewer->request->play.frame == stream.next()) {
      admit_onto(now, *viewer, stream);
      continue;
    }
    // Its switch has fallen behind its companions', or the lecture has ended meanwhile.
    table_.review(stream);
    viewer->request->stream = nullptr;
    place(now, *viewer);
  }
}

void Plays::on_denied(Time now, SharedStream& stream, const Denial& denial) {
  const bool unreadable = denial.reason == wire::RefusalReason::kNoMedia;
  if (!unreadable && denial.cause == wire::Cause::kNone) short_of_slots_until_ = now + kShortage;
  const bool local = denial.reason == wire::RefusalReason::kEdgeFull;
  table_.review(stream);
  for (Viewer* viewer : stream.take_applicants()) {
    // A full server says so at once. A slow or damaged disk is no reason to keep a buffer waiting.
    const Viewer::Request& request = *viewer->request;
    if (request.intent == Intent::kBooking && request.covered &&
        (unreadable || now >= request.deadline())) {
      admit_patient(now, *viewer);
    } else if (!join_passing_stream(now, *viewer)) {
      answers_.refuse(now, *viewer, denial);
    }
  }
  // One delay for all, so that companions come back together and share a stream again.
  const Duration retry =
      local ? random_between(random_, promise::kVictimRetry, 2 * promise::kVictimRetry)
            : random_between(random_, 500ms, 1s);
  for (Viewer* viewer : stream.audience()) let_go(now, *viewer, denial, retry);
}

bool Plays::join_passing_stream(Time now, Viewer& viewer) {
  follow_present_stream(viewer);
  const Viewer::Request& request = *viewer.request;
  const Frame frame = *request.play.frame;
  // A player may overtake this action and then need its old video again, for which a viewer who has
  // left companions would find no slot.
  if (viewer.state() == Viewer::State::kMember && stream_of_own(viewer) == 0 &&
      !request.play.switching)
    return false;
  // A running stream has no lead-in to give.
  if (request.intent == Intent::kHandover || frame % request.lecture.key_interval != 0 ||
      frame >= request.lecture.frames) {
    return false;
  }
  SharedStream* passing =
      table_.next_to_pass(now, request.group(), frame, request.deadline() - now);
  // An admission ends the player's other tries, which leaves no time if no frame follows.
  if (passing == nullptr || !table_.sources().in_touch(now, passing->id())) return false;
  admit_onto(now, viewer, *passing);
  return true;
}

void Plays::on_deserted(Time now, SharedStream& stream) {
  for (Viewer* viewer : stream.audience()) {
    const Frame frame = stream.next_for(*viewer);
    table_.unseat(*viewer);
    wait_for(now, *viewer, frame, stream.id());
  }
}

void Plays::poll(Time now) {
  while (const auto due = looks_.pop_due(now)) {
    const auto found = parked_.find(due->second);
    if (found != parked_.end() && found->second.next_look == due->first) {
      look_again(now, *found->second.viewer);
    }
  }
  if (now >= next_count_) {
    next_count_ = now + kCountEvery;
    count_promises(now);
  }
  if (table_.sources().wants_waiters(now)) name_waiters(now);
  if (now >= next_tidy_) {
    next_tidy_ = now + 1s;
    booked_millislots_ = 0;
    std::erase_if(meetings_, [&](const auto& meeting) {
      const SharedStream* stream = table_.find(meeting.second);
      return stream == nullptr || stream->next() != meeting.first.frame;
    });
  }
}

}  // namespace convoy
