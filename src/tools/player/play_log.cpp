#include "tools/player/play_log.h"

#include <algorithm>
#include <utility>

namespace convoy::player {

void PlayLog::report(wire::Save& save) {
  join();
  sent_ = runs_.size();
  save.played = total_;
  for (const Run& run : runs_) save.runs.insert(save.runs.end(), {run.first, run.end});
}

void PlayLog::on_stored() {
  runs_.erase(runs_.begin(), runs_.begin() + static_cast<std::ptrdiff_t>(std::exchange(sent_, 0)));
}

void PlayLog::add_run(Frame first, Frame end) {
  // With no edge in reach, nothing is reported for any length of time.
  if (runs_.size() >= 2 * wire::Save::kMostRuns) join();
  runs_.push_back({first, end});
}

void PlayLog::join() {
  std::ranges::sort(runs_, {}, &Run::first);
  std::size_t kept = 0;
  for (const Run run : runs_) {
    if (kept > 0 && run.first <= runs_[kept - 1].end) {
      runs_[kept - 1].end = std::max(runs_[kept - 1].end, run.end);
    } else {
      runs_[kept++] = run;
    }
  }
  runs_.resize(kept);
  const auto length = [](const Run& run) { return run.end - run.first; };
  while (runs_.size() > wire::Save::kMostRuns)
    runs_.erase(std::ranges::min_element(runs_, {}, length));
  sent_ = 0;
}

}  // namespace convoy::player
