#pragma once

#include <algorithm>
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

// Takes out the rows that are `covered`, and whatever else may tell of their viewings.
template <typename Covered>
void remove_rows(PositionRecord& record, const Covered& covered) {
  const auto kept_end = std::remove_if(record.rows.begin(), record.rows.end(), covered);
  const bool any = kept_end != record.rows.end() || record.rows.empty();
  record.rows.erase(kept_end, record.rows.end());
  if (!any) return;
  const auto is_spent = [&](const PlaceMark& mark) {
    return record.row_of(mark.viewing) == nullptr;
  };
  record.marks.erase(std::remove_if(record.marks.begin(), record.marks.end(), is_spent),
                     record.marks.end());
  record.progress = {};
  record.migrated_frame = 0;
}

}  // namespace convoy::store
