#pragma once

#include <sys/epoll.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <span>

namespace convoy::net {

// Says which of a loop's connections can be read or written. A socket stays watched from one
// message to the next, where Asio would spend a system call on each wait
// (journal/cheap-players.md). Asio waits for the whole set, in turn with its other work.
class Poller {
 public:
  // Keeps its address while its socket is watched.
  class Watcher {
   public:
    // A socket that has failed is both.
    virtual void on_ready(bool readable, bool writable) = 0;
    // It is soon to be told. As in PrefetchingHandler, and false if there is no greater depth.
    virtual bool prefetch(int depth) const = 0;

   protected:
    ~Watcher() = default;

   private:
    friend Poller;
    std::uint32_t watched_ = 0;
  };

  explicit Poller(const boost::asio::io_context::executor_type& executor);

  // Costs nothing unless it is a change. Watch for neither before closing the socket.
  void watch(Watcher& watcher, int socket, bool reads, bool writes);
  // Tells the next of the watchers that were found ready. False if all have been told.
  bool serve_one();
  bool has_unserved() const { return !unserved_.empty(); }

 private:
  void await_ready();

  boost::asio::posix::stream_descriptor epoll_;
  std::array<epoll_event, 128> found_{};
  std::span<epoll_event> unserved_;
};

}  // namespace convoy::net
