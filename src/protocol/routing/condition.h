#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace convoy {

// The obstacle of a node that could serve but for a drain.
inline constexpr const char* kDrainingObstacle = "draining";
inline constexpr const char* kTurnedAwayObstacle = "another node has its name";

// What a node says of itself. A director moves no load to one that has an obstacle.
struct Condition {
  std::string obstacle;  // What keeps it from serving. Empty if nothing does.
  // For a replica: its shard, from 1, and how many its layout has. 0 for none.
  std::uint32_t shard = 0;
  std::uint32_t shards = 0;
  std::string trouble;     // A fault in spite of which it serves. Empty if there is none.
  bool locks_out = false;  // That fault keeps students out, whatever they would watch.
  bool keyless = false;    // It cannot check the course platform's tokens, even for victims.
  // Whether its library has an ingested lecture. Absent if it has no library, or does not say.
  std::optional<bool> has_lectures;
  std::uint32_t voters = 0;  // For a replica: how many its shard has.
  bool newcomer = false;     // Its shard is growing, and also needs a majority of the others.
  std::uint32_t store_version = 0;  // For a replica: its kStoreVersion. 0 up to 0.7.0.

  bool operator==(const Condition&) const = default;
};

}  // namespace convoy
