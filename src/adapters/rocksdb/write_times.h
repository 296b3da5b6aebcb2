#pragma once

#include <atomic>

#include "base/core/promises.h"
#include "base/core/time.h"

namespace convoy::store {

// Tells a disk that is slow from one that has had a hiccup. One thread notes, and any may ask.
class WriteTimes {
 public:
  void note(Time began, Time ended) {
    const Duration took = ended - began;
    const bool slow = took > promise::kCoveredDelay;
    slow_writes_ = slow ? slow_writes_ + 1 : 0;
    slow_for_ = slow ? slow_for_ + took : 0s;
    const bool lasts = slow_writes_ >= kLeastWrites && slow_for_ >= promise::kRecovery;
    // It stands until the next write has had its time.
    slow_until_ = lasts ? ended + took + 1s : Time::min();
  }
  bool slow(Time now) const { return now < slow_until_.load(); }

 private:
  static constexpr int kLeastWrites = 3;

  int slow_writes_ = 0;  // In a row,
  Duration slow_for_{};  // and together.
  std::atomic<Time> slow_until_ = Time::min();
};

}  // namespace convoy::store
