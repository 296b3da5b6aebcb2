#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <compare>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/core/types.h"
#include "protocol/positions/played.h"

// What the store keeps for one student and lecture. docs/positions.md gives the rules.

namespace convoy {

struct PositionKey {
  StudentId student;
  LectureId lecture = 0;
  auto operator<=>(const PositionKey&) const = default;
};

// Microseconds since 1970, or 0 if unknown.
using WallTime = std::uint64_t;
// Since 1970, in UTC.
using Day = std::uint16_t;

// The frame of a place that has been forgotten. It loses to the same save's real one, since
// each replica forgets for itself what has expired.
inline constexpr Frame kNoPosition = std::numeric_limits<Frame>::max();

// A glance has played fewer frames. Play is counted no further, and unknown play counts as this.
inline constexpr std::uint16_t kGlanceFrames = 30 * kFramesPerSecond;
// Inherited from a place that was not found. A replica that lags may presume so of any.
inline constexpr std::uint16_t kPresumedFrames = kGlanceFrames + 1;

// One viewing's row. Only that viewing's saves change it, but for `turns` and `crowd`.
struct Place {
  std::uint64_t viewing = 0;
  std::uint64_t sequence = 0;
  Frame frame = 0;
  WallTime time = 0;         // Of its latest play.
  std::uint32_t client = 0;  // Names the browser, so that its reloads push out only its own places.
  std::uint64_t rank = 0;    // The highest is first.
  WallTime generation = 0;   // It outlives the erasures up to this one.
  std::uint16_t played = kGlanceFrames;
  std::uint16_t inherited = 0;  // The play of the places from which it continued.
  bool restored = false;        // From another store's backup.
  bool migrated = false;        // From the list that the record's `origin` names.
  std::string later;            // Fields of later releases, which stay with their sequence.
  WallTime age = 0;             // From `renewed()` to `time`.
  std::uint32_t turns = 0;      // How often it has been pushed out or has come back.
  std::uint32_t crowd = 0;      // Names the places that were offered instead.
  bool operator==(const Place&) const = default;

  // When it was last pressed, continued from another place, or went on from its own mark. Unlike
  // `time`, this is no later on a replica that takes the saves late.
  WallTime renewed() const { return time - std::min(age, time); }
  void renew(WallTime at) { age = time - std::min(at, time); }
  bool is_pushed_out() const { return turns % 2 == 1; }

  // Its own and what it inherited.
  std::uint16_t all_played() const { return std::min<int>(played + inherited, kGlanceFrames); }
  std::uint16_t known_played() const {
    return inherited == kPresumedFrames ? played : all_played();
  }
  bool is_glance() const { return all_played() < kGlanceFrames; }
};

// Says that a viewing's place was left: another viewing continued from it, or the cap took its row.
struct PlaceMark {
  std::uint64_t viewing = 0;
  Frame frame = 0;
  WallTime time = 0;                     // The row was renewed earlier,
  std::uint16_t played = kGlanceFrames;  // and had played no more than this in all.
  WallTime generation = 0;               // The row's.
  std::uint64_t dropped = 0;             // Its sequence, if the cap took it.
  std::uint32_t serial = 0;              // Of too many marks, the highest stay.
  std::uint16_t inherited = 0;           // The row's, for when the viewing goes on.
  bool operator==(const PlaceMark&) const = default;

