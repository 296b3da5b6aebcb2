#pragma once

#include <sys/epoll.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <span>

namespace convoy::net {

// Says which of a loop's connections can be read or written. A socket stays watched from one
// message to the next, where Asio would spend a system call on each wait
// (journal/cheap-players.md). Asio waits for the whole set, in turn with its other work, unless
// the loop is so busy that it never waits.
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
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;
  ~Poller();

  // Costs nothing unless it is a change. Watch for neither before closing the socket.
  void watch(Watcher& watcher, int socket, bool reads, bool writes);
  // Tells the next of the watchers that were found ready. False if all have been told.
  bool serve_one();
  bool has_unserved() const { return !unserved_.empty(); }

  // While Asio can be woken by the set, the kernel tells it of every packet, also when it is not
  // waiting. So after many busy turns the set leaves Asio, and after as many idle ones it returns,
  // which takes a walk over all its sockets (journal/less-work-for-a-message.md).
  static constexpr int kTurnsToChange = 256;
  void note_turn(bool busy);
  bool wakes_asio() const { return waker_.is_open(); }
  // Finds the ready watchers in Asio's place. False if there are none, or if that is up to Asio.
  bool look();

 private:
  bool find_ready();
  void await_ready();

  int epoll_;
  boost::asio::posix::stream_descriptor waker_;  // Borrows `epoll_`.
  bool awaiting_ = false;
  int busy_turns_ = 0;  // Less the idle ones.
  std::array<epoll_event, 128> found_{};
  std::span<epoll_event> unserved_;
};

}  // namespace convoy::net
