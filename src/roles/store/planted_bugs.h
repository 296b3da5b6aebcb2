#pragma once

#include <cstdint>

// Faults that tests switch on to prove that they would notice them. They exist only in the copy of
// this library that tests/support/store builds: in the product `planted` is the constant false.

namespace convoy::store {

enum class Bug : std::uint8_t {
  kNone,
  kAcknowledgeAfterOne,
  kSkipCatchUp,
  kIgnoreCrashVectors,
  kSkipWriteBack,
  kAcceptOldLayout,
  kWriteOnlyToOldShard,
  kIgnoreRivalProposals,
  kIgnoreGaps,
  kCopyTwoOfFive,
  kCopyEmptyPeers,
  kTrustNewcomers,
  kBelieveClockJumps,
  kAwaitHungDisks,
  kTrustCutLogs,
};

#ifdef CONVOY_PLANTED_BUGS
inline thread_local Bug planted_bug = Bug::kNone;
inline bool planted(Bug bug) { return bug == planted_bug; }
#else
static constexpr bool planted(Bug /*bug*/) { return false; }
#endif

}  // namespace convoy::store
