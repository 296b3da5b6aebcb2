#include "tools/load/swarm.h"

#include <boost/container_hash/hash.hpp>
#include <span>

#include "base/core/prefetch.h"
#include "tools/load/read_probe.h"
#include "tools/load/recorder.h"
#include "tools/player/player.h"

namespace convoy::load {
namespace {

// One poll does no more, so that a burst of actions cannot keep the sockets from being read.
constexpr int kRowsPerPoll = 32;
constexpr std::size_t kAlarmsPerPoll = 1024;
constexpr std::size_t kFetchedTogether = 16;
// Long enough for the checker to find a last save overdue.
constexpr Duration kLastSaves = check::kSaveInterval + 1s;

}  // namespace

// A student keeps their checker for the whole run, but has a player only while they need one.
class Swarm::Viewer final : public PlayerHost {
 public:
  Viewer(Swarm& swarm, std::uint32_t index)
      : swarm_(swarm),
        index_(index),
        checker_(student(), swarm.settings_.start, swarm.settings_.rules, swarm.findings_) {
    if (std::ostream* record = swarm.settings_.record) {
      recorder_ = std::make_unique<Recorder>(student(), swarm.settings_.start, *record, checker_);
    }
  }

  void act(Time now, const TraceRow& row) {
    if (row.action == Action::kPlay) return play(now, row);
    if (!player_) return;
    switch (row.action) {
      case Action::kSeek:
        return player_->seek(now, row.value);
      case Action::kSkip:
        checker_.expect_skip(row.value);
        player_->skip(now, row.value);
        return checker_.expect_skip(std::nullopt);
      case Action::kSpeed:
        return player_->set_speed(now, static_cast<SpeedPercent>(row.value));
      case Action::kPause:
        return player_->pause(now);
      case Action::kResume:
        return player_->resume(now);
      default:
        return stop(now);
    }
  }

  void stop(Time now) {
    if (!player_) return;
    player_->stop(now);
    wake_at(now, now);
  }

  // As in PrefetchingHandler, from one step further off.
  static constexpr int kDepths = PrefetchingHandler::kDepths + 2;
  void prefetch_player(int depth) const {
    if (depth == 0) return fetch_early(player_);
    depth == 1 ? fetch_early(*player_) : player_->prefetch(depth - 2);
  }

  void ring(Time now) {
    const Time next = player_->poll(now);
    player_->idle() ? release_player() : wake_at(now, next);
  }

  void finish(Time now) {
    if (player_) release_player();
    checker_.finish(now);
  }

  wire::Route route(Time now, GroupKey group) override { return route_from(now, group, 0); }

  wire::Route route_from(Time now, GroupKey group, Frame frame) override {
    return swarm_.page_.route(now, group, student(), frame);
  }

  std::string token(Time /*now*/) override {
    if (token_.empty()) token_ = swarm_.page_.token(student());
    return token_;
  }

  Frame first_frame(LectureId lecture) const override {
    return swarm_.trace_.first_frames.of(lecture);
  }

  // A player does not announce that it has finished, so it is looked at now and then.
  void wake_at(Time now, Time when) override { set_alarm(std::min(when, now + 1s)); }

  void prefetch() const override { fetch_early(*this); }

 private:
  const StudentId& student() const { return swarm_.trace_.students[index_]; }
  void set_alarm(Time when) { swarm_.alarms_.set(index_ / swarm_.settings_.share.count, when); }

  void play(Time now, const TraceRow& row) {
    if (!player_) {
      std::size_t seed = swarm_.settings_.seed;
      boost::hash_combine(seed, index_);
      ViewerEvents& events = recorder_ ? static_cast<ViewerEvents&>(*recorder_) : checker_;
      player_ = std::make_unique<Player>(swarm_.network_, *this, events, swarm_.player_settings_,
                                         static_cast<std::uint32_t>(seed), device_);
      ++swarm_.active_;
    }
    if (row.value != TraceRow::kNoValue)
      return player_->play(now, row.lecture, std::max<Frame>(row.value, first_frame(row.lecture)));
    player_->play(now, row.lecture, std::nullopt, checker_.acknowledged(row.lecture));
  }

  void release_player() {
    if (swarm_.settings_.remember_viewings) device_ = player_->device();
    player_.reset();
    std::string().swap(token_);
    set_alarm(kNever);
    --swarm_.active_;
  }

