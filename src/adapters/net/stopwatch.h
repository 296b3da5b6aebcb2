#pragma once

#include <ctime>

#include "base/core/time.h"

namespace convoy::net {

// Adds the thread's processor time during its life to a sum, if it is given one.
class Stopwatch {
 public:
  explicit Stopwatch(Duration* sum) : sum_(sum), start_(sum != nullptr ? thread_time() : 0s) {}
  ~Stopwatch() {
    if (sum_ != nullptr) *sum_ += thread_time() - start_;
  }
  Stopwatch(const Stopwatch&) = delete;
  Stopwatch& operator=(const Stopwatch&) = delete;

 private:
  static Duration thread_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec / 1000 * 1us;
  }

  Duration* sum_;
  Duration start_;
};

}  // namespace convoy::net
