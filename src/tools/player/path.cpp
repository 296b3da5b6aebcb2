#include "tools/player/path.h"

#include <cmath>
#include <utility>

#include "tools/player/timing.h"

namespace convoy::player {
namespace {
// A link that has delayed frames by D will do worse now and then.
constexpr int kCushionPerDelay = 4;
}  // namespace

Duration Path::cushion() const {
  return std::clamp<Duration>(kCushionPerDelay * (worst_ - promise::kLateFrame), 0s,
                              timing::kMostCushion);
}

Duration Path::silence_limit(Duration gap) const {
  return std::clamp(worst_ + std::max(gap, timing::kEdgeBeat), timing::kSilence,
                    timing::kLongestSilence);
}

void Path::note_delay(Time now, Duration delay) {
  if (least_of_run_ == Duration::max()) second_began_ = now;
  least_of_run_ = std::min(least_of_run_, delay);
  delay_ = delay - least_of_run_;
  worst_ = std::max(worst_, std::min(delay_, timing::kLongestSilence));
  most_in_second_ = std::max(most_in_second_, delay_);
  if (now < second_began_ + 1s) return;
  second_began_ = now;
  worst_ = from_seconds(to_seconds(worst_) * std::exp2(-1 / to_seconds(timing::kDelayHalfLife)));
  usual_ += (std::min(std::exchange(most_in_second_, {}), timing::kSilence) - usual_) / 8;
}

}  // namespace convoy::player
