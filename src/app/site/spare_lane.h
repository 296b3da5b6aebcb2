#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "base/core/time.h"

namespace convoy {

// Shares a rate among senders, who take turns. A turn is so short that no frame queues behind it
// for long. Any thread may call it.
class SpareLane {
 public:
  // Called on the lane's thread. It sends at most so many bytes, and returns how many.
  using Turn = std::function<std::size_t(std::size_t most)>;

  // Below this, in bytes a second, the lane is closed.
  static constexpr double kLeastRate = 32'000;

  SpareLane() : thread_(std::bind_front(&SpareLane::work, this)) {}

  // It begins closed.
  void set_rate(double bytes_per_second);
  void queue(Turn turn);
  void stop() { thread_ = {}; }

 private:
  void work(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  double rate_ = 0;
  std::deque<Turn> turns_;
  std::jthread thread_;
};

}  // namespace convoy
