#include "adapters/net/poller.h"

#include <unistd.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/core/invariant.h"
#include "base/core/prefetch.h"

namespace convoy::net {
namespace {

constexpr std::size_t kFetchedTogether = 16;

void prefetch_all(std::span<const epoll_event> events) {
  for (const epoll_event& event : events) fetch_early(event.data.ptr, sizeof(Poller::Watcher));
  bool deeper = true;
  for (int depth = 0; std::exchange(deeper, false); ++depth) {
    for (const epoll_event& event : events) {
      const auto* watcher = static_cast<const Poller::Watcher*>(event.data.ptr);
      if (watcher != nullptr && watcher->prefetch(depth)) deeper = true;
    }
  }
}

}  // namespace

Poller::Poller(const boost::asio::io_context::executor_type& executor)
    : epoll_(::epoll_create1(EPOLL_CLOEXEC)), waker_(executor, epoll_) {
  await_ready();
}

Poller::~Poller() {
  if (!wakes_asio()) ::close(epoll_);
}

void Poller::note_turn(bool busy) {
  busy_turns_ = std::clamp(busy_turns_ + (busy ? 1 : -1), 0, kTurnsToChange);
  if (busy_turns_ == kTurnsToChange && wakes_asio()) waker_.release();
  if (busy_turns_ > 0 || wakes_asio()) return;
  // If the kernel has no memory for it, the loop goes on looking in each turn.
  boost::system::error_code ignored;
  std::ignore = waker_.assign(epoll_, ignored);
  await_ready();
}

bool Poller::look() { return !wakes_asio() && find_ready(); }

bool Poller::find_ready() {
  if (unserved_.empty()) {
    const int count = ::epoll_wait(epoll_, found_.data(), found_.size(), 0);
    unserved_ = std::span(found_).first(std::max(count, 0));
  }
  return !unserved_.empty();
}

void Poller::watch(Watcher& watcher, int socket, bool reads, bool writes) {
  const std::uint32_t wanted = (reads ? EPOLLIN : 0U) | (writes ? EPOLLOUT : 0U);
  const std::uint32_t before = std::exchange(watcher.watched_, wanted);
  if (wanted == before) return;
  // A socket in the set reports its failure, whatever it is watched for.
  const int change = wanted == 0 ? EPOLL_CTL_DEL : before == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  epoll_event event{wanted, {.ptr = &watcher}};
  invariant(::epoll_ctl(epoll_, change, socket, &event) == 0,
            "the kernel has memory to watch a socket");
  if (wanted != 0) return;
  for (epoll_event& found : unserved_) {
    if (found.data.ptr == &watcher) found.data.ptr = nullptr;
  }
}

bool Poller::serve_one() {
  if (unserved_.empty()) return false;
  if ((unserved_.data() - found_.data()) % kFetchedTogether == 0) {
    prefetch_all(unserved_.first(std::min(unserved_.size(), kFetchedTogether)));
  }
  const epoll_event event = unserved_.front();
  unserved_ = unserved_.subspan(1);
  if (auto* watcher = static_cast<Watcher*>(event.data.ptr)) {
    const bool failed = (event.events & (EPOLLERR | EPOLLHUP)) != 0;
    watcher->on_ready(failed || (event.events & EPOLLIN) != 0,
                      failed || (event.events & EPOLLOUT) != 0);
  }
  if (unserved_.empty()) await_ready();
  return true;
}

void Poller::await_ready() {
  if (!wakes_asio() || std::exchange(awaiting_, true)) return;
  waker_.async_wait(boost::asio::posix::descriptor_base::wait_read, [this](auto /*error*/) {
    awaiting_ = false;
    if (!find_ready()) await_ready();
  });
}

}  // namespace convoy::net
