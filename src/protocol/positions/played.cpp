#include "protocol/positions/played.h"

#include <algorithm>
#include <queue>

namespace convoy {

PlayedRuns joined(PlayedRuns runs) {
  std::sort(runs.begin(), runs.end());
  const auto is_older = [](const PlayedRun& one, const PlayedRun& other) {
    return one.generation < other.generation;
  };
  std::priority_queue<PlayedRun, PlayedRuns, decltype(is_older)> begun;
  PlayedRuns whole;
  Frame frame = 0;
  for (auto next = runs.begin(); next != runs.end() || !begun.empty();) {
    if (begun.empty()) frame = next->first;
    for (; next != runs.end() && next->first <= frame; ++next) begun.push(*next);
    const PlayedRun latest = begun.top();
    if (latest.end <= frame) {
      begun.pop();
      continue;
    }
    if (whole.empty() || whole.back().end != frame || whole.back().generation != latest.generation)
      whole.push_back({frame, frame, latest.generation});
    whole.back().end = frame = next == runs.end() ? latest.end : std::min(latest.end, next->first);
  }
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

PlayedRuns with_fewer_gaps(const PlayedRuns& runs, std::size_t most) {
  if (runs.size() <= most) return runs;
  std::vector<std::pair<Frame, std::size_t>> gaps;  // Each one's length, and the run after it.
  for (std::size_t index = 1; index < runs.size(); ++index)
    gaps.emplace_back(runs[index].first - runs[index - 1].end, index);
  std::ranges::sort(gaps);
  std::vector<bool> closes(runs.size());
  for (std::size_t gap = 0; gap < runs.size() - most; ++gap) closes[gaps[gap].second] = true;
  PlayedRuns fewer;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (!closes[index]) fewer.push_back(runs[index]);
    fewer.back().end = runs[index].end;
    fewer.back().generation = std::max(fewer.back().generation, runs[index].generation);
  }
  return joined(std::move(fewer));
}

}  // namespace convoy
