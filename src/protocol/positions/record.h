#pragma once

#include <boost/container/static_vector.hpp>
#include <compare>
#include <limits>
#include <optional>
#include <vector>

#include "base/core/types.h"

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

// One viewing's latest save.
struct Place {
  std::uint64_t viewing = 0;
  std::uint64_t sequence = 0;
  Frame frame = 0;
  WallTime time = 0;
  std::uint32_t client = 0;  // Names the browser, so that its reloads push out only its own places.
  auto operator<=>(const Place&) const = default;
};

// A place that was restored from another store's backup has a client whose upper half is all ones.
// The lower half is a hash of its browser, or all ones too if that is unknown.
inline constexpr std::uint32_t kRestoredClient = std::numeric_limits<std::uint32_t>::max();
std::uint32_t restored_client(std::uint32_t client);
// What to store for a browser's number, which must not pass for a restored one.
std::uint32_t live_client(std::uint32_t client);
bool is_live(const Place& place);

inline constexpr std::size_t kMostPlaces = 4;
// Of different viewings. The first is where the student left off.
using Places = boost::container::static_vector<Place, kMostPlaces>;

// Names one list of places. Only its author writes that list, and only once.
struct Revision {
  // When the record's unbroken history began. It moves after an erasure, or if data may have been
  // lost, so that nothing from before can win.
  WallTime generation = 0;
  std::uint64_t counter = 0;
  std::uint32_t author = 0;
  auto operator<=>(const Revision&) const = default;
};

struct PositionRecord {
  Places places;
  Revision revision;
  Revision reserved = revision;  // Higher while somebody is making the next list.
  WallTime erased = 0;           // The generation of the student's latest erasure.
  Day day = 0;                   // Of the last write, or 0. It orders nothing.

  bool operator==(const PositionRecord&) const = default;

  // The places that are not forgotten. Behind the first, the latest save leads, and restored ones
  // come last.
  Places shown() const;
  // Where the student left off.
  std::optional<Frame> place() const;
  // No list that leaves out what this record shows can be on its way.
  bool settled() const { return reserved == revision; }
};

// The usual save. It advances its viewing's place in whatever list a replica holds, and adds none.
struct PlaceUpdate {
  Place place;
  Day day = 0;
  bool operator==(const PlaceUpdate&) const = default;
};

// An erasure is dated so much late, to stop a device whose edge's clock is a little ahead.
inline constexpr Duration kErasureMargin = 1s;

inline PositionRecord reservation(const Revision& revision) { return {.reserved = revision}; }
// Outranks every list of an earlier generation.
inline PositionRecord erasure_at(WallTime generation) {
  return {.revision = {.generation = generation}, .erased = generation};
}

// Commutative, associative and idempotent, so replicas agree whatever order writes come in.
PositionRecord merged(const PositionRecord& one, const PositionRecord& other);
// What a replica that holds `held` merges for `update`.
std::optional<PositionRecord> accepted(const std::optional<PositionRecord>& held,
                                       const PlaceUpdate& update);
// The time to give a save of `viewing` that is made at `clock`. It is after every other save in the
// list, so that no clock decides which place is the oldest.
WallTime time_of_save(const Places& places, std::uint64_t viewing, WallTime clock);
// Orders them as `shown` does. While there are too many, the client with the most loses its last,
// but never the first place, or that of the viewing `spared`.
Places with_room(std::vector<Place> places, std::uint64_t spared = 0);

}  // namespace convoy
