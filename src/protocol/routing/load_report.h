#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/core/machine_use.h"
#include "protocol/routing/edge_directory.h"

namespace convoy {

// So many on one stream seldom ask anew.
inline constexpr std::uint32_t kSmallestClass = 64;

// Viewers at `phase` or a little ahead of it.
struct Crowd {
  Frame phase = 0;
  std::uint32_t viewers = 0;
};

// Streams that were handed over so lately that the old edge's last report may count them too. They
// and their viewers are left out of a report's other `streams` and `receiving`.
struct Arrivals {
  std::uint32_t streams = 0;
  std::uint32_t receiving = 0;
};

struct GroupLoad {
  GroupKey group;
  Frame frames = 0;
  std::uint32_t streams = 0;
  std::vector<Crowd> crowds;    // Sorted by phase. Those on streams of under kSmallestClass,
  std::vector<Crowd> classes;   // and the others.
  Crowd rush;                   // The most who have asked for one place in the last second.
  std::uint32_t receiving = 0;  // On `streams`, which leaves out those that wait for a slot.
  ZoneName zone;                // Of the route that they follow.
  Arrivals arrivals;
};

// An edge's own view of the promises: totals since it started. Only clients can judge the promises.
struct Indicators {
  std::uint64_t admitted = 0;
  std::uint64_t refused = 0;
  std::uint64_t slow_starts = 0;  // First frames that left too late for the start promise.
  std::uint64_t late_frames = 0;  // Frames that left too late for the rate promise's margin.
  std::uint64_t interrupted = 0;  // Times that a viewer's frames stopped unasked.
  std::uint64_t saved = 0;
  std::uint64_t unsaved = 0;
  std::uint64_t refused_slots = 0;  // Those of the refusals that name what ran out.
  std::uint64_t refused_processor = 0;
  std::uint64_t refused_link = 0;
  std::uint64_t refused_ceiling = 0;
  std::uint64_t recovered = 0;
  std::uint64_t unfed = 0;        // It keeps rising for as long as interrupted viewers get nothing.
  std::uint64_t late_starts = 0;  // Requests that failed as a stream server was too slow.
};

struct IndicatorField {
  const char* name;
  std::uint64_t Indicators::*member;
};

// In the order in which they are sent. New ones go at the end.
inline constexpr std::array<IndicatorField, 14> kIndicatorFields{{
    {"admitted", &Indicators::admitted},
    {"refused", &Indicators::refused},
    {"slow_starts", &Indicators::slow_starts},
    {"late_frames", &Indicators::late_frames},
    {"interrupted", &Indicators::interrupted},
    {"saved", &Indicators::saved},
    {"unsaved", &Indicators::unsaved},
    {"refused_slots", &Indicators::refused_slots},
    {"refused_processor", &Indicators::refused_processor},
    {"refused_link", &Indicators::refused_link},
    {"refused_ceiling", &Indicators::refused_ceiling},
    {"recovered", &Indicators::recovered},
    {"unfed", &Indicators::unfed},
    {"late_starts", &Indicators::late_starts},
}};

// An edge's processor or link, in units that are the same on every edge.
struct Resource {
  double room = 0;  // 0 if it has no known limit.
  double each = 0;  // What one of this edge's viewers takes. 0 if unknown.
};
using Resources = std::array<Resource, 2>;

// A time in which a node stood still for longer than the rate's margin, and not for too much work.
struct Stall {
  Time began = Time::min();
  Time ended = Time::min();
};

// A time in which most of a node's connections had nothing acknowledged for longer than the rate's
// margin, while its process ran.
struct Silence {
  // The numbers are sent.
  enum class Extent : std::uint8_t {
    kFew,   // They had so few lectures or students that they may be one class.
    kMany,  // No one class or student explains it.
    kAll,   // And none was spared.
  };

  Time began = Time::min();
  Time ended = Time::min();
  Extent extent = Extent::kFew;
};

struct NodeLoad {
  std::uint32_t used = 0;  // Connected viewers, or slots.
  Indicators indicators;
  std::uint64_t shards_reached = 0;  // A bit for each shard of the store that an edge can save to.
  std::uint32_t room = 0;  // How many of those it has measured that it could carry. 0 if unknown.
  wire::Shortage tightest = wire::Shortage::kNone;  // What would run out first.
  Resources resources;
  std::uint32_t from_memory = 0;  // The streams that an edge feeds from its memory.
  double booked = 0;              // The share of its room that is taken or promised.
  Stall last_stall;               // A Member tells the director of each one once.
  bool strained = false;          // As its Room has it.
  bool slow_disk = false;
  // An edge's viewers whose frames were later than the rate's margin, in its last window.
  std::uint32_t held_up = 0;
  MachineUse use;
  std::uint32_t unfed = 0;      // Those of an edge's viewers who get no frames, and may ask.
  double steering = 0;          // The share of an edge's work that is for small messages.
  std::uint64_t newcomers = 0;  // As Allowance counts them.
  Silence last_silence;         // It is told once, like a stall.

  // Up to 0.4.0, a node states only what is used.
  double booked_share() const { return booked > 0 || room == 0 ? booked : 1.0 * used / room; }
};

// The less of a node's measured room and its setting, where 0 is neither known nor set.
constexpr std::uint32_t capacity_of(std::uint32_t room, std::uint32_t setting) {
  return room > 0 && setting > 0 ? std::min(room, setting) : room + setting;
}

// What a node tells the director each second. Its size is bounded whatever the node carries.
struct LoadReport {
  NodeLoad load;
  std::uint32_t streams = 0;      // An edge's running streams,
  std::uint32_t receiving = 0;    // the viewers on them,
  std::vector<GroupLoad> groups;  // and its busiest groups.
  Arrivals arrivals;
};

// The most viewers that are within kNearby of each other.
Crowd densest(std::vector<Crowd> crowds, Frame frames);

LoadReport summarise_load(Duration clock, const NodeLoad& load,
                          std::span<const StreamSample> streams);

}  // namespace convoy
