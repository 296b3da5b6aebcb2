#pragma once

#include "protocol/positions/record.h"

// How an edge makes a write of a save. Whatever needs other viewings' rows is decided here, from
// what a quorum holds, and replicas only merge the result.

namespace convoy {

// Beyond so many rows, the oldest of those that are not offered are removed.
inline constexpr std::size_t kMostRows = 64;
// Beyond so many runs in one recording, the smallest gaps count as played.
inline constexpr std::size_t kMostPlayedRuns = 1024;

// A save, dated by the store's clock.
struct PlaceUpdate {
  Place place;  // As far as the save tells. Its time is the latest that it can be.
  // The viewing has played since then, and wants to be first. 0 if it does not.
  WallTime played_after = 0;
  bool claim = false;              // A press has begun a sitting, which still plays.
  std::optional<Frame> from;       // Of the place from which it says that it continued.
  std::optional<Frame> began_at;   // It continued from a place there, if there is one.
  std::optional<PlayedRuns> runs;  // Nothing if the player does not tell.
  LectureCut cut;
  Duration held_up{};          // On its way, as far as its stamp shows.
  Duration doubt{};            // Other edges' clocks may be so far behind.
  WallTime pressed_by = 0;     // The latest that its press can have been, if it tells of one.
  bool stored_before = false;  // The viewing has had a row.
  WallTime was_first = 0;      // The time of its latest save, if that was acknowledged as first.
  WallTime intact_since = 0;   // The store has lost nothing since, if that is known.
  WallTime now = 0;            // When the quorum answered.
};

// The write for a save that needs no other row. `known` is the viewing's row as last heard of, and
// `was_first` says whether it then led. However old that is, the write harms no other place.
PositionRecord own_change(const std::optional<Place>& known, bool was_first,
                          const PlaceUpdate& update);

// The write for any save, given what a quorum has just held. Nothing if the student has been erased
// since the viewing's press.
std::optional<PositionRecord> accepted(const PositionRecord& read, const PlaceUpdate& update);

// What must be written before `next`, if that takes the lead from a device which may be playing.
// That one then raises its rank with its next save, so the claim cannot fail and turn up later.
std::optional<PositionRecord> announcement(const PositionRecord& next, const PositionRecord& read);

// Whether a quorum's answer shows that the save is stored, where no cap that is under way takes it.
bool holds(const PositionRecord& answer, const PlaceUpdate& update);
// For what is `accepted` of a save that the answer holds. If either says so, it is worth a write.
bool changes_offers(const PositionRecord& next, const PositionRecord& answer);
bool improves(const PositionRecord& next, const PositionRecord& answer, const PlaceUpdate& update);

// Whether the first place stays so against this claim, as it is playing and was pressed later.
bool gives_way(const PlaceUpdate& update, const PositionRecord& record);

}  // namespace convoy
