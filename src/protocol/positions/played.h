#pragma once

#include <boost/container/small_vector.hpp>
#include <compare>

#include "base/core/types.h"

namespace convoy {

// The frames from `first` up to, and not including, `end`.
struct PlayedRun {
  Frame first = 0;
  Frame end = 0;
  auto operator<=>(const PlayedRun&) const = default;
};

using PlayedRuns = boost::container::small_vector<PlayedRun, 4>;
inline constexpr std::size_t kMostPlayedRuns = 128;

// The same frames in rising runs that do not touch. Of too many, the longest stay.
PlayedRuns joined(PlayedRuns runs);
// How many frames of `part` are in these joined runs.
Frame frames_within(const PlayedRuns& runs, PlayedRun part);

}  // namespace convoy
