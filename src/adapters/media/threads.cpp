#include "adapters/media/threads.h"

#include <utility>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace convoy::media {
namespace {

constexpr Duration kGathering = 50ms;
constexpr Duration kAnotherThreadAfter = 4ms;

}  // namespace

// The first timer opens files, which a busy node may be unable to do later.
Threads::Threads(std::size_t count) : pool_(count) { const boost::asio::steady_timer first(pool_); }

void Threads::stop() {
  pool_.stop();
  std::unique_lock lock(mutex_);
  stopped_ = true;
  lock.unlock();
  added_.clear();
  pool_.join();
}

void Threads::grow() {
  const std::scoped_lock lock(mutex_);
  if (!stopped_) added_.emplace_back([this] { pool_.attach(); });
}

void Threads::run(Duration delay, Work work) {
  if (delay == Duration{}) return boost::asio::post(pool_, std::move(work));
  auto timer = std::make_shared<boost::asio::steady_timer>(pool_, delay);
  timer->async_wait([timer, work = std::move(work)](boost::system::error_code) { work(); });
}

void Threads::run_soon(Work work) {
  const std::scoped_lock lock(mutex_);
  gathered_.push_back(std::move(work));
  if (!std::exchange(thread_called_, true)) run(kGathering, [this] { work_off_gathered(); });
}

void Threads::work_off_gathered() {
  std::unique_lock lock(mutex_);
  thread_called_ = gathered_.size() > 1;
  if (thread_called_) run(kAnotherThreadAfter, [this] { work_off_gathered(); });
  while (!gathered_.empty() && !stopped_) {
    Work work = std::move(gathered_.front());
    gathered_.pop_front();
    lock.unlock();
    std::exchange(work, nullptr)();
    lock.lock();
  }
}

}  // namespace convoy::media
