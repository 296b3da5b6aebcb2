#pragma once

#include <cstdint>

namespace convoy::store {

// In the order of store.proto's Phase.
enum class Phase : std::uint8_t {
  kSeekingLayout,  // A new disk, which has not yet heard from the other store nodes.
  kSpare,          // Not in the layout.
  kCatchingUp,
  kServing,
  kDiskFailed,
  kAwaitingFormat,  // See format_gate.h.
};

const char* name_of(Phase phase);

struct ReplicaStats {
  Phase phase = Phase::kSeekingLayout;
  std::uint64_t layout_number = 0;
  std::uint32_t shard = 0;  // From 1. 0 if it votes in none.
  std::uint32_t shards = 0;
  std::uint32_t voters = 0;  // In its shard.
  bool newcomer = false;     // As Role has it.
  bool files_checked = false;
  // Counted since the process started.
  std::uint64_t reads = 0;
  std::uint64_t writes = 0;
  std::uint64_t refused_batches = 0;
  std::uint64_t disk_errors = 0;
  std::uint64_t salvages = 0;
  std::uint64_t catch_ups = 0;    // Completed.
  std::uint64_t comparisons = 0;  // Begun because a peer's log could not say what was missing.
  std::uint64_t positions_fetched = 0;
};

}  // namespace convoy::store
