#include "app/site/spare_lane.h"

#include <algorithm>

#include "base/core/clock.h"

namespace convoy {
namespace {

constexpr Duration kTurn = 5ms;
constexpr double kLeastTurnBytes = 4 << 10;
// A socket's thread encrypts and writes this in about 0.1 ms.
constexpr double kMostTurnBytes = 128 << 10;

}  // namespace

void SpareLane::set_rate(double bytes_per_second) {
  const std::scoped_lock lock(mutex_);
  rate_ = bytes_per_second;
  changed_.notify_one();
}

void SpareLane::queue(Turn turn) {
  const std::scoped_lock lock(mutex_);
  turns_.push_back(std::move(turn));
  changed_.notify_one();
}

// It keeps the usual priority, as the threads that send frames take its lock.
void SpareLane::work(const std::stop_token& stop) {
  Time free_at{};
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait(lock, stop, [this] { return !turns_.empty() && rate_ >= kLeastRate; }))
      return;
    const Turn turn = std::move(turns_.front());
    turns_.pop_front();
    const double rate = rate_;
    lock.unlock();
    const std::size_t sent = turn(static_cast<std::size_t>(
        std::clamp(rate * to_seconds(kTurn), kLeastTurnBytes, kMostTurnBytes)));
    const std::chrono::duration<double> taken(static_cast<double>(sent) / rate);
    free_at = std::max(free_at, monotonic_now() - kTurn) + std::chrono::ceil<Duration>(taken);
    std::this_thread::sleep_for(free_at - monotonic_now());
  }
}

}  // namespace convoy
