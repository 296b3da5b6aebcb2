#include "protocol/positions/record.h"

#include <algorithm>
#include <tuple>

namespace convoy {
namespace {

void absorb(Place& row, const Place& other) {
  const auto order = [](const Place& copy) {
    return std::tuple(copy.sequence, copy.frame != kNoPosition, copy.frame, !copy.migrated,
                      copy.client, std::string_view(copy.later));
  };
  if (order(other) > order(row)) {
    std::tie(row.sequence, row.frame, row.migrated, row.client, row.later) =
        std::tie(other.sequence, other.frame, other.migrated, other.client, other.later);
  }
  // A replica that has missed a save makes the next one's row without these.
  const WallTime renewed = std::max(row.renewed(), other.renewed());
  row.time = std::max(row.time, other.time);
  row.renew(renewed);
  std::tie(row.turns, row.crowd) =
      std::pair(std::max(std::pair(row.turns, row.crowd), std::pair(other.turns, other.crowd)));
  row.rank = std::max(row.rank, other.rank);
  row.generation = std::max(row.generation, other.generation);
  row.played = std::max(row.played, other.played);
  row.inherited = std::max(row.inherited, other.inherited);
  row.restored = row.restored && other.restored;
}

void absorb(PlaceMark& mark, const PlaceMark& other) {
  std::tie(mark.time, mark.frame) =
      std::pair(std::max(std::pair(mark.time, mark.frame), std::pair(other.time, other.frame)));
  mark.dropped = std::max(mark.dropped, other.dropped);
  mark.played = std::max(mark.played, other.played);
  mark.generation = std::max(mark.generation, other.generation);
  mark.inherited = std::max(mark.inherited, other.inherited);
  mark.serial = std::max(mark.serial, other.serial);
}

void absorb(LectureProgress& progress, const LectureProgress& other) {
  if (progress.recording != other.recording) {
    if (std::pair(other.time, other.recording) > std::pair(progress.time, progress.recording))
      progress = other;
    return;
  }
  progress.time = std::max(progress.time, other.time);
  progress.watched = progress.watched || other.watched;
  progress.runs.insert(progress.runs.end(), other.runs.begin(), other.runs.end());
  progress.runs = joined(std::move(progress.runs));
}

template <typename List, typename Item>
void add(List& list, const Item& item) {
  if (list.empty() || list.back().viewing < item.viewing) return list.push_back(item);
  const auto at = std::ranges::lower_bound(list, item.viewing, {}, &Item::viewing);
  if (at->viewing == item.viewing) return absorb(*at, item);
  list.insert(at, item);
}

template <typename List>
const typename List::value_type* find(const List& list, std::uint64_t viewing) {
  const auto found = std::ranges::find(list, viewing, &List::value_type::viewing);
  return found == list.end() ? nullptr : &*found;
}

}  // namespace

const Place* PositionRecord::row_of(std::uint64_t viewing) const { return find(rows, viewing); }

const PlaceMark* PositionRecord::mark_of(std::uint64_t viewing) const {
  return find(marks, viewing);
}

PlaceMark PositionRecord::mark_for(const Place& row, WallTime time) const {
  PlaceMark mark{row.viewing, row.frame, time, row.all_played(), row.generation};
  mark.inherited = row.inherited;
  if (const PlaceMark* earlier = mark_of(row.viewing))
    mark.time = std::max(time, earlier->time + 1);
  for (const PlaceMark& other : marks) mark.serial = std::max(mark.serial, other.serial + 1);
  return mark;
}

WallTime PositionRecord::latest() const {
  WallTime time = std::max({generation, erased, origin.generation});
  for (const Place& row : rows) time = std::max({time, row.time, row.generation});
  for (const PlaceMark& mark : marks) time = std::max({time, mark.time, mark.generation});
  return time;
}

bool PositionRecord::empty() const {
  return rows.empty() && marks.empty() && progress == LectureProgress() && migrated_frame == 0;
}

PositionRecord merged(const PositionRecord& one, const PositionRecord& other) {
  PositionRecord both{.generation = std::max(one.generation, other.generation),
                      .erased = std::max(one.erased, other.erased),
                      .origin = std::max(one.origin, other.origin),
                      .day = std::max(one.day, other.day),
                      .redated = std::max(one.redated, other.redated)};
  both.rows.reserve(one.rows.size() + other.rows.size());
  both.marks.reserve(one.marks.size() + other.marks.size());
  for (const PositionRecord* side : {&one, &other}) {
    for (const PlaceMark& mark : side->marks) {
      if (mark.generation >= both.generation) add(both.marks, mark);
    }
    if (side->generation == both.generation) absorb(both.progress, side->progress);
    if (std::max(side->generation, side->origin.generation) >= both.generation)
      both.migrated_frame = std::max(both.migrated_frame, side->migrated_frame);
  }
  while (both.marks.size() > kMostMarks)
    both.marks.erase(std::ranges::min_element(both.marks, {}, &PlaceMark::serial));
  for (const PositionRecord* side : {&one, &other}) {
    for (const Place& row : side->rows) {
      const PlaceMark* mark = both.mark_of(row.viewing);
      const bool dropped = mark != nullptr && mark->drops(row);
      const bool replaced = row.migrated && side->origin < both.origin;
      if (row.generation >= both.generation && !dropped && !replaced) add(both.rows, row);
    }
  }
  return both;
}

}  // namespace convoy
