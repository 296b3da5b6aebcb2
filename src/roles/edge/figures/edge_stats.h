#pragma once

#include <cstdint>
#include <map>

#include "base/core/latency_histogram.h"
#include "protocol/routing/load_report.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy {

template <typename Kind>
class CountsBy {
 public:
  void add(Kind kind) { ++counts_[kind]; }
  std::uint64_t of(Kind kind) const { return counts_.contains(kind) ? counts_.at(kind) : 0; }

 private:
  std::map<Kind, std::uint64_t> counts_;
};

// An edge's own view. Promises are judged from what clients see, never from these.
struct EdgeStats {
  // Now.
  std::uint64_t viewers = 0;
  std::uint64_t fed_viewers = 0;  // On a stream, or waiting for one to pass.
  std::uint64_t held_up = 0;      // As NodeLoad has these three.
  Stall last_stall;
  bool strained = false;
  std::uint64_t streams = 0;
  std::uint64_t streams_from_other_zones = 0;
  std::uint64_t streams_from_memory = 0;
  std::uint64_t memory_bytes = 0;    // In use.
  std::uint64_t stream_servers = 0;  // Those that answer.
  std::uint64_t room = 0;            // How many viewers like these it could carry. 0 if unknown.
  wire::Shortage tightest = wire::Shortage::kNone;  // What would run out first.
  Resources resources;
  double processor_load = 0;  // These three are shares of the room.
  double link_load = 0;
  double booked = 0;  // The higher of those, were neither in trouble.
  double newcomer_level = 1;
  double steering_share = 1;  // Of its streams, which may go in small messages.
  double steering = 0;        // As NodeLoad has these three.
  std::uint64_t newcomers = 0;
  Silence last_silence;

  // Since the process started.
  std::uint64_t admitted = 0;
  std::uint64_t slow_admissions = 0;  // Over 100 ms at the edge.
  std::uint64_t refused = 0;          // Not those for a lecture that the student cannot have.
  CountsBy<wire::Shortage> refused_for;
  CountsBy<wire::Shortage> let_go_for;
  CountsBy<wire::Cause> denied_for;  // Refused or let go, with nothing full.
  LatencyHistogram first_frames;     // From a request's arrival.
  std::uint64_t merges = 0;
  std::uint64_t rate_changes = 0;
  std::uint64_t frames_sent = 0;     // One for each viewer's copy.
  std::uint64_t late_frames = 0;     // Of those, over 50 ms behind schedule.
  std::uint64_t starved_frames = 0;  // Of those, the ones that had come late from their server.
  std::uint64_t messages_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t frame_bytes_sent = 0;  // Payloads as they leave: once for all, under multicast.
  double stream_seconds_from_other_zones = 0;
  std::uint64_t bytes_from_other_zones = 0;  // Payloads too.
  std::uint64_t bytes_from_memory = 0;       // Likewise.
  std::uint64_t repairs = 0;
  std::uint64_t fallbacks = 0;  // Viewers whom multicast served too badly.
  std::uint64_t saved = 0;
  std::uint64_t unsaved = 0;  // For want of a quorum.
  std::uint64_t interrupted = 0;
  std::uint64_t recovered = 0;  // Viewers who came from a failed edge, or back after a detach.
  std::uint64_t unfed = 0;  // Times that one who was watching was let go, or refused the way back.
  std::uint64_t rewound = 0;
  std::uint64_t detached = 0;
  std::uint64_t cut_short = 0;  // Of those, the viewers to whom frames were flowing.
  std::uint64_t handovers_offered = 0;
  std::uint64_t protocol_errors = 0;
};

}  // namespace convoy
