#pragma once

#include <boost/container/small_vector.hpp>
#include <compare>

#include "base/core/types.h"

namespace convoy {

// Microseconds since 1970, or 0 if unknown.
using WallTime = std::uint64_t;

// The frames from `first` up to, and not including, `end`.
struct PlayedRun {
  Frame first = 0;
  Frame end = 0;
  WallTime generation = 0;  // That of the row which played them, so an erasure takes both or none.
  auto operator<=>(const PlayedRun&) const = default;
};

using PlayedRuns = boost::container::small_vector<PlayedRun, 4>;

// The same frames in rising runs, each frame with its highest generation. Two runs touch only if
// their generations differ.
PlayedRuns joined(PlayedRuns runs);
// How many frames of `part` are in these joined runs.
Frame frames_within(const PlayedRuns& runs, PlayedRun part);
// These joined runs with their smallest gaps closed, so that no more than `most` are left.
PlayedRuns with_fewer_gaps(const PlayedRuns& runs, std::size_t most);

}  // namespace convoy
