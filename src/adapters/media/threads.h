#pragma once

#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/core/time.h"

namespace convoy::media {

// A file hangs if it has kept its readers waiting for this long.
inline constexpr Duration kHungAfter = 2s;

// Threads that drop their queue when they are destroyed.
class Threads {
 public:
  using Work = std::function<void()>;

  explicit Threads(std::size_t count);
  ~Threads() { stop(); }

  void stop();
  // Adds a thread, or throws if the system has no more.
  void grow();

  void run(Duration delay, Work work);
  // Waking a thread costs as much as reading a block from the page cache. So this gathers work for
  // one thread, and wakes more only while some is left waiting.
  void run_soon(Work work);

 private:
  void work_off_gathered();

  boost::asio::thread_pool pool_;
  std::mutex mutex_;
  bool stopped_ = false;
  std::vector<std::jthread> added_;
  std::deque<Work> gathered_;
  bool thread_called_ = false;
};

}  // namespace convoy::media
