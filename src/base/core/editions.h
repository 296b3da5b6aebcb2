#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "base/core/types.h"

// The order of a lecture's descriptions, and what nodes tell each other of it (docs/library.md).

namespace convoy {

// A description's is above that of the one that it replaced. 0 has no place in the order.
using EditionNumber = std::uint64_t;

// Tells a library, with its copies and backups, from every other. 0 if it is empty or not known.
using LibraryId = std::uint64_t;
// Of every library that releases up to 0.5.0 began, until the operator names it.
inline constexpr LibraryId kUnnamedLibrary = 1;
// These begin the reason why a node with another library, or a studio with none, is not ready.
inline constexpr const char* kForeignLibraryObstacle = "not this cluster's library";
inline constexpr const char* kNoLibraryObstacle = "no library yet";

struct Edition {
  EditionNumber number = 0;
  // Of the last change that shut somebody out. No description below it may be served.
  EditionNumber closed = 0;
  bool removed = false;
  std::uint32_t recording = 0;  // As in LectureInfo. 0 if that is not known.

  bool rules_out(std::uint32_t other) const { return recording != 0 && recording != other; }
  // Becomes the newer of the two, less what is from before `generation`. True if that changed it.
  bool merge(const Edition& other, EditionNumber generation);
  bool operator==(const Edition&) const = default;
};

// The newest editions that are known, of the lectures that were last changed or closed.
struct Editions {
  // Of each of the two kinds, so that no number of harmless changes pushes a closing out.
  static constexpr std::size_t kKept = 500;
  // Of closings, and of removals. So many fill a third of a message between nodes.
  static constexpr std::size_t kClosingsKept = 500'000;
  static constexpr std::size_t kCancelledKept = 10'000;
  static constexpr EditionNumber kSettled = 1;

  // Where the order began anew, after the library was restored. Lower numbers count as 0.
  EditionNumber generation = 0;
  std::map<LectureId, Edition> lectures;
  LibraryId library = 0;  // Whose they are.
  // How surely that is the cluster's: 0 if a node has merely read it, kSettled once a director goes
  // by it, or else the generation at which an operator put it in another's place.
  EditionNumber adopted = 0;
  // It outlasts generations and libraries, as tokens and places do. Read it through last_lecture().
  LectureId highest_lecture = 0;
  // Every closing but a removal. They outlast generations, so that no restore and no old copy opens
  // what was closed. A later one does not replace an earlier, as it may be an edit of a backup.
  std::set<std::pair<LectureId, EditionNumber>> closings;
  // Every removal since the generation began. Putting the lecture back undoes one.
  std::map<LectureId, EditionNumber> removals;
  // The marks of whole uploads that were cancelled. The highest are kept. They outlast generations
  // and libraries, so that no backup of one is published.
  std::set<std::uint64_t> cancelled;

  // Returns what was new here, and is kept. Of two libraries, the one that was adopted later stays.
  Editions merge(const Editions& other);
  // Merges only the other's generation, closings and removals, also those among its `lectures`.
  // Returns those that were new.
  Editions merge_closings(const Editions& other);
  // In rising order.
  std::vector<EditionNumber> closings_of(LectureId id) const;
  // 0 if none is known.
  EditionNumber removal_of(LectureId id) const;
  bool agrees_with(LibraryId other) const { return library == 0 || other == 0 || library == other; }
  // The next may be the cluster's unnamed library under its new name, so that one's closings stay.
  void forget_library();
  // No new lecture may have an id up to this.
  LectureId last_lecture() const;
  // Leaves only those that are kept.
  void trim();
  EditionNumber highest() const;
  bool empty() const { return *this == Editions(); }
  bool operator==(const Editions&) const = default;
};

// A node's library, as its link to the director sees it. Never blocks.
class EditionFollower {
 public:
  virtual ~EditionFollower() = default;
  virtual void learn(const Editions& editions, std::uint64_t receipt) = 0;
  // The receipt of the last that it goes by.
  virtual std::uint64_t learned() const = 0;
  // What it has read or learnt. The object changes when that does.
  virtual std::shared_ptr<const Editions> editions() const = 0;
};

}  // namespace convoy
