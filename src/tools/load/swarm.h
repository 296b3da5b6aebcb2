#pragma once

#include <iosfwd>
#include <memory>
#include <vector>

#include "base/core/network.h"
#include "tools/check/viewer_checker.h"
#include "tools/load/alarms.h"
#include "tools/player/player_host.h"
#include "tools/trace/trace.h"

namespace convoy::load {

// What the course page gives its players.
class Page {
 public:
  virtual ~Page() = default;
  virtual wire::Route route(Time now, GroupKey group, const StudentId& student, Frame start) = 0;
  virtual std::string token(const StudentId& student) = 0;
};

// The students whose index in the trace leaves `index` when divided by `count`.
struct Share {
  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

inline constexpr Duration kShortestWindDown = 2s;

struct SwarmSettings {
  Time start;      // When the trace's time is 0.
  Duration end{};  // From then on those still watching stop, spread over `wind_down`.
  Duration wind_down = kShortestWindDown;
  Share share;
  std::string zone;  // As in LoadOptions.
  Duration timeshift = kDefaultTimeshift;
  Duration round_trip{};
  bool remember_viewings = true;  // Otherwise each sitting is on a new device.
  check::Rules rules;
  std::uint32_t seed = 1;
  std::ostream* record = nullptr;  // Gets every event of every viewer, a whole line at a time.
};

// How late the generator itself was.
struct Lag {
  check::Histogram turns;    // Of a timer that is due every 10 ms.
  check::Histogram reads;    // Of messages waiting in sockets.
  check::Histogram actions;  // Of the trace's rows.
  check::Peaks worst;        // Of any of them, in microseconds.

  void add(const Lag& other);
};

// Replays a trace open-loop with real players over any Network, and checks what they get:
//   Swarm swarm(network, trace, page, settings);  // Poll it until done().
//   check::Verdict verdict = check::judge(swarm.findings(), faults);
class Swarm : public Actor {
 public:
  Swarm(Network& network, const Trace& trace, Page& page, SwarmSettings settings);
  Swarm(const Swarm&) = delete;
  Swarm& operator=(const Swarm&) = delete;
  ~Swarm() override;

  Time poll(Time now) override;
  // Ends the replay early, as if `end` had come.
  void wind_down(Time now);
  // Everyone has stopped, their last saves are answered or overdue, and the findings are complete.
  bool done() const { return done_; }

  void note_read_lag(Time now, Duration lag) { note_lag(now, lag, lag_.reads); }

  const check::Findings& findings() const { return findings_; }
  const Lag& lag() const { return lag_; }
  std::size_t viewers() const { return active_; }

 private:
  class Viewer;

  Time replay_rows(Time now);
  Time ring_alarms(Time now);
  Time stop_viewers(Time now);
  Time measure_lag(Time now);
  void note_lag(Time now, Duration lag, check::Histogram& histogram);
  void finish(Time now);

  Network& network_;
  const Trace& trace_;
  Page& page_;
  SwarmSettings settings_;
  PlayerSettings player_settings_;
  check::Findings findings_;
  Lag lag_;
  std::size_t active_ = 0;
  std::vector<std::unique_ptr<Viewer>> viewers_;  // Of the share. Null until the first play.
  Alarms alarms_{viewers_.size()};
  std::vector<std::uint32_t> ringing_;
  std::size_t next_to_ring_ = 0;
  std::size_t next_row_ = 0;
  std::size_t next_to_stop_ = 0;
  Time next_probe_;
  bool done_ = false;
};

}  // namespace convoy::load
