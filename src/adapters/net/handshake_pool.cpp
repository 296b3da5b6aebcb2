#include "adapters/net/handshake_pool.h"

#include <pthread.h>
#include <unistd.h>

#include <utility>

#include "adapters/net/stopwatch.h"

namespace convoy::net {
namespace {

// On a core that they share, the loop gets nine times the time of such a thread.
constexpr int kNiceness = 10;

}  // namespace

HandshakePool::HandshakePool(std::size_t threads, OnStepped on_stepped)
    : thread_count_(threads), on_stepped_(std::move(on_stepped)) {}

void HandshakePool::submit(Rank rank, TlsSession& session) {
  while (threads_.size() < thread_count_) {
    threads_.emplace_back([this](const std::stop_token& stop) { work(stop); });
  }
  {
    const std::scoped_lock lock(mutex_);
    waiting_.emplace(rank, &session);
  }
  submitted_.notify_one();
}

bool HandshakePool::withdraw(Rank rank) {
  const std::scoped_lock lock(mutex_);
  return waiting_.erase(rank) == 1;
}

std::size_t HandshakePool::waiting() const {
  const std::scoped_lock lock(mutex_);
  return waiting_.size();
}

void HandshakePool::work(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "handshakes");
  std::ignore = ::nice(kNiceness);  // On Linux it applies to this thread alone.
  while (true) {
    std::unique_lock lock(mutex_);
    submitted_.wait(lock, stop, [this] { return !waiting_.empty(); });
    if (stop.stop_requested()) return;
    step(std::move(lock));
  }
}

void HandshakePool::step(std::unique_lock<std::mutex> lock) {
  const auto first = waiting_.extract(waiting_.begin());
  lock.unlock();
  Duration taken{};
  {
    const Stopwatch watch(&taken);
    on_stepped_(first.key().id, first.mapped()->shake_hands());
  }
  spent_ += taken.count();
}

}  // namespace convoy::net
