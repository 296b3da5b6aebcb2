#pragma once

#include <algorithm>
#include <utility>

#include "base/core/random.h"
#include "tools/player/timing.h"

namespace convoy::player {

// Allows `burst` events at once, and then one per `interval`.
class RateLimit {
 public:
  RateLimit(int burst, Duration interval) : interval_(interval), credit_((burst - 1) * interval) {}

  Time next_allowed() const { return next_allowed_; }
  void count(Time now) { next_allowed_ = std::max(next_allowed_, now - credit_) + interval_; }

 private:
  Duration interval_;
  Duration credit_;
  Time next_allowed_ = Time::min();
};

// Delays that grow and spread out while failures keep coming. A quiet spell resets them.
class Backoff {
 public:
  // When to try again. `at_least` is the edge's wish, and gets jitter of its own. Asking adds
  // no load in an `outage`, so its end is looked for more often.
  Time after_failure(Time now, Duration at_least, Random& random, bool outage = false) {
    if (now > calm_at_) reset();
    // An outage's failures say nothing of the cluster that has come back.
    if (std::exchange(in_outage_, outage) && !outage)
      failures_ = std::min(failures_, kFreeFailures);
    const Duration growing =
        failures_ < kFreeFailures ? 0us : timing::kFirstRetry * (1 << doublings());
    const Duration spread = std::clamp(at_least / 2, growing, timing::kGiveUp);
    ++failures_;
    Time retry = now + at_least + random_between(random, spread / 4, spread);
    if (outage) {
      const Duration most =
          random_between(random, timing::kOutageRetry * 3 / 4, timing::kOutageRetry);
      retry = std::min(retry, now + std::max(at_least, most));
    }
    calm_at_ = retry + timing::kQuietSpell;
    return retry;
  }
  // However many tries it took to get in, they now count as one.
  void on_admitted() {
    failures_ = failures_when_admitted_ = std::min(failures_, failures_when_admitted_ + 1);
  }
  void reset() { failures_ = failures_when_admitted_ = 0; }

 private:
  // Companions must reach a successor together, also when the first successor dies.
  static constexpr int kFreeFailures = 2;
  static constexpr int kMostDoublings = 4;
  static_assert(timing::kFirstRetry * (1 << kMostDoublings) == timing::kGiveUp);

  int doublings() const { return std::min(failures_ - kFreeFailures, kMostDoublings); }

  int failures_ = 0;
  int failures_when_admitted_ = 0;
  bool in_outage_ = false;
  Time calm_at_ = Time::min();
};

}  // namespace convoy::player
