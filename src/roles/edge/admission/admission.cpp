#include "roles/edge/admission/admission.h"

#include <cmath>
#include <utility>

#include "protocol/routing/hashing.h"
#include "roles/room/margins.h"

namespace convoy {
namespace {

// A transit is known only to the nearest look, and a rise is two of those.
constexpr LinkWatch::Tolerance kTolerance{.least_links = 8, .delay = 45ms};
// With its reading and its headers, from docs/downloads.md.
constexpr Work kDownloadedByte{.processor = 2e-9, .bytes = 1.05};
// One in this many is enough to say that frames are late, or that victims are rushing in.
constexpr int kTelling = 10;
// The share of the streams that may go in small messages falls to nothing in this many reviews,
// and comes back in the second.
constexpr int kReviewsToStopSteering = 8;
constexpr int kReviewsToResumeSteering = 64;

// By messages that are longer than those which a viewer is booked for.
double bytes_spared(SpeedPercent speed, int batch) {
  return bytes_on_link(0) *
         std::max(kBatchesPerSecond - nominal_frames_per_second(speed) / batch, 0.0);
}

bool grows(const Viewer& viewer) {
  const Viewer::Request& request = *viewer.request;
  return work_of_sending(request.lecture, request.play.speed).bytes > viewer.place.work().bytes;
}

// A viewer's own start, seek or switch to a larger rendition can be refused while what they have
// plays on.
BurstShares::Purpose purpose_of(const Viewer& viewer) {
  const Viewer::Request& request = *viewer.request;
  const bool chosen = is_action(request.intent) && (!request.play.switching || grows(viewer));
  return chosen ? BurstShares::Purpose::kChoice : BurstShares::Purpose::kGoingOn;
}

bool jumps(const Viewer& viewer) {
  return viewer.request->intent == Intent::kJump &&
         purpose_of(viewer) == BurstShares::Purpose::kChoice;
}

bool brings_lead_in(const Viewer::Request& request) {
  return request.play.lead_in &&
         (request.intent == Intent::kJump || request.intent == Intent::kRetry ||
          (request.intent == Intent::kRecovery && request.play.stream == 0));
}

// A lead-in goes out at once, ahead of other viewers' frames.
double lead_in_bytes(const Viewer::Request& request) {
  const Frame interval = request.lecture.key_interval;
  const Frame frames = request.play.frame ? *request.play.frame % interval : interval / 2;
  if (!brings_lead_in(request) || frames == 0) return 0;
  const Work second = work_of_sending(request.lecture, kNormalSpeed);
  return second.bytes / second.frames * frames + Copies{request.lecture}.key_frame_bytes();
}

// With no lead-in, a request can still bring a key frame sooner than its viewer is booked for.
double burst_bytes(const Viewer::Request& request) {
  if (!wants_frames(request.intent)) return 0;
  return std::max(lead_in_bytes(request), Copies{request.lecture}.key_frame_bytes());
}

Copies copies_of(const Viewer::Request& request) {
  return {request.lecture, request.play.speed, static_cast<double>(request.play.frame.value_or(0))};
}

}  // namespace

Admission::Admission(const Network& network, const EdgeDirectory& directory,
                     const EdgeSettings& settings, StreamTable& table, const EdgeStats& stats)
    : directory_(directory),
      ceiling_(settings.capacity),
      multicasts_(settings.multicast != nullptr),
      table_(table),
      stats_(stats),
      room_(network, settings.gauges, kTolerance),
      shares_(table.debt()) {}

Work Admission::booked() const {
  const double promised = static_cast<double>(table_.sources().promised_millislots()) / 1000;
  return places_ + streams() + each_stream_ * promised;
}

Room::Load Admission::load_of(const Work& work, Demand demand) const {
  return room_.load(work, demand, kSpareBytes * static_cast<double>(places_taken_));
}

// Half, so that newcomers and victims find room before the next answer takes effect.
double Admission::spare_bytes_per_second() const {
  if (room_.guard() != Shortage::kNone || room_.congested(looked_) || carried_.late ||
      allowance_.tight)
    return 0;
  const Room::Load taken = load_of(booked(), Demand::kNew);
  const Room::Load each = room_.load(kDownloadedByte, Demand::kNew);
  const double link = 1 - taken.link;
  const double processor = 1 - taken.processor - room_.greeting_load();
  if (link <= 0 || processor <= 0) return 0;
  const double share = std::max(each.link / link, each.processor / processor);
  return share > 0 ? 0.5 / share : std::numeric_limits<double>::infinity();
}

double Admission::newcomer_level() const {
  return std::min(directory_.newcomer_level(), zone_reserve_.newcomer_level());
}

bool Admission::reserve_in_use() const {
  return load_of(booked(), Demand::kNew).share() > newcomer_level() ||
         (ceiling_ > 0 && places_taken_ > ceiling_) ||
         !table_.sources().room().has_room(1000, Demand::kNew);
}

// The room sets borrowed bytes aside like another program's. A loan shrinks as newcomers come, and
// being half of what they leave, it never keeps one out.
double Admission::bytes_to_lend() const {
  const double each = room_.load({.bytes = 1}, Demand::kNew).link;
  if (each <= 0 || room_.congested(looked_)) return 0;
  return std::max(newcomer_level() - load_of(booked(), Demand::kNew).link, 0.0) / each / 2;
}

Shortage Admission::take_place(Viewer& viewer) {
  const Viewer::Request& request = *viewer.request;
  // A connection for saving alone costs next to nothing.
  if (!request.needs_place()) return Shortage::kNone;
  const Shortage short_of = bursts_fit(viewer) ? book(viewer) : Shortage::kLink;
  if (request.intent == Intent::kHandover || request.origin == Origin::kFailure)
    spacer_.on_arrival(request.arrived);
  // A recovery is admitted before it has a slot, and is never confirmed.
  if (short_of == Shortage::kNone && request.intent == Intent::kRecovery) charge_burst(viewer);
  return short_of;
}

Shortage Admission::confirm(Viewer& viewer) {
  const Viewer::Request& request = *viewer.request;
  if (!bursts_fit(viewer)) return Shortage::kLink;
  const Shortage short_of = grows(viewer) ? book(viewer) : Shortage::kNone;
  if (short_of != Shortage::kNone) return short_of;
  charge_burst(viewer);
  if (!jumps(viewer)) return Shortage::kNone;
  LinkDebt& debt = table_.debt();
  debt.add_key_frames(copies_of(request));
  if (!viewer.fed()) debt.add_steady(copies_of(request).steady_bytes());
  return Shortage::kNone;
}

bool Admission::bursts_fit(const Viewer& viewer) const {
  const Viewer::Request& request = *viewer.request;
  const LinkDebt& debt = table_.debt();
  if (burst_bytes(request) > 0 && shares_.used_up(viewer.grant.student, purpose_of(viewer)))
    return false;
  if (!jumps(viewer)) return true;
  if (lead_in_bytes(request) > 0 && debt.full()) return false;
  return !request.play.frame || !debt.full_for(copies_of(request));
}

void Admission::charge_burst(const Viewer& viewer) {
  table_.debt().add(lead_in_bytes(*viewer.request));
  shares_.add(viewer.grant.student, purpose_of(viewer), burst_bytes(*viewer.request));
}

Shortage Admission::book(Viewer& viewer) {
  const Viewer::Request& request = *viewer.request;
  const Viewer::Place& place = viewer.place;
  const bool owed = request.demand == Demand::kOwed;
  const bool victim =
      owed && request.intent != Intent::kHandover && request.intent != Intent::kPausedHandover;
  const Work copy = work_of_sending(request.lecture, request.play.speed);
  if (owed && place.held_ && !grows(viewer)) return Shortage::kNone;
  if (!place.held_) {
    if (!owed && ceiling_ > 0 && places_taken_ >= ceiling_) return Shortage::kCeiling;
    if (!owed && newcomers_ + applicants_.size() >= allowance_.newcomers)
      return Shortage::kProcessor;
    if (!owed && directory_.network_fails()) return Shortage::kLink;
    // A victim has nowhere better to be, whereas one who moves is playing.
    if (!victim && room_.guard() != Shortage::kNone) return room_.guard();
    // A jammed link takes a victim only in place of another, as when its own viewers dial anew.
    if (places_taken_ >= places_in_jam_) return Shortage::kLink;
  }

  const Work stream = work_of_receiving(request.lecture, request.play.speed);
  if (each_stream_.processor == 0) each_stream_ = stream;
  Room::Load load = load_of(booked() + copy + stream + place.work_ * -1, request.demand);
  const Shortage tightest = load.tightest();
  double level = owed ? 1 : directory_.newcomer_level();
  if (!owed && grows(viewer)) level = newcomer_level();
  if (!grows(viewer)) {
    // A paused viewer's place was kept for this. A seek costs the link only its lead-in, so it
    // takes nothing from the reserve while the link is the fuller.
    level = viewer.state() == Viewer::State::kIdle ? 1 : std::max(level, load.link);
    load.link = 0;
  }
  if (load.share() > level) return tightest;
  if (place.held_) return Shortage::kNone;
  hold_place(viewer, request);
  if (!owed) applicants_.insert(viewer.link);
  if (owed && request.intent == Intent::kRecovery) ++victims_;
  if (victim) zone_reserve_.add_victim(looked_, load.share() / static_cast<double>(places_taken_));
  return Shortage::kNone;
}

void Admission::hold_place(Viewer& viewer, const Viewer::Request& request) {
  newcomers_ += applicants_.erase(viewer.link);
  free_place(viewer);
  viewer.place.held_ = true;
  viewer.place.work_ = work_of_sending(request.lecture, request.play.speed);
  places_ += viewer.place.work_;
  ++places_taken_;
}

void Admission::move_place(Viewer& from, Viewer& to) {
  std::swap(from.place.held_, to.place.held_);
  std::swap(from.place.work_, to.place.work_);
}

void Admission::free_place(Viewer& viewer) {
  applicants_.erase(viewer.link);
  if (!std::exchange(viewer.place.held_, false)) return;
  places_ -= std::exchange(viewer.place.work_, {});
  if (--places_taken_ == 0) places_ = {};  // Rounding errors end here.
}

void Admission::watch(Time now, const Viewer& viewer) {
  if (viewer.state() != Viewer::State::kMember) return room_.links().drop(viewer.link);
  if (!room_.links().would_watch(viewer.link)) return;
  room_.links().offer(now, viewer.link,
                      {viewer.seat.stream()->group().lecture, hash_name(viewer.grant.student),
                       room_.links().network_of(viewer.link)});
}

bool Admission::look(Time now) {
  if (reviewed_ == kNever) reviewed_ = now;
  looked_ = now;
  zone_reserve_.follow(directory_.zone_level());
  allowance_ = directory_.allowance(now);
  table_.debt().pay_until(now);
  shares_.pay_until(now, bytes_to_lend());
  if (now - reviewed_ >= Room::kReadEvery) review_streams(now);
  const std::uint64_t sent = stats_.frames_sent - std::exchange(frames_sent_, stats_.frames_sent);
  const std::uint64_t late = stats_.late_frames - std::exchange(late_frames_, stats_.late_frames);
  if (sent > 0 || table_.streams().empty()) carried_.late = late * kTelling > sent;
  carried_.frames = stats_.frames_sent;
  carried_.requests = stats_.admitted + stats_.refused;
  const bool rushed = victims_ * kTelling > static_cast<double>(places_taken_);
  if (rushed) room_.expect_victims(now);
  // Victims who have standbys cost little, and a stall is over before anything could give way.
  const bool greeting = room_.greeting_load() * kTelling > 1;
  if ((greeting && (rushed || carried_.late)) || room_.guard() == Shortage::kProcessor)
    pressed_until_ = now + promise::kRecovery;
  const bool must_shed = room_.look(now, carried_);
  places_in_jam_ = room_.jammed() ? std::min(places_in_jam_, places_taken_) : SIZE_MAX;
  // Full batches halve the packets, which may end the trouble before anybody has to go.
  if (room_.guard() != Shortage::kNone || pressed()) steering_share_ = 0;
  table_.set_steering_share(steering_share_);
  table_.set_busy_for(room_.busy_for());
  table_.sources().set_congested(room_.congested(now));
  return must_shed;
}

void Admission::review_streams(Time now) {
  Work sending;
  Work receiving;
  Work steering;
  Work spared;
  carried_.spared_processor = 0;
  LinkDebt& debt = table_.debt();
  debt.set_rates(room_.link_rate(), 0, places_.bytes);
  debt.forget_key_frames();
  std::vector<StreamId> classes;
  for (const auto& [id, stream] : table_.streams()) {
    const SpeedPercent speed = stream.group().speed;
    const auto members = static_cast<double>(stream.members().size());
    const Work copy = work_of_sending(stream.lecture(), speed);
    const Work steered = work_of_steering(speed, stream.batch());
    sending += copy * members;
    receiving += work_of_receiving(stream.lecture(), speed);
    steering += steered * members;
    spared.bytes += bytes_spared(speed, stream.batch()) * members;
    if (std::isfinite(debt.link_rate())) {
      const Copies copies = copies_of(now, stream);
      debt.add_steady(copies.steady_bytes());
      debt.add_key_frames(copies);
    }
    if (stream.lecture().largest_frame_bytes > 0 &&
        (stream.audience_size() > 1 || stream.kept_apart()))
      classes.push_back(id);
    if (!multicasts_) continue;
    const auto listeners = static_cast<double>(std::ranges::count_if(
        stream.members(), [](const Viewer* viewer) { return viewer->listening.hears(); }));
    carried_.spared_processor += (copy + steered).processor * std::max(listeners - 1, 0.0);
  }
  spacer_.review(now);
  for (const StreamId id : classes) review_class(now, *table_.find(id));
  carried_.flowing = sending + receiving + steering;
  steering_ = steering.processor > 0 ? steering.processor / carried_.flowing.processor : 0;
  if (!table_.streams().empty()) each_stream_ = receiving * (1.0 / table_.streams().size());

  const Work work = booked();
  const Duration elapsed = now - std::exchange(reviewed_, now);
  victims_ *= std::exp(-to_seconds(elapsed) / to_seconds(promise::kRecovery));
  // Connections that a failure has left idle say nothing about what a viewer costs.
  const double flowing_share = places_taken_ > 0 ? sending.frames / places_.frames : 0;
  viewers_.add(static_cast<double>(places_taken_) * flowing_share, elapsed);
  processor_.add(work.processor * flowing_share, elapsed);
  bytes_.add(work.bytes * flowing_share, elapsed);

  // Viewers are booked in full batches, so small messages get only the room that nobody has booked
  // and handshakes do not need, and the bytes that longer ones spare.
  const Room::Load load = load_of(work + steering + spared * -1, Demand::kNew);
  const bool fits =
      load.link < 1 && load.processor + room_.greeting_load() < 1 && !allowance_.tight;
  steering_share_ += fits ? 1.0 / kReviewsToResumeSteering : -1.0 / kReviewsToStopSteering;
  steering_share_ = std::clamp(steering_share_, 0.0, 1.0);
}

// Every stream passes a large class's moment in each key interval that it drifts. So those that add
// less than a player notices drift on, or all would come to stand there.
void Admission::review_class(Time now, SharedStream& stream) {
  const LinkDebt& debt = table_.debt();
  const Copies copies = copies_of(now, stream);
  const bool noticed = debt.time_for(copies.key_frame_bytes()) > promise::kLateFrame;
  table_.keep_apart(now, stream, noticed && !debt.may_gather(copies));
}

void Admission::describe(EdgeStats& stats) const {
  // An edge that has had next to nobody reckons with viewers who watch alone.
  const Work each = (Work{processor_.value(), bytes_.value()} + work_of_sending({}, kNormalSpeed) +
                     work_of_receiving({}, kNormalSpeed)) *
                    (1 / (viewers_.value() + 1));
  const Room::Load of_each = room_.load(each, Demand::kNew, kSpareBytes);
  const Room::Load load = load_of(booked(), Demand::kNew);
  const double room = of_each.share() > 0 ? std::clamp(1 / of_each.share(), 1.0, 1e9) : 0;
  stats.viewers = places_taken_;
  stats.room = std::llround(room);
  const auto resource = [](double takes, double share) {
    return Resource{share > 0 ? takes / share : 0, takes};
  };
  stats.resources = {resource(each.processor, of_each.processor),
                     resource(each.bytes + kSpareBytes, of_each.link)};
  // Whatever is booked, a resource that is in trouble is full.
  stats.processor_load = std::max<double>(load.processor, room_.guard() == Shortage::kProcessor);
  stats.link_load = std::max<double>(load.link, room_.guard() == Shortage::kLink);
  stats.strained = room_.strained();
  stats.booked = load.share();
  stats.newcomer_level = directory_.newcomer_level();
  stats.steering_share = steering_share_;
  stats.steering = steering_;
  stats.newcomers = newcomers_;
  stats.last_silence = room_.links().last_silence();
  const bool by_ceiling = ceiling_ > 0 && (room == 0 || ceiling_ < room * stats.newcomer_level);
  stats.tightest = by_ceiling ? Shortage::kCeiling
                   : room > 0 ? of_each.tightest()
                              : Shortage::kNone;
}

}  // namespace convoy
