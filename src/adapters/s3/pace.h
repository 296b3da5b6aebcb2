#pragma once

#include <chrono>
#include <cstdint>

namespace convoy::s3 {

// Tells a transfer that is slow from one that has stalled.
class Pace {
 public:
  using Clock = std::chrono::steady_clock;

  // Each `period` must bring so many bytes.
  Pace(std::chrono::milliseconds period, std::int64_t bytes, Clock::time_point now)
      : period_(period), least_(bytes), since_(now) {}

  // `bytes` are all that have gone either way.
  bool stalled(std::int64_t bytes, Clock::time_point now) {
    if (bytes - counted_ >= least_ || bytes < counted_) {
      counted_ = bytes;
      since_ = now;
    }
    return now - since_ >= period_;
  }

 private:
  std::chrono::milliseconds period_;
  std::int64_t least_;
  std::int64_t counted_ = 0;
  Clock::time_point since_;
};

}  // namespace convoy::s3
