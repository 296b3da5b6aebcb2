#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tools/check/content_ledger.h"
#include "tools/check/histogram.h"
#include "tools/check/usage.h"

// What the checkers saw, before anyone says which nodes failed. Times count from the run's start.

namespace convoy::check {

enum class Promise : std::uint8_t { kOrder, kRate, kStart, kResume, kFraction };
inline constexpr std::array<const char*, 5> kPromiseNames{"order", "rate", "start", "resume",
                                                          "fraction"};

inline constexpr double kRateTolerance = 0.05;
inline constexpr Duration kRateWindow = 10s;
// No run that holds the rate in every window can have a gap this long.
inline constexpr Duration kSilence = 1100ms;
inline constexpr Duration kStartLimit = 500ms;
// A start that takes longer keeps the promise, but is worth a look.
inline constexpr Duration kSlowStart = 100ms;
inline constexpr Duration kSaveInterval = 5s;
inline constexpr Duration kRecoveryLimit = 3s;
// Frames that a node sent before it failed may be on their way, or held by the edge, this long.
inline constexpr Duration kInFlight = 1s;

struct PromiseCounts {
  std::array<std::uint64_t, kPromiseNames.size()> counts{};

  std::uint64_t& operator[](Promise promise) { return counts.at(static_cast<int>(promise)); }
  std::uint64_t operator[](Promise promise) const { return counts.at(static_cast<int>(promise)); }
  std::uint64_t total() const;
};

struct Violation {
  Promise promise = Promise::kOrder;
  Duration time{};
  StudentId student;
  LectureId lecture = 0;
  Address edge;
  std::string stream_server;
  std::string what;
  bool on_screen = false;  // For the rate, which is judged at the socket too.
  // The end of the wait that began at `time`, or of the stretch that all its windows share.
  Duration until{};
  // From just before `time` on: the edges and stream servers that served the viewer or were asked
  // to, and any handover or cause of lost frames.
  std::set<std::string> path;
  std::set<std::string> beside;
  Duration last_quorum{};  // When the student's last acknowledged save was sent.
};

// A stretch of time in which these nodes served a viewer.
struct Service {
  Address edge;
  std::string stream_server;
  Duration from{};
  Duration to = Duration::max();
};

void add_to_path(const Service& service, Violation& violation);

// How a store that may have lacked its quorum bears on a suspicion.
enum class NoQuorum : std::uint8_t { kIrrelevant, kExcusesAlone, kNeededToo };

// A violation, unless a node failed between `from` and `to` while it was serving the viewer.
struct Suspicion {
  Violation violation;
  Duration from{};
  Duration to{};
  std::vector<Service> services;
  // For a row of rate windows: each such stretch, moved later by up to this, must have a failure.
  Duration slide{};
  NoQuorum no_quorum = NoQuorum::kIrrelevant;
};

// A viewer's frames stopped without their asking.
struct Outage {
  Violation where;  // Its time is that of the last frame, and `what` is the cause as told.
  Duration noticed{};
  Duration ended{};
  bool continued = false;  // Otherwise the viewer stopped wanting frames, or the run ended.
  std::string unsaved;     // If not empty, how they went on from a place never acknowledged.
  bool told_no_quorum =
      false;  // The edge's word. If the failures bear it out, `unsaved` is excused.
  std::vector<Service> services;
};

// How often students on a zone's network were served by its edges.
struct OwnZoneShare {
  Series all;
  Series own;

  void count(Duration time, bool is_own) {
    all.add(time, 1);
    if (is_own) own.add(time, 1);
  }
  void add(const OwnZoneShare& other) {
    all.add(other.all);
    own.add(other.own);
  }
};

struct Findings {
  // Of the violations that no failure could excuse.
  static constexpr std::size_t kExamplesPerPromise = 10'000;
  // Past this many, a suspicion or an outage counts as a violation whatever its cause.
  static constexpr std::size_t kMaxUndecided = 500'000;

  std::uint64_t students = 0;
  std::uint64_t connections = 0;
  std::uint64_t handovers_offered = 0;
  std::uint64_t handovers_completed = 0;
  std::uint64_t frames_received = 0;
  std::uint64_t frames_shown = 0;
  std::uint64_t overtaken = 0;
  std::uint64_t continues = 0;
  std::uint64_t rewinds = 0;
  std::map<std::string, std::uint64_t> refusals;  // By reason.
  Series refusals_by_time;
  Histogram first_frame;
  std::map<std::string, Histogram> first_frame_by_way;  // The same, by how the request went.
  std::map<std::string, Histogram> first_frame_by_action;
  std::map<std::string, Histogram> start_stages;  // Where that time went.
  std::map<std::string, Histogram> slow_start_stages;
  Series slow_starts;  // By the time of the action.
  std::map<std::string, std::uint64_t> slow_starts_by_edge;
  Histogram first_frame_from_buffer;
  Histogram acknowledgement;
  // How far from nominal the windows that end in each second were, in millionths.
  Peaks socket_rate_error;
  Peaks screen_rate_error;
  Peaks freezes;     // Their lengths in microseconds, by their start.
  Peaks slow_saves;  // When waits of over kInFlight for any acknowledgement ended, by their start.
  Peaks breaks_in_saving;  // Those of them that needed another save, or took over kRecoveryLimit.
  OwnZoneShare listed_frames;
  OwnZoneShare listed_starts;

  PromiseCounts violations;                  // Those that no failure could excuse.
  std::uint64_t screen_rate_violations = 0;  // Among them.
  std::vector<Violation> examples;
  std::vector<Suspicion> suspicions;
  std::vector<Outage> outages;
  Usage usage;
  ContentLedger ingested;            // Verified where it was gathered, so neither added nor saved.
  std::int64_t screens_playing = 0;  // Now. For showing progress.

  void add(Violation violation);
  void add(Suspicion suspicion);
  void add(Outage outage);
  void add(const Findings& other);
};

void sort_by_time(std::vector<Violation>& examples);

}  // namespace convoy::check