  // Whoever made the mark may have lagged, so it says nothing of a row that is more than it saw.
  // The row that continued is renewed with its mark, so no two rows can hide each other.
  bool hides(const Place& row) const {
    return row.frame == frame && row.renewed() < time && row.known_played() <= played;
  }
  bool drops(const Place& row) const {
    return dropped != 0 && row.sequence <= dropped && row.renewed() < time &&
           row.all_played() <= played;
  }
};

// What all viewings together have played of one recording.
struct LectureProgress {
  std::uint32_t recording = 0;
  WallTime time = 0;  // Of the latest save. Between two recordings, the later stays.
  PlayedRuns runs;    // Joined.
  bool watched = false;
  bool operator==(const LectureProgress&) const = default;
};

// A lecture as it is now.
struct LectureCut {
  std::uint32_t recording = 0;  // A trim does not change it.
  PlayedRun frames;
  bool operator==(const LectureCut&) const = default;
};

// Names a list of places that a release up to 0.6.0 wrote. A higher one replaced it.
struct ListName {
  WallTime generation = 0;
  std::uint64_t counter = 0;
  std::uint32_t author = 0;
  auto operator<=>(const ListName&) const = default;
};

inline constexpr std::size_t kMostPlaces = 4;  // That are offered, and one glance.
inline constexpr std::size_t kMostRows = 8;    // After a save. A merge may give more.
inline constexpr std::size_t kMostMarks = 16;

// Of different viewings. The first is where the student left off.
using Places = boost::container::static_vector<Place, kMostPlaces + 1>;
using PlaceRows = boost::container::small_vector<Place, 2>;
using PlaceMarks = boost::container::small_vector<PlaceMark, 2>;

struct PositionRecord {
  PlaceRows rows;    // By rising viewing, once merged or encoded.
  PlaceMarks marks;  // Likewise.
  LectureProgress progress;
  WallTime generation = 0;  // Of the student's latest erasure. Nothing earlier is kept.
  WallTime erased = 0;      // When that was made.
  ListName origin;
  Frame migrated_frame = 0;  // Of the first place in that list, which told whether it was watched.
  Day day = 0;               // Of the last write, or 0. It orders nothing.
  Day redated = 0;           // Stands for a `day` that has turned out to be in the future.

  bool operator==(const PositionRecord&) const = default;

  // Null if the viewing has none.
  const Place* row_of(std::uint64_t viewing) const;
  const PlaceMark* mark_of(std::uint64_t viewing) const;
  // A mark for that row at its frame, which outlasts those that the record has.
  PlaceMark mark_for(const Place& row, WallTime time) const;
  // No time or generation in it is later.
  WallTime latest() const;
  // Whether it says nothing of the student, but perhaps that they were erased.
  bool empty() const;

  // What is offered is decided on reading, by these (offers.cpp).
  // Whether the row is neither hidden nor forgotten.
  bool is_visible(const Place& row) const;
  // The row where the student left off, or null.
  const Place* first() const;
  std::optional<Frame> place() const;
  // The places to offer. Behind the first, the latest leads, and restored ones come last.
  Places shown() const;
  // The record with the places that it does not offer noted as pushed out, and no others. Nothing
  // if it has that already. Notes count only beside the crowd that they name, as a lagging replica
  // may have seen other places, unless they are `trusted`: only one save has come since they held.
  std::optional<PositionRecord> with_turns(bool trusted) const;
  bool watched(const LectureCut& cut) const;
};

// A save. Each replica makes the viewing's row of it, by `accepted`.
struct PlaceUpdate {
  Place place;  // Its rank and what it inherits are left to the replica.
  Day day = 0;
  // The viewing has played since then, and wants to be first. 0 if it does not.
  WallTime played_after = 0;
  bool claim = false;         // A press has begun a sitting, which may have continued from a place.
  bool paused = false;        // `place.time` is when it stopped playing.
  std::optional<Frame> from;  // Of the place from which it says that it continued.
  std::optional<Frame> began_at;   // It continued from a place there, if there is one.
  std::optional<PlayedRuns> runs;  // Nothing if the player does not tell.
  LectureCut cut;
  bool operator==(const PlaceUpdate&) const = default;
};

// An erasure is dated so much late, to stop a device whose edge's clock is a little ahead.
inline constexpr Duration kErasureMargin = 1s;

inline PositionRecord erasure_at(WallTime generation) {
  return {.generation = generation, .erased = generation};
}

// Replicas agree whatever order writes come in, and however often. Only what the cap, an erasure or
// a new recording has removed can make the order matter, and then a merge of the two results has
// the more.
PositionRecord merged(const PositionRecord& one, const PositionRecord& other);
// What a replica that holds `held` holds after `update`. Nothing if it stays as it is.
std::optional<PositionRecord> accepted(const std::optional<PositionRecord>& held,
                                       const PlaceUpdate& update);

}  // namespace convoy
