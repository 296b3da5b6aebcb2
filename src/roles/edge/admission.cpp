#include "roles/edge/admission.h"

#include <cmath>
#include <utility>

namespace convoy {
namespace {

using wire::PlayReason;

// The best of the panel see less than this even behind the burst of one large audience. Twice the
// lag is under half of the delay that the rate promise has room for.
constexpr Congestion::Tolerance kTolerance{.least_links = 8, .queue = 10ms, .lag = 60ms};
constexpr double kLateShare = 0.1;

// Steering is given up from this share of the newcomers' level. A stream that takes it up again
// writes several times as often. So it comes back when the viewers are fewer than steering had room
// for, or when they have become so cheap that it must fit.
constexpr double kThriftFrom = 0.92;
constexpr double kThriftUntil = 0.85;
constexpr double kSteeringSurelyFits = 0.4;
constexpr Duration kThriftLingers = 10s;
constexpr Duration kThriftAfterQueue = 60s;
constexpr double kLeastLevelForThrift = 0.5;
// Batching saves a link something only where headers are much of what it carries.
constexpr double kMostBytesWorthBatching = 20'000;

// A viewer who has a stream to themselves only swaps it for another, and one who changes to a
// smaller rendition would otherwise stall.
bool only_swaps(const Viewer& viewer) {
  if (viewer.state() != Viewer::State::kMember) return false;
  const wire::Play& play = viewer.request->play;
  const SharedStream& present = *viewer.seat.stream();
  const std::uint64_t has = stream_link::millislots_for(present.lecture(), present.group().speed);
  const std::uint64_t wants = stream_link::millislots_for(viewer.lecture, play.speed);
  return (present.audience_size() == 1 && wants <= has) || (play.switching && wants < has);
}

}  // namespace

Admission::Admission(const Network& network, const EdgeDirectory& directory,
                     const EdgeSettings& settings, StreamTable& table, Sender& sender)
    : directory_(directory),
      ceiling_(settings.capacity),
      table_(table),
      sender_(sender),
      passes_(settings.sign),
      room_(network, settings.gauges, kTolerance) {}

Demand Admission::judge(Time now, Viewer& viewer) const {
  const wire::Play& play = viewer.request->play;
  if (play.reason == PlayReason::kStart) return Demand::kNew;
  const Duration clock = directory_.cluster_clock(now);
  std::optional<Pass>& pass = viewer.place.pass_;
  if (!pass) pass = passes_.read(clock, play.pass, viewer.grant.student, play.lecture);
  if (pass && clock - pass->issued > Pass::kLifetime) pass.reset();
  if (!pass) return Demand::kNew;
  if (only_swaps(viewer)) return Demand::kOwed;
  const bool goes_on = play.reason != PlayReason::kSeek || play.after_failure || play.patience > 0s;
  return goes_on && play.frame && pass->covers(clock, *play.frame) ? Demand::kOwed : Demand::kNew;
}

Work Admission::booked() const {
  const double promised = static_cast<double>(table_.sources().promised_millislots()) / 1000;
  return places_ + each_stream_ * (static_cast<double>(table_.streams().size()) + promised);
}

Shortage Admission::take_place(Time now, Viewer& viewer) {
  Viewer::Request& request = *viewer.request;
  request.demand = judge(now, viewer);
  const bool owed = request.demand == Demand::kOwed;
  Viewer::Place& place = viewer.place;
  // One who was detached here may have been detached for want of room.
  if (request.play.reason == PlayReason::kRecover && !viewer.fed()) free_place(viewer);
  // A connection for saving alone costs next to nothing.
  if (!request.play.feed || (owed && place.held_)) return Shortage::kNone;
  if (!owed && !place.held_ && ceiling_ > 0 && places_taken_ >= ceiling_) return Shortage::kCeiling;

  const Work work = work_of_sending(viewer.lecture, request.play.speed);
  const Work stream = work_of_receiving(viewer.lecture, request.play.speed);
  if (each_stream_.processor == 0) each_stream_ = stream;
  const Room::Load load = room_.load(booked() + work + stream + place.work_ * -1, request.demand);
  const double limit = owed ? 1 : directory_.newcomer_level();
  // A seek costs the link nothing, unless it is to a higher rate.
  const bool adds_bytes = work.bytes > place.work_.bytes;
  if (adds_bytes && load.share() > limit) return load.tightest();
  if (load.processor > limit) return Shortage::kProcessor;
  if (adds_bytes && room_.closed_to(request.demand, now)) return Shortage::kLink;
  if (!std::exchange(place.held_, true)) {
    ++places_taken_;
    book(viewer, work);
  }
  return Shortage::kNone;
}

void Admission::book(Viewer& viewer, const Work& work) {
  places_ -= std::exchange(viewer.place.work_, work);
  places_ += work;
}

void Admission::free_place(Viewer& viewer) {
  if (!std::exchange(viewer.place.held_, false)) return;
  book(viewer, {});
  if (--places_taken_ == 0) places_ = {};  // Rounding errors end here.
}

std::string Admission::on_admitted(Time now, Viewer& viewer, const Viewer::Request& request) {
  Viewer::Place& place = viewer.place;
  if (!request.play.feed) return {};
  if (!std::exchange(place.held_, true)) ++places_taken_;  // Let go while the request was open.
  book(viewer, work_of_sending(viewer.lecture, request.play.speed));
  if (request.play.reason == PlayReason::kStart) place.pass_.reset();
  // New demand that is admitted before it has a slot is owed nothing until frames flow.
  place.demand_ = request.stream != nullptr ? Demand::kOwed : request.demand;
  if (place.demand_ == Demand::kNew) return {};
  const Frame frame = *request.play.frame;
  if (!place.pass_) place.pass_ = {directory_.cluster_clock(now), frame, frame};
  place.pass_->stretch_to(frame);
  return issue_pass(now, viewer);
}

void Admission::revoke_pass(Time now, Viewer& viewer) {
  viewer.place.pass_.reset();
  viewer.place.demand_ = Demand::kNew;
  sender_.tell(now, viewer, wire::Pass{});
}

bool Admission::has_just_come(Time now, const Viewer& viewer) const {
  return viewer.place.since() > directory_.cluster_clock(now) - Room::kJustAdded;
}

std::string Admission::issue_pass(Time now, Viewer& viewer) const {
  viewer.place.pass_->issued = directory_.cluster_clock(now);
  return passes_.write(*viewer.place.pass_, viewer.grant.student, viewer.group->lecture);
}

void Admission::tend(Time now, Viewer& viewer) {
  Viewer::Place& place = viewer.place;
  const Duration clock = directory_.cluster_clock(now);
  bool newly_owed = false;
  if (viewer.state() == Viewer::State::kMember) {
    room_.congestion().offer(now, viewer.link);
    const Frame next = viewer.seat.stream()->next();
    newly_owed = std::exchange(place.demand_, Demand::kOwed) == Demand::kNew || !place.pass_;
    if (!place.pass_) place.pass_ = {clock, next, next};
    place.pass_->stretch_to(next);
  } else {
    room_.congestion().drop(viewer.link);
  }
  if (!place.pass_) return;
  if (!newly_owed && abs(clock - place.pass_->issued) < Pass::kRenewal) return;
  if (std::string pass = issue_pass(now, viewer); !pass.empty()) {
    sender_.tell(now, viewer, wire::Pass{std::move(pass)});
  }
}

std::optional<Room::Excess> Admission::poll(Time now, bool shedding) {
  if (now < room_.next_poll()) return std::nullopt;
  Work copies;
  Work streams;
  for (const auto& [id, stream] : table_.streams()) {
    const SpeedPercent speed = stream.group().speed;
    copies +=
        work_of_sending(stream.lecture(), speed) * static_cast<double>(stream.members().size());
    streams += work_of_receiving(stream.lecture(), speed);
  }
  if (!table_.streams().empty()) each_stream_ = streams * (1.0 / table_.streams().size());
  const EdgeStats& stats = sender_.stats();
  const std::uint64_t sent = stats.frames_sent - std::exchange(frames_sent_, stats.frames_sent);
  const std::uint64_t late = stats.late_frames - std::exchange(late_frames_, stats.late_frames);
  const std::optional<Room::Excess> excess =
      room_.poll(now, {copies + streams, booked(), late > kLateShare * sent, shedding});
  table_.sources().set_congested(room_.congested(now));
  adjust_thrift(now);
  return excess;
}

void Admission::adjust_thrift(Time now) {
  const Room::Load load = room_.load(booked(), Demand::kNew);
  const bool small_frames = places_.bytes < kMostBytesWorthBatching * places_taken_;
  const double level = std::max(directory_.newcomer_level(), kLeastLevelForThrift);
  const double share = std::max(load.processor, small_frames ? load.link : 0) / level;
  if (!thrifty_) steering_room_ = room_for_viewers();
  const bool steering_fits =
      places_taken_ < kThriftUntil * level * steering_room_ || share < kSteeringSurelyFits;
  if (share > kThriftFrom || (thrifty_ && !steering_fits)) {
    thrifty_until_ = std::max(thrifty_until_, now + kThriftLingers);
  }
  // Such a link may be short of packets rather than bytes, and batching saves most of those.
  if (small_frames && room_.congestion().standing()) thrifty_until_ = now + kThriftAfterQueue;
  thrifty_ = now < thrifty_until_;
  table_.set_steering_share(thrifty_ ? 0 : 1);
}

// Of viewers like those that it has. Infinite if nothing limits it.
double Admission::room_for_viewers() const {
  const Work work = booked();
  const Work each = places_taken_ > 0 ? work * (1.0 / places_taken_)
                                      : work_of_sending(LectureInfo{}, kNormalSpeed);
  return places_taken_ + room_.spare(work, each, Demand::kNew);
}

void Admission::describe(EdgeStats& stats) const {
  const Room::Load load = room_.load(booked(), Demand::kNew);
  const double room = room_for_viewers();
  const auto whole = [](double viewers) {
    return std::isfinite(viewers) ? std::llround(std::clamp(viewers, 1.0, 1e9)) : 0;
  };
  stats.viewers = places_taken_;
  stats.room = whole(room);
  stats.steering_room = whole(thrifty_ ? std::min(room, steering_room_) : room);
  stats.processor_load = load.processor;
  stats.link_load = load.link;
  stats.newcomer_level = directory_.newcomer_level();
  stats.thrifty = thrifty_;
  const bool by_ceiling = ceiling_ > 0 && ceiling_ < room * directory_.newcomer_level();
  stats.tightest = by_ceiling       ? Shortage::kCeiling
                   : stats.room > 0 ? load.tightest()
                                    : Shortage::kNone;
}

}  // namespace convoy
