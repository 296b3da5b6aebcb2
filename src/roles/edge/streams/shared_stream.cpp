#include "roles/edge/streams/shared_stream.h"

#include <utility>

#include "base/core/invariant.h"
#include "roles/edge/edge_rules.h"

namespace convoy {
namespace {

constexpr Duration kLeastHealthyLead = 40ms;
// Sending reads only the first parts of a Viewer.
constexpr std::size_t kViewerBytesForAFrame = 128;

}  // namespace

SharedStream::SharedStream(Time now, StreamId id, GroupKey group, const LectureInfo& lecture,
                           Frame first, Time start)
    : created(now),
      start_time(start),
      id_(id),
      group_(group),
      lecture_(lecture),
      schedule_{.nominal_rate = nominal_frames_per_second(group.speed)},
      cadence_(group.speed),
      held_(first),
      next_(first) {}

std::vector<Viewer*> SharedStream::audience() const {
  std::vector<Viewer*> all = members_;
  for (const auto& [key, viewer] : waiters_) all.push_back(viewer);
  return all;
}

Frame SharedStream::next_for(const Viewer& viewer) const {
  const Viewer::Seat& seat = viewer.seat;
  return seat.waits_for_.value_or(seat.member_index_ < in_step_ ? next_ : seat.behind_at_);
}

std::vector<Viewer*> SharedStream::finished() const {
  if (next_ < lecture_.frames) return {};
  return {members_.begin(), members_.begin() + static_cast<std::ptrdiff_t>(in_step_)};
}

bool SharedStream::holds_all_for(const Viewer& viewer) const {
  return viewer.seat.halt_before_.value_or(Brake::kNoFrame) <= first_missing();
}

Frame SharedStream::earliest_needed() const {
  if (waiters_.empty()) return next_;
  const Frame waited_for = waiters_.begin()->first.first;
  return members_.empty() ? waited_for : std::min(next_, waited_for);
}

Needs SharedStream::needs(Time now) const {
  Needs all;
  std::size_t hurried = 0;
  for (const Viewer* viewer : members_) {
    const Needs own = viewer->path.needs(now);
    all.unbraked = all.unbraked || own.unbraked;
    all.lagging = all.lagging || own.lagging;
    all.rough = all.rough || own.rough;
    all.shortcut = std::max(all.shortcut, own.shortcut);
    hurried += own.hurried ? 1 : 0;
  }
  all.hurried = hurried > 0 && hurried * 2 >= members_.size();
  return all;
}

Demand SharedStream::demand() const {
  const auto owed = [](const Viewer* viewer) { return viewer->place.demand() == Demand::kOwed; };
  return std::ranges::any_of(audience(), owed) ? Demand::kOwed : Demand::kNew;
}

bool SharedStream::can_serve(Time now, Frame frame) const {
  return running_ && frame >= held_.first() &&
         (first_missing() == lecture_.frames ||
          schedule_.due(first_missing()) > now + kLeastHealthyLead);
}

void SharedStream::take_on(Viewer& viewer) {
  invariant(viewer.seat.stream_ == nullptr, "a viewer is on one stream at most");
  viewer.seat.stream_ = this;
  if (viewer.seat.halt_before_) cuts_.emplace(*viewer.seat.halt_before_, viewer.link);
}

void SharedStream::halt_before(Viewer& viewer, Frame frame) {
  forget_halt(viewer);
  viewer.seat.halt_before_ = frame;
  cuts_.emplace(frame, viewer.link);
}

void SharedStream::forget_halt(const Viewer& viewer) {
  if (viewer.seat.halt_before_) cuts_.erase({*viewer.seat.halt_before_, viewer.link});
}

void SharedStream::seat(Viewer& viewer, Frame first) {
  take_on(viewer);
  viewer.seat.waits_for_ = first;
  waiters_.emplace(std::pair(first, viewer.link), &viewer);
}

void SharedStream::seat_merged(Viewer& viewer, Frame next) {
  if (next > next_) return seat(viewer, next);
  take_on(viewer);
  make_member(viewer, next);
}

void SharedStream::unseat(Viewer& viewer) {
  forget_halt(viewer);
  if (viewer.seat.waits_for_) {
    viewer.seat.behind_at_ = *viewer.seat.waits_for_;
    waiters_.erase({*viewer.seat.waits_for_, viewer.link});
  } else {
    if (viewer.seat.member_index_ < in_step_) leave_behind(viewer);
    swap_members(viewer.seat.member_index_, members_.size() - 1);
    members_.pop_back();
  }
  viewer.seat.stream_ = nullptr;
  viewer.seat.waits_for_.reset();
}

void SharedStream::make_member(Viewer& viewer, Frame next) {
  viewer.seat.waits_for_.reset();
  viewer.patience.until_ = {};
  viewer.seat.behind_at_ = next;
  viewer.seat.member_index_ = members_.size();
  members_.push_back(&viewer);
  if (next == next_) bring_into_step(viewer);
}

void SharedStream::swap_members(std::size_t one, std::size_t other) {
  std::swap(members_[one], members_[other]);
  members_[one]->seat.member_index_ = one;
  members_[other]->seat.member_index_ = other;
}

void SharedStream::bring_into_step(Viewer& viewer) {
  swap_members(viewer.seat.member_index_, in_step_++);
  notice_brake(viewer);
}

void SharedStream::leave_behind(Viewer& viewer) {
  viewer.seat.behind_at_ = next_;
  swap_members(viewer.seat.member_index_, --in_step_);
}

void SharedStream::notice_brake(const Viewer& viewer) {
  first_braked_ = std::min(first_braked_, viewer.path.brake().first_held(Time::min()));
}

void SharedStream::absorb(SharedStream& other) {
  cadence_.absorb(other.cadence_);
  held_.extend_back(other.held_);
}

void SharedStream::move_to(Frame first) {
  invariant(!scheduled_ && held_.empty(), "only an unstarted stream can be moved");
  held_.move_to(first);
  next_ = first;
}

void SharedStream::skip_to(Frame first) {
  invariant(audience_size() == 0 && first >= next_, "only an unwatched stream skips, and forwards");
  for (Frame frame = held_.first(); frame < std::min(first, held_.end()); ++frame)
    add_to_lead_in(frame, held_.take_first());
  if (held_.empty()) held_.move_to(first);
  next_ = first;
}

void SharedStream::add_to_lead_in(Frame frame, Slice payload) {
  // A new source begins again at the key frame.
  if (frame != lead_in_end_) lead_in_.clear();
  lead_in_.push_back(std::move(payload));
  lead_in_end_ = frame + 1;
}

void SharedStream::receive(Time now, Frame first, std::span<Slice> payloads) {
  const auto early =
      payloads.first(std::min<std::size_t>(first_missing() - first, payloads.size()));
  for (Slice& payload : early) add_to_lead_in(first++, std::move(payload));
  held_.append(payloads.subspan(early.size()));
  if (!running_) return;
  // A frame stays until the next is due, as a merge may bring viewers who have not had it yet.
  Frame needed = std::min(next_, earliest_needed());
  for (const Viewer* viewer : behind()) needed = std::min(needed, viewer->seat.behind_at_);
  const Time past = now < keeps_sent_until_ ? now - edge_rules::kWayBack : now;
  while (held_.first() < needed && schedule_.due(held_.first() + 1) < past) held_.take_first();
}

void SharedStream::start(Time when, int batch) {
  // After a lost source that was replaced in time, the schedule simply goes on.
  steer(scheduled_ ? std::max(when, schedule_.due(next_)) : when, next_, 0, batch);
  scheduled_ = running_ = true;
}

void SharedStream::steer(Time at, double position, double drift, int batch) {
  schedule_ = {at, position, schedule_.nominal_rate, drift};
  batch_ = batch;
}

Time SharedStream::next_message() const {
  if (!scheduled_) return kNever;
  const Time waiters = earliest_needed() < next_ ? schedule_.due(earliest_needed()) : kNever;
  if (next_ >= first_missing()) return waiters;
  return std::min(waiters, cadence_.next(schedule_, next_, batch_).at);
}

Time SharedStream::next_due() const {
  const Time next = next_message();
  return next == kNever ? next : std::max(next, schedule_.due(std::min(next_, earliest_needed())));
}

Time SharedStream::next_release() const {
  Time next = next_message();
  for (const Viewer* viewer : behind()) next = std::min(next, ready(*viewer));
  return next;
}

Time SharedStream::ready(const Viewer& behind) const {
  const Frame frame = behind.seat.behind_at_;
  const Frame last_message =
      cadence_.whole_message(schedule_, std::max<Frame>(frame, 1) - 1, batch_).first;
  return std::clamp(std::max(behind.path.brake().until(frame), cadence_.brake().until(frame)),
                    Time{}, std::max(schedule_.due(last_message) + promise::kLongestBurst, Time{}));
}

std::span<const Slice> SharedStream::next_batch() const {
  return held_.payloads(next_, std::min<Frame>(next_ + batch_, first_missing()));
}

void SharedStream::prefetch_parts() const {
  const std::span<const Slice> batch = next_batch();
  fetch_early(batch.data(), batch.size_bytes());
  cadence_.brake().prefetch_ends();
  if (!members_.empty()) fetch_early(members_.data(), sizeof(void*));
}

void SharedStream::prefetch_members() const {
  for (const std::string_view payload : next_batch()) {
    if (payload.size() < kLeastBytesUncopied) fetch_early(payload.data(), payload.size());
  }
  for (const Viewer* viewer : members_) fetch_early(viewer, kViewerBytesForAFrame);
}

void SharedStream::release(Time now, LastHop& hop, std::vector<Viewer*>& halted) {
  if (!scheduled_) return;
  const Time planned = cadence_.next(schedule_, next_, batch_).at;
  const bool batch_due = next_ < first_missing() && planned <= now;
  admit_waiters(now, batch_due ? next_ + 1 : next_, hop);
  if (batch_due) send_batch(now, planned, hop);
  send_to_those_behind(now, hop, halted);
  if (cuts_.empty() || cuts_.begin()->first > next_) return;
  cuts_.erase(cuts_.begin(), cuts_.lower_bound({next_ + 1, kNoViewer}));
  for (Viewer* viewer : audience()) {
    if (viewer->seat.halt_before_ && *viewer->seat.halt_before_ <= next_for(*viewer))
      halted.push_back(viewer);
  }
}

// A waiter whose frame went out early, inside a batch, starts behind when it is due.
void SharedStream::admit_waiters(Time now, Frame up_to, LastHop& hop) {
  const std::size_t in_step_before = in_step_;
  while (!waiters_.empty()) {
    const Frame frame = waiters_.begin()->first.first;
    Viewer& viewer = *waiters_.begin()->second;
    if (frame >= up_to || schedule_.due(frame) > now) break;
    waiters_.erase(waiters_.begin());
    make_member(viewer, frame);
  }
  if (lead_in_.empty() || up_to == next_) return;
  std::vector<Viewer*> lacking;
  std::ranges::copy_if(std::span(members_).subspan(in_step_before, in_step_ - in_step_before),
                       std::back_inserter(lacking),
                       [&](const Viewer* viewer) { return viewer->path.needs_lead_in_to(next_); });
  send_lead_in(now, lacking, hop);
}

void SharedStream::send_lead_in(Time now, std::span<Viewer* const> viewers, LastHop& hop) {
  wire::OutgoingFrames part = message(next_, next_, now);
  part.lead_in = true;
  // A stream that has skipped may have passed a later key frame.
  const Frame count = std::min<std::size_t>(next_ % lecture_.key_interval, lead_in_.size());
  part.first -= count;
  for (auto next = lead_in_.end() - count; next != lead_in_.end();) {
    part.first += part.payloads.size();
    const auto from = next;
    std::size_t bytes = 0;
    do {
      bytes += (next++)->size();
    } while (next != lead_in_.end() && bytes + next->size() <= wire::kLeadInPartBytes);
    part.payloads = {from, next};
    hop.send_apart(now, part, viewers);
  }
  lead_in_ = {};
}

void SharedStream::send_batch(Time now, Time planned, LastHop& hop) {
  // A late batch ends where the latest punctual one would, so an edge that falls behind writes less
  // often and catches up.
  const Time punctual = now - std::max<Duration>(planned - schedule_.due(next_), 0s);
  const Frame reached = std::clamp<double>(schedule_.position(punctual), next_, first_missing());
  Frame end = std::min(cadence_.whole_message(schedule_, reached, batch_).end,
                       cadence_.brake().first_held(now));
  end = std::clamp(end, next_ + 1, first_missing());
  if (const auto cut = cuts_.lower_bound({next_ + 1, kNoViewer}); cut != cuts_.end())
    end = std::min(end, cut->first);
  const Time stamp = cadence_.note_sent(now, schedule_, next_, {planned, end});

  if (first_braked_ < end) {
    first_braked_ = Brake::kNoFrame;
    for (std::size_t i = in_step_; i-- > 0;) {
      const Frame held = members_[i]->path.brake().first_held(now);
      if (held < end) {
        leave_behind(*members_[i]);
      } else {
        first_braked_ = std::min(first_braked_, held);
      }
    }
  }
  if (in_step_ > 0) {
    hop.send_in_step(now, message(next_, end, stamp), std::span(members_).first(in_step_));
  }
  next_ = end;
}

void SharedStream::send_to_those_behind(Time now, LastHop& hop, std::vector<Viewer*>& halted) {
  // A merge leaves a whole audience behind at one frame, and they share a message.
  std::vector<Viewer*> alike;
  std::pair<Frame, Frame> range;
  const auto send = [&] {
    if (alike.empty()) return;
    wire::OutgoingFrames frames = message(range.first, range.second, now);
    frames.apart = true;
    hop.send_apart(now, frames, std::exchange(alike, {}));
  };
  for (std::size_t i = in_step_; i < members_.size(); ++i) {
    Viewer& viewer = *members_[i];
    if (ready(viewer) > now) continue;
    const Frame first = viewer.seat.behind_at_;
    const Frame halt = viewer.seat.halt_before_.value_or(Brake::kNoFrame);
    const Frame end = std::clamp(
        std::min({viewer.path.brake().first_held(now), cadence_.brake().first_held(now), halt}),
        first + 1, next_);
    if (range != std::pair(first, end)) send();
    range = {first, end};
    alike.push_back(&viewer);
    viewer.seat.behind_at_ = end;
    if (end >= halt) halted.push_back(&viewer);
    if (end == next_) bring_into_step(viewer);
  }
  send();
}

wire::OutgoingFrames SharedStream::message(Frame first, Frame end, Time stamp) const {
  return {.shared = audience_size() > 1,
          .rendition = group_.rendition,
          .stream = id_,
          .first = first,
          .period = from_seconds(1 / schedule_.rate()),
          .payloads = held_.payloads(first, end),
          .stamp = wire::stamp_of(stamp)};
}

}  // namespace convoy
