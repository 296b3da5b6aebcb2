#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "adapters/media/lecture.h"
#include "base/core/time.h"

namespace convoy::media {

class PageCacheCursor;

// Reads frames on threads of its own. Any thread may call it.
class BlockSource {
 public:
  struct Place {
    std::shared_ptr<const Lecture> lecture;
    Rendition rendition = kStandardRendition;
    Frame frame = 0;
  };
  struct Block {
    // From the place to the end of its block, or none if they cannot be read.
    std::vector<Slice> payloads;
    // Of those that follow, if the page cache has them.
    std::shared_ptr<PageCacheCursor> rest;
  };
  using Done = std::function<void(Block)>;

  virtual ~BlockSource() = default;
  // Begins after `delay`, or soon if it names none, unless `wanter` is gone by then. Never calls
  // `done` before it returns.
  virtual void read(Place place, std::optional<Duration> delay, std::weak_ptr<void> wanter,
                    Done done) = 0;
};

// A reader that takes frames from the page cache while that has them, and otherwise keeps two to
// three seconds ahead of its caller. It reads no further block once its recording is not `current`,
// which any thread may ask. The source must outlive it.
std::unique_ptr<FrameReader> read_ahead(BlockSource& source, BlockSource::Place first,
                                        std::function<bool()> current);

}  // namespace convoy::media
