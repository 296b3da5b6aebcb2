#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>

#include "base/core/types.h"

namespace convoy::player {

// The digests of consecutive frames, exactly as they were given. Those that rise by equal steps, as
// a synthetic lecture's do, take the room of one.
class Digests {
 public:
  // Requires that frame to have been appended, and not forgotten.
  std::uint32_t at(Frame frame) const;
  // `frame` follows the last, if there is any.
  void append(Frame frame, std::uint32_t digest);
  void forget_before(Frame frame);
  void forget_from(Frame frame);

 private:
  // It lasts until the next begins.
  struct Run {
    Frame first = 0;
    std::uint32_t digest = 0;
    std::uint32_t step = 0;

    std::uint32_t at(Frame frame) const { return digest + (frame - first) * step; }
  };
  using Runs = boost::container::small_vector<Run, 1>;

  Runs::const_iterator run_of(Frame frame) const;

  Runs runs_;
};

}  // namespace convoy::player
