#pragma once

#include <deque>
#include <functional>
#include <mutex>

namespace convoy::net {

// Work that strangers cause, on its way from any thread to a loop, which does it when it has time.
class Errands {
 public:
  // True if none was waiting, so that the loop may be asleep.
  bool add(std::function<void()> errand) {
    const std::scoped_lock lock(mutex_);
    waiting_.push_back(std::move(errand));
    return waiting_.size() == 1;
  }

  bool empty() const {
    const std::scoped_lock lock(mutex_);
    return waiting_.empty();
  }

  // False if there is none.
  bool run_one() {
    std::unique_lock lock(mutex_);
    if (waiting_.empty()) return false;
    const std::function<void()> errand = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    errand();
    return true;
  }

 private:
  mutable std::mutex mutex_;
  std::deque<std::function<void()>> waiting_;
};

}  // namespace convoy::net
