#include "roles/store/restored_rows.h"

#include <algorithm>
#include <tuple>

namespace convoy::store {
namespace {

// Of two lists from before the upgrade, a merge keeps only that with the higher name. That is
// right if the store's has replaced the backup's. Clocks that were behind began no generation after
// a loss, and then the store's first place is not the later one.
bool names_compare(const PositionRecord& held, const PositionRecord& backed_up,
                   BackupSource source) {
  if (held.origin == ListName()) return source != BackupSource::kAnotherStore;
  if (source != BackupSource::kThisStore) return false;
  const std::optional<Place> own = held.first();
  const std::optional<Place> other = backed_up.first();
  return held.origin == backed_up.origin ||
         (held.origin > backed_up.origin && held.origin.generation == backed_up.origin.generation &&
          own && other && own->time >= other->time);
}

// So that it deletes nothing of `held`, and loses nothing to the erasure that `held` has.
void make_harmless(PositionRecord& backed_up, const PositionRecord& held, BackupSource source,
                   WallTime now) {
  const bool own = source == BackupSource::kThisStore;
  const bool keeps_name = names_compare(held, backed_up, source);
  if (!keeps_name) backed_up.origin = {};
  backed_up.rows = backed_up.places();
  backed_up.floor = backed_up.claimed = 0;
  // What is this store's own must outlive the earlier erasures on an old disk, too.
  backed_up.for_each_generation([&](WallTime& generation) {
    generation = std::max(held.generation, own ? std::min(generation, now) : 0);
  });
  const PlaceRows ranked = backed_up.rows;
  for (Place& row : backed_up.rows) {
    const std::pair standing(!row.restored, row.rank);
    row.restored = row.restored || !own;
    row.migrated = row.migrated && keeps_name;
    if (own) continue;
    // Only the order of its ranks holds here.
    row.rank = std::ranges::count_if(ranked, [&](const Place& other) {
      return std::pair(!other.restored, other.rank) < standing;
    });
    // This store's cap never saw it, and what that store saw hides no later save in this one.
    row.written = std::max(row.written, held.floor);
    const std::optional<Place> live = held.row_of(row.viewing);
    if (!live || live->restored) continue;
    row.restored = false;
    if (row.sequence < live->sequence) row.left = 0;
  }
  // Only one of the two is kept, and neither list may have replaced the other.
  if (!keeps_name && held.old_places && backed_up.old_places) {
    const Frame furthest = std::max(held.old_places->furthest, backed_up.old_places->furthest);
    backed_up.old_places = held.old_places;
    backed_up.old_places->furthest = furthest;
  }
  backed_up.generation = held.generation;
  backed_up.erased = held.erased;
}

// Ranks of two histories say nothing of each other. A live place leads, and otherwise the later of
// the two that led, by a side that has both, or else by their times.
void choose_first(PositionRecord& both, const PositionRecord& held, const PositionRecord& backed_up,
                  const std::optional<Place>& backups_first) {
  const auto standing = [&](const std::optional<Place>& leader) {
    const std::optional<Place> row = leader ? both.row_of(leader->viewing) : std::nullopt;
    if (!leader || !row || !row->is_visible()) return std::tuple(false, false, WallTime{0});
    return std::tuple(true, !leader->restored, leader->time);
  };
  std::optional<Place> leader = held.first();
  if (backups_first) {
    const auto has = [](const PositionRecord& side, const Place& place) {
      const std::optional<Place> copy = side.row_of(place.viewing);
      return copy && copy->sequence >= place.sequence;
    };
    const bool has_overtaken = leader && leader->restored && has(backed_up, *leader);
    if (!has(held, *backups_first) && (has_overtaken || standing(backups_first) > standing(leader)))
      leader = backups_first;
  }
  if (!leader || !std::get<0>(standing(leader))) return;
  if (both.shown().front().viewing == leader->viewing) return;
  const std::uint64_t top = std::ranges::max_element(both.rows, {}, &Place::rank)->rank;
  std::ranges::find(both.rows, leader->viewing, &Place::viewing)->rank =
      std::max(top + 1, leader->restored ? 0 : leader->time);
}

// Only a first place that the store lacks shows that it has lost any. Otherwise the backup's may be
// ones that the student has gone on from, so they push out no live place. If it has lost some, it
// is its own that the student may have gone on from, unless the backup has them too.
void make_room(PositionRecord& both, const PositionRecord& held, const Places& backups) {
  const Places stored = held.shown();
  const WallTime written = both.latest() + 1;
  const Places at_first = both.shown();
  const bool lost_some = !at_first.empty() && !lists(stored, at_first.front());
  const auto stays = [&](const Place& place) {
    return !place.is_glance() && lists(stored, place) &&
           (lost_some ? lists(backups, place) : !place.restored);
  };
  const auto may_lose = [&](const Place& place) {
    return !place.is_glance() && !place.pushed_out && !stays(place);
  };
  for (Places offered = at_first; !offered.empty(); offered = both.shown()) {
    const bool pushes_out = std::ranges::any_of(both.rows, [&](const Place& row) {
      return stays(row) && row.is_visible() && !lists(offered, row);
    });
    const auto loser = std::find_if(offered.rbegin(), std::prev(offered.rend()), may_lose);
    if (!pushes_out || loser == std::prev(offered.rend())) break;
    Place& row = *std::ranges::find(both.rows, loser->viewing, &Place::viewing);
    row.pushed_out = true;
    row.written = written;
  }
  both.note_pushed_out(written + 1);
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
  PositionRecord both = merged(held, backed_up);
  both.rows = both.places();
  choose_first(both, held, backed_up, backups_first);
  make_room(both, held, backups);

  RestoredRows result{merged(held, both)};
  const Places stored = held.shown();
  const Places offered = both.shown();
  // The cap may have taken one of the backup's.
  PlaceRows rows = both.rows;
  std::ranges::copy_if(backups, std::back_inserter(rows), [&](const Place& place) {
    return place.written < held.floor && !both.row_of(place.viewing);
  });
  std::ranges::sort(rows, std::greater(), &Place::time);
  for (const Place& row : rows) {
    if (row.is_visible() && (lists(stored, row) || lists(backups, row)) && !lists(offered, row))
      result.unfit.push_back(row.frame);
  }
  return result;
}

void remove_rows(PositionRecord& record, const std::function<bool(const Place&)>& covered) {
  PlaceRows kept;
  std::optional<WallTime> latest_gone;
  for (const Place& row : record.places()) {
    if (covered(row))
      latest_gone = std::max(latest_gone, {row.generation});
    else
      kept.push_back(row);
  }
  if (!latest_gone && !kept.empty()) return;
  // Play has its row's generation.
  const WallTime spared = kept.empty() ? record.latest() + 1 : latest_gone.value_or(0) + 1;
  const PositionRecord play =
      merged({.progress = record.progress, .old_places = record.old_places}, erasure_at(spared));
  record.rows = std::move(kept);
  record.progress = play.progress;
  record.old_places = play.old_places;
  record.floor = record.claimed = 0;
}

}  // namespace convoy::store
