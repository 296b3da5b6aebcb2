#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace convoy::media {

// Calls `work` with each number below `count`, on threads. The default suits calls that wait for a
// round trip to a file server or a store. The first exception stops the rest, and is thrown here.
inline void in_parallel(std::size_t count, const std::function<void(std::size_t)>& work,
                        std::size_t at_once = 64) {
  std::atomic<std::size_t> next = 0;
  std::once_flag gave_up;
  std::exception_ptr failure;
  std::vector<std::jthread> workers(std::min(at_once, count));
  for (std::jthread& worker : workers) {
    worker = std::jthread([&] {
      try {
        for (std::size_t at = next++; at < count; at = next++) work(at);
      } catch (const std::exception&) {
        std::call_once(gave_up, [&] { failure = std::current_exception(); });
        next = count;
      }
    });
  }
  workers.clear();
  if (failure) std::rethrow_exception(failure);
}

}  // namespace convoy::media
