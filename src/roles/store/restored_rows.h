#pragma once

#include <functional>
#include <vector>

#include "protocol/positions/record.h"

// How one record of a backup joins the store's. docs/backups.md gives the rules.

namespace convoy::store {

enum class BackupSource : std::uint8_t { kThisStore, kAnotherStore, kUnknown };

struct RestoredRows {
  PositionRecord record;     // To be written. It has all that the store held.
  std::vector<Frame> unfit;  // Places that either side offered, and for which there is no room.
};

// `backed_up` must have nothing that an erasure covers. What it brings gives way to any erasure
// that is made after `now`.
RestoredRows restored_rows(const PositionRecord& held, PositionRecord backed_up,
                           BackupSource source, WallTime now);

// Takes out the rows that are `covered`, and the play that their viewings may have made.
void remove_rows(PositionRecord& record, const std::function<bool(const Place&)>& covered);

}  // namespace convoy::store
