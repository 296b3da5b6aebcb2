#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <memory>

#include "adapters/net/resolver.h"

namespace convoy::net {

// Connects to whichever of a host's addresses answers first. Each gets a short start on the next,
// so a silent one costs only that. Its owner ends all attempts by dropping it, at the latest in
// `done`.
class AddressRace final : public std::enable_shared_from_this<AddressRace> {
 public:
  // Takes a socket that does not block and sends without delay, or -1 and why.
  using Done = std::function<void(int socket, std::string failure)>;

  // `resend_wait` is as for Listener::resend_after. 0 leaves the kernel's.
  AddressRace(const boost::asio::io_context::executor_type& executor, std::uint16_t port, Done done,
              Duration resend_wait = {})
      : executor_(executor),
        port_(port),
        resend_wait_(resend_wait),
        done_(std::move(done)),
        timer_(executor) {}

  // May call `done` before it returns.
  void start(const Resolver::Addresses& addresses);

 private:
  using Attempts = std::list<boost::asio::posix::stream_descriptor>;

  void try_next();
  void on_answer(Attempts::iterator attempt);

  boost::asio::io_context::executor_type executor_;
  std::uint16_t port_;
  Duration resend_wait_;
  Done done_;
  boost::asio::steady_timer timer_;
  Resolver::Addresses untried_;  // The next one is last.
  Attempts attempts_;
  std::string failure_ = "the host is unknown";
};

}  // namespace convoy::net
