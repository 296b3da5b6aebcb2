#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "adapters/media/lecture.h"
#include "base/core/time.h"

namespace convoy::media {

// Reads frames on threads of its own. Any thread may call it.
class BlockSource {
 public:
  struct Place {
    std::shared_ptr<const Lecture> lecture;
    Rendition rendition = kStandardRendition;
    Frame frame = 0;
  };
  // Takes the payloads from the place to the end of its block, or none if they cannot be read.
  using Done = std::function<void(std::vector<Slice>)>;

  virtual ~BlockSource() = default;
  // Begins after `delay`, or soon if it names none, unless `wanter` is gone by then. Never calls
  // `done` before it returns.
  virtual void read(Place place, std::optional<Duration> delay, std::weak_ptr<void> wanter,
                    Done done) = 0;
};

// A reader that keeps two to three seconds ahead of its caller. The source must outlive it.
std::unique_ptr<FrameReader> read_ahead(BlockSource& source, BlockSource::Place first);

}  // namespace convoy::media
