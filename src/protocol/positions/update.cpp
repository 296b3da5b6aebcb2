#include <algorithm>
#include <tuple>

#include "base/core/promises.h"
#include "protocol/positions/record.h"

// How a replica makes a viewing's row of a save. One that lags may judge otherwise, and the merge
// of the two then has the higher rank, the later time and every mark.

namespace convoy {
namespace {

// A viewing that has saved this lately may be playing.
constexpr WallTime kLiveFor = 60s / 1us;

// The row of another viewing at a frame from which this one may have continued. It is visible if
// any such is, and then the one that comes first.
const Place* source_of(const PositionRecord& held, const PlaceUpdate& update) {
  const Place* first = held.first();
  const auto order = [&](const Place& row) {
    return std::tuple(held.is_visible(row), &row == first, row.time);
  };
  const Place* source = nullptr;
  for (const Place& row : held.rows) {
    const bool fits = row.frame == update.from || row.frame == update.began_at;
    if (fits && row.viewing != update.place.viewing && row.frame != kNoPosition &&
        (source == nullptr || order(row) > order(*source)))
      source = &row;
  }
  return source;
}

// A player that does not tell has played from one save to the next, if it had the time.
PlayedRuns runs_of(const PlaceUpdate& update, const Place* own) {
  if (update.runs) return *update.runs;
  const Place& saved = update.place;
  if (own == nullptr || own->frame >= saved.frame) return {};
  const Duration elapsed = (saved.time - std::min(saved.time, own->time)) * 1us;
  const Duration most = std::min<Duration>(elapsed + 1s, 2 * promise::kSaveInterval);
  if (saved.frame - own->frame > frames_in(most, 2 * kNormalSpeed)) return {};
  return {{own->frame, saved.frame}};
}

std::uint16_t inheritance_from(const Place& source) {
  return source.known_played() < source.all_played() ? kPresumedFrames : source.all_played();
}

// Gives the row its rank and time. `after` is later than all that the record holds.
void rank_and_date(Place& row, const PositionRecord& held, const PlaceUpdate& update, bool leads,
                   WallTime after) {
  if (!update.paused) row.time = std::max(row.time, after);
  row.time = std::max(row.time, held.generation + 1);
  const Place* first = held.first();
  const bool is_first = first != nullptr && first->viewing == row.viewing;
  if (!leads && !is_first) return;
  const WallTime since = first == nullptr || is_first ? 1 : first->time + 1;
  row.time = std::max(row.time, since);
  // As a date, it stays above what a disk from before a loss of data may bring.
  row.rank = std::clamp(update.played_after, since, row.time);
  for (const Place& other : held.rows) {
    if (!is_first) row.rank = std::max(row.rank, other.rank + 1);
  }
}

// What the save adds to the record, without what was played.
PositionRecord row_and_mark(const PositionRecord& held, const PlaceUpdate& update) {
  Place row = update.place;
  const Place* own = held.row_of(row.viewing);
  const PlaceMark* mark = held.mark_of(row.viewing);
  const Place* first = held.first();
  const bool listed = own != nullptr && held.is_visible(*own);
  const bool repeats = own != nullptr && own->sequence == row.sequence;
  const bool overtakes =
      first == nullptr || (first->viewing != row.viewing && update.played_after > first->time);
  // A retry has the same frame, and may have a new sequence.
  const bool spent = !listed && mark != nullptr && mark->frame == row.frame &&
                     (update.from != row.frame || repeats);
  PositionRecord change;
  const bool rises = own != nullptr && own == first && update.played_after > own->rank;
  if (!overtakes && !rises && (spent || repeats)) {
    // It is acknowledged, so nothing earlier may move it.
    if (own != nullptr && !repeats && own->frame == row.frame) {
      change.rows = {*own};
      change.rows[0].sequence = row.sequence;
      change.rows[0].migrated = false;
    }
    return change;
  }
  if (repeats && own->frame != kNoPosition) row.frame = own->frame;

  const bool is_new = own == nullptr && mark == nullptr;
  const Place* source = !listed || update.claim ? source_of(held, update) : nullptr;
  // A place that has moved on since is not found, and what it had played is unknown.
  row.inherited = source != nullptr       ? inheritance_from(*source)
                  : is_new && update.from ? kPresumedFrames
                                          : 0;
  // An edge repeats the row's rank in every save, which tells of no press.
  const bool echoes = own != nullptr && update.played_after == own->rank;
  WallTime renewed = echoes ? own->renewed() : std::min(update.played_after, row.time);
  if (mark != nullptr) {
    row.inherited = std::max(row.inherited, mark->inherited);
    row.played = std::max<int>(row.played, mark->played - mark->inherited);
    renewed = std::max(renewed, mark->time);
  }
  // It is judged afresh, unless this is a retry.
  if (own != nullptr && own->is_pushed_out() &&
      (overtakes || own->frame != row.frame || update.from == row.frame))
    row.turns = own->turns + 1;
  row.time = std::max(row.time, renewed);
  WallTime after = 0;
  for (const Place& other : held.rows) after = std::max(after, other.time + 1);
  rank_and_date(row, held, update, overtakes || first->restored || source == first, after);
  if (source != nullptr && held.is_visible(*source)) {
    change.marks = {held.mark_for(*source, std::max(update.place.time, source->renewed() + 1))};
    renewed = std::max(renewed, change.marks[0].time);
    row.time = std::max({row.time, source->time + 1, renewed});
  }
  row.renew(renewed);
  row.generation = std::clamp(row.generation, held.generation, row.time);
  if (mark != nullptr) row.generation = std::max(row.generation, mark->generation);
  change.rows.push_back(std::move(row));
  return change;
}

// Marks that drop as many rows as are too many, of those that are not offered. A real place stays,
// as a replica that lags may see more of them than there are.
PositionRecord cap(const PositionRecord& record, const Place& saved) {
  const Places offered = record.shown();
  std::vector<const Place*> spare;
  for (const Place& row : record.rows) {
    const bool is_offered = std::ranges::count(offered, row.viewing, &Place::viewing) > 0;
    const bool is_real = record.is_visible(row) && !row.is_glance();
    if (!is_offered && !is_real && row.viewing != saved.viewing) spare.push_back(&row);
  }
  std::ranges::sort(spare, {}, [&](const Place* row) {
    return std::tuple(row->time + kLiveFor > saved.time, record.is_visible(*row), row->time,
                      row->viewing);
  });
  spare.resize(std::min({record.rows.size() - kMostRows, kMostMarks / 2, spare.size()}));
  PositionRecord change;
  for (const Place* row : spare) {
    change.marks.push_back(record.mark_for(*row, row->time + 1));
    change.marks.back().dropped = std::max<std::uint64_t>(row->sequence, 1);
  }
  return change;
}

std::optional<PositionRecord> with_save(const PositionRecord& held, const PlaceUpdate& update) {
  const Place& saved = update.place;
  const Place* own = held.row_of(saved.viewing);
  const PlaceMark* mark = held.mark_of(saved.viewing);
  const bool follows_erasure = saved.generation >= held.generation;
  if (own == nullptr && mark == nullptr && !follows_erasure) return std::nullopt;
  const bool late = own != nullptr ? saved.sequence < own->sequence
                                   : mark != nullptr && saved.sequence <= mark->dropped;
  // It may be the last of an earlier sitting, and no later one tells what that played.
  const bool adds_play = follows_erasure && update.runs && !update.runs->empty() &&
                         update.cut.recording == held.progress.recording;
  if (late && !adds_play) return std::nullopt;

  PositionRecord change = late ? PositionRecord() : row_and_mark(held, update);
  // That play also ends a glance. It would lift a mark, so a replaced row does not get it.
  if (late && own != nullptr && held.is_visible(*own)) {
    change.rows = {*own};
    change.rows[0].played = std::max(own->played, saved.played);
  }
  change.generation = held.generation;
  change.day = update.day;
  if (held.redated != 0) change.redated = update.day;
  const bool new_recording = update.cut.recording != held.progress.recording;
  change.progress = {update.cut.recording,
                     std::max(saved.time, held.progress.time + (new_recording ? 1 : 0)),
                     joined(runs_of(update, own))};
  PositionRecord record = merged(held, change);
  record.progress.watched = record.watched(update.cut) || record.progress.watched;
  if (auto turned = record.with_turns(/*trusted=*/true)) record = *std::move(turned);
  if (record.rows.size() > kMostRows) record = merged(record, cap(record, saved));
  return record;
}

}  // namespace

std::optional<PositionRecord> accepted(const std::optional<PositionRecord>& held,
                                       const PlaceUpdate& update) {
  if (!held) return with_save({}, update);
  // A merge may have changed what is offered.
  const std::optional<PositionRecord> turned = held->with_turns(/*trusted=*/false);
  return with_save(turned ? *turned : *held, update);
}

}  // namespace convoy
