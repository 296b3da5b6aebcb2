#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "adapters/net/tls_session.h"
#include "base/core/network.h"

namespace convoy::net {

// Threads that do the arithmetic of one loop's TLS handshakes, so that a burst of them uses spare
// cores and leaves the loop to the viewers who are playing. They start with the first handshake.
//
// A step never waits for the peer: the loop does. From `submit` until `on_stepped` or a successful
// `withdraw`, the caller must keep the session and its socket alive and touch neither.
class HandshakePool {
 public:
  // Called on the thread that took the step, and never after the destructor has returned.
  using OnStepped = std::function<void(LinkId, Transfer)>;

  HandshakePool(std::size_t threads, OnStepped on_stepped);

  // A handshake that the peer has paid for ends before another begins. Among equals the newest goes
  // first, so a viewer who presses play behind a burst does not wait for its end.
  struct Rank {
    bool begun = false;
    bool dialled = false;
    LinkId id = 0;
    auto operator<=>(const Rank&) const = default;
  };

  void submit(Rank rank, TlsSession& session);
  // False if the step has begun, so that `on_stepped` is still to come.
  bool withdraw(Rank rank);

  // Steps that have not begun. Any thread may ask.
  std::size_t waiting() const;

  // A pool of no threads leaves the steps to its caller, who takes them when there is time.
  bool needs_caller() const { return thread_count_ == 0 && !waiting_.empty(); }
  void step_on_caller() { step(std::unique_lock(mutex_)); }
  // Processor time, over all steps so far.
  Duration spent() const { return Duration(spent_); }

 private:
  void work(const std::stop_token& stop);
  void step(std::unique_lock<std::mutex> lock);

  std::size_t thread_count_;
  OnStepped on_stepped_;
  std::atomic<Duration::rep> spent_ = 0;
  mutable std::mutex mutex_;
  std::condition_variable_any submitted_;
  std::map<Rank, TlsSession*, std::greater<>> waiting_;
  std::vector<std::jthread> threads_;
};

}  // namespace convoy::net
