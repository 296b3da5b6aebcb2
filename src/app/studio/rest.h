#pragma once

#include <condition_variable>

#include "base/core/time.h"

namespace convoy::studio {

// A studio's threads look this often for work that others have left in the storage.
inline constexpr Duration kLookEvery = 2s;

// Sleeps. False, and at once, if the thread is to stop.
inline bool rest(const std::stop_token& stop, Duration time) {
  std::mutex unshared;
  std::unique_lock lock(unshared);
  std::condition_variable_any().wait_for(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace convoy::studio
