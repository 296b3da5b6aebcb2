#include "roles/store/restored_rows.h"

#include <algorithm>
#include <tuple>

namespace convoy::store {
namespace {

bool lists(const Places& places, const Place& place) {
  return std::ranges::count(places, place.viewing, &Place::viewing) > 0;
}

// Of two lists from before the upgrade, a merge keeps only that with the higher name. That is
// right if the store's has replaced the backup's. Clocks that were behind began no generation after
// a loss, and then the store's first place is not the later one.
bool names_compare(const PositionRecord& held, const PositionRecord& backed_up,
                   BackupSource source) {
  if (held.origin == ListName()) return source != BackupSource::kAnotherStore;
  if (source != BackupSource::kThisStore) return false;
  const Place* own = held.first();
  const Place* other = backed_up.first();
  return held.origin == backed_up.origin ||
         (held.origin > backed_up.origin && held.origin.generation == backed_up.origin.generation &&
          own != nullptr && other != nullptr && own->time >= other->time);
}

// So that it deletes nothing of `held`, and loses nothing to the erasure that `held` has.
void make_harmless(PositionRecord& backed_up, const PositionRecord& held, BackupSource source,
                   WallTime now) {
  const bool own = source == BackupSource::kThisStore;
  const bool keeps_name = names_compare(held, backed_up, source);
  if (!keeps_name) backed_up.origin = {};
  // What is this store's own must outlive the earlier erasures on an old disk, too.
  const auto lift = [&](WallTime& generation) {
    generation = std::max(held.generation, own ? std::min(generation, now) : 0);
  };
  for (PlaceMark& mark : backed_up.marks) lift(mark.generation);
  for (Place& row : backed_up.rows) {
    lift(row.generation);
    row.restored = row.restored || !own;
    row.migrated = row.migrated && keeps_name;
  }
  const auto hides_live_row = [&](const PlaceMark& mark) {
    const Place* row = held.row_of(mark.viewing);
    const Place* copy = backed_up.row_of(mark.viewing);
    return !own && row != nullptr && !row->restored &&
           (copy == nullptr || copy->sequence < row->sequence);
  };
  PlaceMarks& marks = backed_up.marks;
  marks.erase(std::remove_if(marks.begin(), marks.end(), hides_live_row), marks.end());
  backed_up.generation = held.generation;
  backed_up.erased = held.erased;
}

// Ranks of two histories say nothing of each other. A live place leads, and otherwise the later of
// the two that led.
void choose_first(PositionRecord& both, const PositionRecord& held,
                  const std::optional<Place>& backups_first) {
  const auto standing = [&](const Place* leader) {
    const Place* row = leader == nullptr ? nullptr : both.row_of(leader->viewing);
    const bool visible = row != nullptr && both.is_visible(*row);
    return std::tuple(visible, visible && !leader->restored, visible ? leader->time : 0);
  };
  const Place* leader = held.first();
  if (backups_first) {
    const Place* copy = held.row_of(backups_first->viewing);
    const bool is_news = copy == nullptr || copy->sequence < backups_first->sequence;
    if (is_news && standing(&*backups_first) > standing(leader)) leader = &*backups_first;
  }
  if (!std::get<0>(standing(leader)) || both.first()->viewing == leader->viewing) return;
  const std::uint64_t top = std::ranges::max_element(both.rows, {}, &Place::rank)->rank;
  std::ranges::find(both.rows, leader->viewing, &Place::viewing)->rank = top + 1;
}

// Only a first place that the store lacks shows that it has lost any. Otherwise the backup's may be
// ones that the student has gone on from, so they push out no live place. If it has lost some, it
// is its own that the student may have gone on from, unless the backup has them too.
void make_room(PositionRecord& both, const PositionRecord& held, const Places& backups) {
  const Places stored = held.shown();
  if (stored.empty() || both.first() == nullptr) return;
  const bool lost_some = !lists(stored, *both.first());
  const auto stays = [&](const Place& place) {
    return lists(stored, place) && (lost_some ? lists(backups, place) : !place.restored);
  };
  for (std::size_t rounds = both.rows.size(); rounds > 0; --rounds) {
    const Places offered = both.shown();
    const bool pushes_out = std::ranges::any_of(both.rows, [&](const Place& row) {
      return stays(row) && both.is_visible(row) && !lists(offered, row);
    });
    const auto loser = std::find_if_not(offered.rbegin(), std::prev(offered.rend()), stays);
    if (!pushes_out || loser == std::prev(offered.rend())) return;
    if (held.row_of(loser->viewing) == nullptr) {
      both.rows.erase(std::ranges::find(both.rows, loser->viewing, &Place::viewing));
      continue;
    }
    both = merged(both, {.marks = {both.mark_for(*loser, both.latest() + 1)}});
  }
}

}  // namespace

RestoredRows restored_rows(const PositionRecord& held, PositionRecord backed_up,
                           BackupSource source, WallTime now) {
  const Places backups = backed_up.shown();
  std::optional<Place> backups_first;
  if (!backups.empty()) {
    backups_first = backups.front();
    backups_first->restored = backups_first->restored || source != BackupSource::kThisStore;
  }
  make_harmless(backed_up, held, source, now);
  const PositionRecord all = merged(held, backed_up);
  RestoredRows result{all};
  choose_first(result.record, held, backups_first);
  make_room(result.record, held, backups);

  const Places stored = held.shown();
  const Places offered = result.record.shown();
  PlaceRows rows = all.rows;
  std::ranges::sort(rows, std::greater(), &Place::time);
  for (const Place& row : rows) {
    if (all.is_visible(row) && (lists(stored, row) || lists(backups, row)) && !lists(offered, row))
      result.unfit.push_back(row.frame);
  }
  return result;
}

}  // namespace convoy::store