  Swarm& swarm_;
  std::uint32_t index_;
  check::ViewerChecker checker_;
  std::unique_ptr<Recorder> recorder_;
  std::string token_;
  player::Device device_;
  std::unique_ptr<Player> player_;
};

void Lag::add(const Lag& other) {
  turns.add(other.turns);
  reads.add(other.reads);
  actions.add(other.actions);
  worst.add(other.worst);
}

Swarm::Swarm(Network& network, const Trace& trace, Page& page, SwarmSettings settings)
    : network_(network),
      trace_(trace),
      page_(page),
      settings_(std::move(settings)),
      player_settings_{settings_.timeshift, settings_.round_trip, check::payload_digest},
      viewers_((trace.students.size() + settings_.share.count - 1) / settings_.share.count),
      next_probe_(settings_.start) {}

Swarm::~Swarm() = default;

Time Swarm::poll(Time now) {
  if (done_) return kNever;
  const Time next =
      std::min({measure_lag(now), replay_rows(now), stop_viewers(now), ring_alarms(now)});
  const Time overdue = settings_.start + settings_.end + settings_.wind_down + kLastSaves;
  if (next_to_stop_ < viewers_.size() || now < settings_.start + settings_.end) return next;
  if (active_ > 0 && now < overdue) return next;
  finish(now);
  return kNever;
}

void Swarm::wind_down(Time now) {
  settings_.end = std::clamp(now - settings_.start, Duration{}, settings_.end);
}

Time Swarm::replay_rows(Time now) {
  for (int done = 0; next_row_ < trace_.rows.size(); ++next_row_) {
    const TraceRow& row = trace_.rows[next_row_];
    if (row.student % settings_.share.count != settings_.share.index) continue;
    if (row.time > settings_.end) break;
    const Time due = settings_.start + row.time;
    if (due > now || done++ == kRowsPerPoll) return std::max(due, now);
    note_lag(now, now - due, lag_.actions);
    std::unique_ptr<Viewer>& viewer = viewers_[row.student / settings_.share.count];
    if (!viewer) viewer = std::make_unique<Viewer>(*this, row.student);
    viewer->act(now, row);
  }
  next_row_ = trace_.rows.size();
  return kNever;
}

Time Swarm::ring_alarms(Time now) {
  if (ringing_.empty()) alarms_.take_due(now, ringing_);
  const std::size_t end = std::min(ringing_.size(), next_to_ring_ + kAlarmsPerPoll);
  while (next_to_ring_ < end) {
    const auto some =
        std::span(ringing_).subspan(next_to_ring_, std::min(end - next_to_ring_, kFetchedTogether));
    for (int depth = 0; depth < Viewer::kDepths; ++depth) {
      for (const std::uint32_t viewer : some) viewers_[viewer]->prefetch_player(depth);
    }
    for (const std::uint32_t viewer : some) viewers_[viewer]->ring(now);
    next_to_ring_ += some.size();
  }
  if (next_to_ring_ < ringing_.size()) return now;
  ringing_.clear();
  next_to_ring_ = 0;
  return std::max(alarms_.earliest(), now);
}

Time Swarm::stop_viewers(Time now) {
  if (next_row_ < trace_.rows.size()) return kNever;
  // Not all at once, which would be a burst that the trace does not have. The first also waits
  // for the answer to the last row.
  const Time begin = settings_.start + settings_.end + check::kStartLimit;
  for (; next_to_stop_ < viewers_.size(); ++next_to_stop_) {
    const Time due = begin + (settings_.wind_down - check::kStartLimit) *
                                 static_cast<std::int64_t>(next_to_stop_) / std::ssize(viewers_);
    if (due >= now) return due + 1ms;
    if (viewers_[next_to_stop_]) viewers_[next_to_stop_]->stop(now);
  }
  return kNever;
}

Time Swarm::measure_lag(Time now) {
  if (now < next_probe_) return next_probe_;
  note_lag(now, now - next_probe_, lag_.turns);
  return next_probe_ = now + kProbeInterval;
}

void Swarm::note_lag(Time now, Duration lag, check::Histogram& histogram) {
  histogram.add(lag);
  lag_.worst.raise(now - settings_.start, lag.count());
}

void Swarm::finish(Time now) {
  for (const std::unique_ptr<Viewer>& viewer : viewers_) {
    if (viewer) viewer->finish(now);
  }
  done_ = true;
}

}  // namespace convoy::load
