#include "protocol/positions/played.h"

#include <algorithm>

namespace convoy {

PlayedRuns joined(PlayedRuns runs) {
  std::sort(runs.begin(), runs.end());
  PlayedRuns whole;
  for (const PlayedRun& run : runs) {
    if (run.first >= run.end) continue;
    if (whole.empty() || whole.back().end < run.first) whole.push_back(run);
    whole.back().end = std::max(whole.back().end, run.end);
  }
  while (whole.size() > kMostPlayedRuns)
    whole.erase(std::ranges::min_element(whole, {}, [](auto run) { return run.end - run.first; }));
  return whole;
}

Frame frames_within(const PlayedRuns& runs, PlayedRun part) {
  Frame frames = 0;
  for (const PlayedRun& run : runs) {
    const Frame end = std::min(run.end, part.end);
    frames += end - std::min(end, std::max(run.first, part.first));
  }
  return frames;
}

}  // namespace convoy
