#include "roles/room/capacity.h"

#include <algorithm>
#include <cmath>

namespace convoy {
namespace {

// Over this long a stall or a herd weighs a few percent, and an evening's changes are followed.
constexpr Duration kMemory = 3min;
// A bottleneck shows only by filling, so a ceiling is tested again, but seldom.
constexpr Duration kCeilingDoubles = 5 * kMemory;
// An idle node uses about this share. Light work is also dearer than heavy, as each piece wakes a
// thread, so what is measured counts in full only from the second share on.
constexpr double kIdleShare = 0.02;
constexpr double kTellingShare = 0.2;

}  // namespace

void SlowSum::add(double value, Duration elapsed) {
  sum_ = sum_ * std::exp(-to_seconds(elapsed) / to_seconds(kMemory)) + value * to_seconds(elapsed);
}

double Capacity::load(double work, Demand demand) const {
  const double room = demand == Demand::kOwed ? (1 + usable_) / 2 : usable_;
  return std::max(price_ * work / room, overload(work));
}

void Capacity::lower(double offered, double carried) {
  // Until a known overload has gone, it is what keeps the rest from getting through.
  if (usable_ * offered <= ceiling_) ceiling_ = std::min(ceiling_, usable_ * carried);
}

void Capacity::calibrate(Duration elapsed, double work, double share, double list_price) {
  ceiling_ *= std::exp2(to_seconds(elapsed) / to_seconds(kCeilingDoubles));
  // A young node's load may be all that it has seen, so the heavier a reading the more it weighs.
  work_.add(work * work, elapsed);
  share_.add(std::max(share - kIdleShare, 0.0) * work, elapsed);
  weight_.add(work, elapsed);
  if (weight_.value() <= 0) {
    price_ = list_price;
    return;
  }
  const double trust = std::min(share_.value() / weight_.value() / kTellingShare, 1.0);
  price_ = std::lerp(list_price, share_.value() / work_.value(), trust);
}

}  // namespace convoy
