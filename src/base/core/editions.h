#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "base/core/types.h"

// The order of a lecture's descriptions, and what nodes tell each other of it (docs/library.md).

namespace convoy {

// A description's is above that of the one that it replaced. 0 has no place in the order.
using EditionNumber = std::uint64_t;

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

  // Where the order began anew, after the library was restored. Lower numbers count as 0.
  EditionNumber generation = 0;
  std::map<LectureId, Edition> lectures;

  // Returns what was new here, and is kept.
  Editions merge(const Editions& other);
  // Leaves only those that are kept.
  void trim();
  EditionNumber highest() const;
  bool empty() const { return generation == 0 && lectures.empty(); }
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
