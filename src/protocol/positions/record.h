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

// Since 1970, in UTC.
using Day = std::uint16_t;

// The frame of a place that has been forgotten. It loses to the same save's real one, since
// each replica forgets for itself what has expired.
inline constexpr Frame kNoPosition = std::numeric_limits<Frame>::max();

// A glance has played fewer frames. Play is counted no further, and unknown play counts as this.
inline constexpr std::uint16_t kGlanceFrames = 30 * kFramesPerSecond;

// One viewing's row. Of two copies, the one with the higher sequence, or else the one that was
// written later, gives the place. The fields that are said to rise take the higher of the two.
struct Place {
  std::uint64_t viewing = 0;
  std::uint64_t sequence = 0;
  Frame frame = 0;
  WallTime time = 0;         // Of its latest play, but after those that it is known to follow.
  std::uint32_t client = 0;  // Names the browser, so that its reloads push out only its own places.
  std::uint64_t rank = 0;    // Rises. The highest is first.
  WallTime generation = 0;   // Rises. It outlives the erasures up to this one.
  std::uint16_t played = kGlanceFrames;  // Rises.
  std::uint16_t inherited = 0;           // Rises. The play of the places from which it continued.
  bool restored = false;                 // From another store's backup.
  bool migrated = false;                 // From the list that the record's `origin` names.
  bool paused = false;
  bool pushed_out = false;  // It gives way first, and is offered only if there is room.
  WallTime clock = 0;       // The edge's, when the viewing saved.
  WallTime written = 0;     // Rises with any change, also one that another viewing's save makes.
  std::uint64_t since = 0;  // Rises. Earlier sequences were of another frame, or another press.
  std::uint64_t left = 0;   // Rises. Another viewing has continued from the sequence before this.
  Day day = 0;              // Rises. Of its latest save, by a replica's clock. 0 until one has it.
  std::string later;        // Fields of later releases, which stay with their sequence.
  std::optional<Frame> from;  // As its save said, so that a retry is known for one.
  bool operator==(const Place&) const = default;

  // A save that is repeated leaves it so, whatever its sequence, and one that moves it does not.
  bool is_left() const { return since < left; }
  bool is_visible() const { return frame != kNoPosition && !is_left(); }
  std::uint16_t all_played() const { return std::min<int>(played + inherited, kGlanceFrames); }
  bool is_glance() const { return all_played() < kGlanceFrames; }
};

// What two copies of a row say together.
Place joined(const Place& one, const Place& other);

// What all viewings together have played of one recording.
struct LectureProgress {
  std::uint32_t recording = 0;
  PlayedRuns runs;                  // Joined.
  std::optional<WallTime> watched;  // The latest generation whose play has made it so.
  bool operator==(const LectureProgress&) const = default;
};

// A lecture as it is now.
struct LectureCut {
  std::uint32_t recording = 0;  // A trim does not change it.
  PlayedRun frames;
  // The same before its first known change, which is what releases up to 0.6.0 will have played.
  std::uint32_t first_recording = recording;
  PlayedRun first_frames = frames;
  bool operator==(const LectureCut&) const = default;
};

// Names a list of places that a release up to 0.6.0 wrote. A higher one replaced it.
struct ListName {
  WallTime generation = 0;
  std::uint64_t counter = 0;
  std::uint32_t author = 0;
  auto operator<=>(const ListName&) const = default;
};

// How far the student was by such a list, as those releases kept no play. The highest stays.
struct OldPlaces {
  WallTime generation = 0;
  ListName name;
  std::uint64_t saves = 0;  // Rose with each save under that name.
  Frame first = 0;
  Frame furthest = 0;
  std::uint32_t recording = 0;  // They are of this one or an earlier. 0 if that is not known.
  auto operator<=>(const OldPlaces&) const = default;
};

inline constexpr std::size_t kMostPlaces = 4;  // That are offered, and one glance.

// Of different viewings. The first is where the student left off.
using Places = boost::container::static_vector<Place, kMostPlaces + 1>;
using PlaceRows = boost::container::small_vector<Place, 2>;

struct PositionRecord {
  // By rising viewing and sequence, once merged or encoded. After writes that crossed, a viewing
  // has several copies, as one may yet be removed and the other not. So read them by `places`.
  PlaceRows rows;
  boost::container::small_vector<LectureProgress, 1> progress;  // By rising recording, likewise.
  WallTime generation = 0;    // Of the student's latest erasure. Nothing earlier is kept.
  WallTime erased = 0;        // When that was made.
  WallTime floor = 0;         // No row that was written earlier is kept.
  std::uint64_t claimed = 0;  // The highest rank that a viewing has said it is about to take.
  ListName origin;
  std::optional<OldPlaces> old_places;
  Day day = 0;      // Of the last write, or 0. It orders nothing.
  Day redated = 0;  // Stands for a `day` that has turned out to be in the future.

  bool operator==(const PositionRecord&) const = default;

  // One row for each viewing.
  PlaceRows places() const;
  std::optional<Place> row_of(std::uint64_t viewing) const;
  // Null if nothing of that recording was played.
  const LectureProgress* progress_in(std::uint32_t recording) const;
  // Joined, whatever their generations.
  PlayedRuns played(std::uint32_t recording) const;
  // No time or generation in it is later.
  WallTime latest() const;
  // Whether it says nothing of the student, but perhaps that they were erased.
  bool empty() const;
  // Whether merging it with itself would change nothing.
  bool is_in_order() const;
  // Calls `visit` with the generation of each thing that an erasure could remove.
  void for_each_generation(const auto& visit) {
    for (Place& row : rows) visit(row.generation);
    for (LectureProgress& part : progress) {
      for (PlayedRun& run : part.runs) visit(run.generation);
      if (part.watched) visit(*part.watched);
    }
    if (old_places) visit(old_places->generation);
  }
  // Makes all that it holds outlive that erasure.
  void outlive(WallTime erasure);

  // What is offered is decided on reading, by these (offers.cpp).
  // The row where the student left off.
  std::optional<Place> first() const;
  std::optional<Frame> place() const;
  // The places to offer. Behind the first, the latest leads, and restored ones come last.
  Places shown() const;
  // Notes which real places are not offered, so that none of them returns instead of another.
  // Requires one copy of each row, and a time after all of theirs.
  void note_pushed_out(WallTime written);

  // watched.cpp
  bool watched(const LectureCut& cut) const { return watched_since(cut).has_value(); }
  // As LectureProgress::watched, by what is stored or by the cut.
  std::optional<WallTime> watched_since(const LectureCut& cut) const;
};

inline bool lists(const Places& places, const Place& place) {
  return std::ranges::count(places, place.viewing, &Place::viewing) > 0;
}

// An erasure is dated so much late, to stop a device whose edge's clock is a little ahead.
inline constexpr Duration kErasureMargin = 1s;

inline PositionRecord erasure_at(WallTime generation) {
  return {.generation = generation, .erased = generation};
}

// All that a replica does with a write. Any order, grouping and repetition give one result.
PositionRecord merged(const PositionRecord& one, const PositionRecord& other);

}  // namespace convoy
