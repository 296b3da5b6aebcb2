#include <algorithm>

#include "protocol/positions/encoded.h"

// Reads the records of release 0.7.0, which kept a mark beside each row that was left. As with
// old_formats.h, this never changes.

namespace convoy::store {
namespace {

// A record's flags.
constexpr unsigned char kHasErasure = 1;
constexpr unsigned char kHasOrigin = 2;
constexpr unsigned char kHasProgress = 4;
constexpr unsigned char kIsRedated = 8;
constexpr unsigned char kIsWatched = 16;
// A row's.
constexpr unsigned char kRestored = 1;
constexpr unsigned char kMigrated = 2;
constexpr unsigned char kHasAge = 4;
constexpr unsigned char kHasTurns = 8;

struct OldRow {
  Place place;
  WallTime renewed = 0;
  std::uint16_t known_played = 0;  // Less what a replica had only presumed.
};

OldRow take_row(Reader& in) {
  Place row;
  unsigned char flags = 0;
  std::uint8_t later_bytes = 0;
  WallTime age = 0;
  std::uint32_t turns = 0;
  std::uint32_t crowd = 0;
  in(row.viewing, row.sequence, row.frame, row.time, row.client, row.rank, row.generation,
     row.played, row.inherited, flags, later_bytes);
  if ((flags & kHasAge) != 0) in(age);
  if ((flags & kHasTurns) != 0) in(turns, crowd);
  in.require(flags < 2 * kHasTurns && age <= row.time);
  row.later = in.bytes(later_bytes);
  row.restored = (flags & kRestored) != 0;
  row.migrated = (flags & kMigrated) != 0;
  row.pushed_out = turns % 2 == 1;
  const std::uint16_t known = row.inherited > kGlanceFrames ? row.played : row.all_played();
  row.inherited = std::min(row.inherited, kGlanceFrames);
  return {row, row.time - age, known};
}

// A mark hid its row, or stood for one that the cap had taken.
void apply_mark(Reader& in, std::vector<OldRow>& rows) {
  Place mark;
  std::uint32_t serial = 0;
  in(mark.viewing, mark.frame, mark.time, mark.played, mark.generation, mark.sequence, serial,
     mark.inherited);
  const auto found =
      std::ranges::find(rows, mark.viewing, [](const OldRow& row) { return row.place.viewing; });
  if (found == rows.end()) {
    mark.inherited = std::min(mark.inherited, kGlanceFrames);
    mark.played -= std::min(mark.played, mark.inherited);
    mark.left = mark.sequence + 1;
    return rows.push_back({mark});
  }
  Place& row = found->place;
  if (row.frame == mark.frame && found->renewed < mark.time && found->known_played <= mark.played)
    row.left = row.sequence + 1;
  else
    row.since = row.sequence;
}

}  // namespace

std::optional<PositionRecord> take_marked_record(std::string_view& bytes) {
  Reader in{bytes.substr(1)};
  PositionRecord record;
  unsigned char flags = 0;
  std::uint16_t row_count = 0;
  std::uint8_t count = 0;
  OldPlaces old{.saves = std::numeric_limits<std::uint64_t>::max()};
  LectureProgress progress;
  WallTime progress_time = 0;
  in(flags, record.day, row_count, count);
  in.require(flags < 2 * kIsWatched);
  if ((flags & kHasErasure) != 0) in(record.generation, record.erased);
  if ((flags & kHasOrigin) != 0)
    in(old.name.generation, old.name.counter, old.name.author, old.first);
  if ((flags & kHasProgress) != 0) in(progress.recording, progress_time);
  if ((flags & kIsRedated) != 0) in(record.redated);
  std::vector<OldRow> rows;
  while (in.valid && rows.size() < row_count) rows.push_back(take_row(in));
  for (; count > 0; --count) apply_mark(in, rows);
  for (in(count); count > 0; --count) {
    PlayedRun& run = progress.runs.emplace_back(PlayedRun{.generation = record.generation});
    in(run.first, run.end);
  }
  if (!in.valid) return std::nullopt;
  bytes = in.rest;

  if ((flags & kIsWatched) != 0) progress.watched = record.generation;
  old.generation = std::max(record.generation, old.name.generation);
  old.furthest = old.first;
  old.recording = progress.recording;
  for (OldRow& each : rows) {
    Place& row = each.place;
    row.written = row.clock = row.time;
    row.day = day_at(row.time);
    if (row.migrated && row.frame != kNoPosition) old.furthest = std::max(old.furthest, row.frame);
    record.rows.push_back(std::move(row));
  }
  record.origin = old.name;
  if (old.furthest != 0) record.old_places = old;
  record.progress = {std::move(progress)};
  return merged(record, {});
}

}  // namespace convoy::store
