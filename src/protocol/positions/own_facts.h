#pragma once

#include "protocol/positions/entry.h"

// The facts that a store keeps about itself. No student's id has a control character.

namespace convoy::store {

// Which course platform has the plain ids (first_issuer.h). Its entries are ballots, each with an
// issuer's id. Every shard has a copy, under a student that begins with this one.
inline const PositionKey kFirstIssuer{"\037first issuer", 0};
inline constexpr std::uint64_t kPromisedBallot = 0;  // The entry with the highest so far.
inline constexpr std::uint64_t kChosenRound = std::uint64_t{1} << 32;

inline std::uint64_t issuer_ballot(std::uint64_t round, std::uint64_t issuer, bool shares) {
  return round << 31 | issuer >> 34 << 1 | (shares ? 0 : 1);
}
inline std::uint64_t round_of(std::uint64_t ballot) { return ballot >> 31; }

// Entry 0 is the time at which the store's ledger of erasures took it on, and tells that ledger
// from any other.
inline const PositionKey kLedgerOfStore{"\037ledger", 0};

// Only in a backup, as its last entry.
inline const PositionKey kSourceOfBackup{"\037store", kNoLecture};
inline constexpr std::uint64_t kSourceStore = 0;
inline constexpr std::uint64_t kSourceTime = 1;         // When the backup began.
inline constexpr std::uint64_t kSourceLedgerLines = 2;  // By then, if its ledger was at hand.

}  // namespace convoy::store
