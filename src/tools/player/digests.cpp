#include "tools/player/digests.h"

#include <algorithm>

namespace convoy::player {

// All runs but the last have two frames or more, which bounds the search for a recent frame.
Digests::Runs::const_iterator Digests::run_of(Frame frame) const {
  const auto last = runs_.end() - 1;
  if (frame >= last->first) return last;
  const auto first =
      last - std::min<std::ptrdiff_t>((last->first - frame + 1) / 2, last - runs_.begin());
  if (frame < first[1].first) return first;
  return std::ranges::upper_bound(first, last, frame, {}, &Run::first) - 1;
}

std::uint32_t Digests::at(Frame frame) const { return run_of(frame)->at(frame); }

void Digests::append(Frame frame, std::uint32_t digest) {
  if (!runs_.empty()) {
    Run& last = runs_.back();
    if (frame == last.first + 1) last.step = digest - last.digest;
    if (last.at(frame) == digest) return;
  }
  runs_.push_back({frame, digest});
}

// Only once half can go, so that each run is moved about once.
void Digests::forget_before(Frame frame) {
  if (runs_.size() > 1 && runs_[runs_.size() / 2].first <= frame)
    runs_.erase(runs_.begin(), run_of(frame));
}

void Digests::forget_from(Frame frame) {
  while (!runs_.empty() && runs_.back().first >= frame) runs_.pop_back();
}

}  // namespace convoy::player
