#include "protocol/positions/record.h"

#include <algorithm>
#include <tuple>

namespace convoy {
namespace {

// The time comes before `written`, as a note on a row may be made before its date is corrected.
auto version_of(const Place& row) {
  return std::tuple(row.viewing, row.sequence, row.frame != kNoPosition, !row.restored,
                    !row.migrated, row.frame, row.time, row.written, row.pushed_out, row.paused,
                    row.client, row.clock, row.from, std::string_view(row.later));
}

// Calls `visit` for each field that only rises.
void for_each_number(auto& one, const Place& other, const auto& visit) {
  visit(one.rank, other.rank);
  visit(one.generation, other.generation);
  visit(one.played, other.played);
  visit(one.inherited, other.inherited);
  visit(one.written, other.written);
  visit(one.since, other.since);
  visit(one.left, other.left);
  visit(one.day, other.day);
}

bool precedes(const Place& one, const Place& other) {
  std::strong_ordering order = version_of(one) <=> version_of(other);
  for_each_number(one, other, [&](auto own, auto others) {
    if (std::is_eq(order)) order = own <=> others;
  });
  return std::is_lt(order);
}

// Whether `later` makes a copy that precedes it needless: it says as much, and lasts as long.
bool covers(const Place& later, const Place& copy) {
  bool all = later.viewing == copy.viewing && (copy.migrated || !later.migrated);
  for_each_number(later, copy, [&](auto own, auto others) { all = all && own >= others; });
  return all;
}

bool outlasts(const Place& row, const PositionRecord& record) {
  return row.generation >= record.generation &&
         std::max(row.written, row.generation) >= record.floor;
}

void add_rows(PositionRecord& both, const PositionRecord& one, const PositionRecord& other) {
  boost::container::small_vector<const Place*, 16> copies;
  for (const PositionRecord* side : {&one, &other}) {
    for (const Place& row : side->rows) {
      const bool replaced = row.migrated && side->origin < both.origin;
      if (outlasts(row, both) && !replaced) copies.push_back(&row);
    }
  }
  std::sort(copies.begin(), copies.end(),
            [](const Place* first, const Place* second) { return precedes(*first, *second); });
  for (auto copy = copies.begin(); copy != copies.end(); ++copy) {
    bool covered = false;
    for (auto next = copy + 1; next != copies.end() && (*next)->viewing == (*copy)->viewing; ++next)
      covered = covered || covers(**next, **copy);
    if (!covered) both.rows.push_back(**copy);
  }
}

void add_progress(PositionRecord& both, const LectureProgress& part) {
  const auto is_kept = [&](const PlayedRun& run) {
    return run.generation >= both.generation && run.first < run.end;
  };
  const bool watched = part.watched >= both.generation;
  if (!watched && std::ranges::none_of(part.runs, is_kept)) return;
  auto same =
      std::ranges::lower_bound(both.progress, part.recording, {}, &LectureProgress::recording);
  if (same == both.progress.end() || same->recording != part.recording)
    same = both.progress.insert(same, {part.recording});
  std::ranges::copy_if(part.runs, std::back_inserter(same->runs), is_kept);
  if (watched) same->watched = std::max(same->watched, part.watched);
}

bool is_in_order(const LectureProgress& part, WallTime generation) {
  const auto overlap = [](const PlayedRun& one, const PlayedRun& next) {
    return one.end > next.first || (one.end == next.first && one.generation == next.generation);
  };
  const auto is_kept = [&](const PlayedRun& run) {
    return run.first < run.end && run.generation >= generation;
  };
  return (part.watched ? *part.watched >= generation : !part.runs.empty()) &&
         std::ranges::all_of(part.runs, is_kept) &&
         std::ranges::adjacent_find(part.runs, overlap) == part.runs.end();
}

}  // namespace

Place joined(const Place& one, const Place& other) {
  const bool in_order = precedes(one, other);
  const Place& earlier = in_order ? one : other;
  Place row = in_order ? other : one;
  for_each_number(row, earlier, [](auto& own, auto others) { own = std::max(own, others); });
  row.migrated = row.migrated && earlier.migrated;
  if (earlier.sequence < row.sequence && earlier.frame != row.frame && earlier.frame != kNoPosition)
    row.since = std::max(row.since, earlier.sequence + 1);
  return row;
}

PlaceRows PositionRecord::places() const {
  PlaceRows all;
  for (const Place& copy : rows) {
    if (!all.empty() && all.back().viewing == copy.viewing)
      all.back() = joined(all.back(), copy);
    else
      all.push_back(copy);
  }
  return all;
}

std::optional<Place> PositionRecord::row_of(std::uint64_t viewing) const {
  std::optional<Place> row;
  for (const Place& copy : rows) {
    if (copy.viewing == viewing) row = row ? joined(*row, copy) : copy;
  }
  return row;
}

const LectureProgress* PositionRecord::progress_in(std::uint32_t recording) const {
  const auto found = std::ranges::find(progress, recording, &LectureProgress::recording);
  return found == progress.end() ? nullptr : &*found;
}

PlayedRuns PositionRecord::played(std::uint32_t recording) const {
  const LectureProgress* part = progress_in(recording);
  PlayedRuns runs = part == nullptr ? PlayedRuns() : part->runs;
  for (PlayedRun& run : runs) run.generation = 0;
  return joined(std::move(runs));
}

WallTime PositionRecord::latest() const {
  WallTime time = std::max({generation, erased, floor, claimed, origin.generation});
  for (const Place& row : rows) time = std::max({time, row.time, row.generation, row.written});
  for (const LectureProgress& part : progress) {
    for (const PlayedRun& run : part.runs) time = std::max(time, run.generation);
    time = std::max(time, part.watched.value_or(0));
  }
  return std::max(time, old_places ? old_places->generation : 0);
}

bool PositionRecord::empty() const {
  return rows.empty() && progress.empty() && !old_places && floor == 0 && claimed == 0;
}

bool PositionRecord::is_in_order() const {
  for (auto copy = rows.begin(); copy != rows.end(); ++copy) {
    if (!outlasts(*copy, *this) || (copy != rows.begin() && !precedes(*(copy - 1), *copy)))
      return false;
    for (auto next = copy + 1; next != rows.end() && next->viewing == copy->viewing; ++next) {
      if (covers(*next, *copy)) return false;
    }
  }
  return (floor == 0 || floor > generation) && (claimed == 0 || claimed > generation) &&
         (!old_places || old_places->generation >= generation) &&
         std::ranges::adjacent_find(progress, std::greater_equal(), &LectureProgress::recording) ==
             progress.end() &&
         std::ranges::all_of(
             progress, [&](const auto& part) { return convoy::is_in_order(part, generation); });
}

void PositionRecord::outlive(WallTime erasure) {
  generation = std::max(generation, erasure);
  for_each_generation([&](WallTime& own) { own = std::max(own, erasure); });
}

PositionRecord merged(const PositionRecord& one, const PositionRecord& other) {
  PositionRecord both{.generation = std::max(one.generation, other.generation),
                      .erased = std::max(one.erased, other.erased),
                      .floor = std::max(one.floor, other.floor),
                      .claimed = std::max(one.claimed, other.claimed),
                      .origin = std::max(one.origin, other.origin),
                      .old_places = std::max(one.old_places, other.old_places),
                      .day = std::max(one.day, other.day),
                      .redated = std::max(one.redated, other.redated)};
  if (both.floor <= both.generation) both.floor = 0;  // The erasure removes all that it would.
  if (both.claimed <= both.generation) both.claimed = 0;
  if (both.old_places && both.old_places->generation < both.generation) both.old_places.reset();
  add_rows(both, one, other);
  for (const PositionRecord* side : {&one, &other}) {
    for (const LectureProgress& part : side->progress) add_progress(both, part);
  }
  for (LectureProgress& part : both.progress) part.runs = joined(std::move(part.runs));
  return both;
}

}  // namespace convoy
