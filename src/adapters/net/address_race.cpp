#include "adapters/net/address_race.h"

#include <netinet/tcp.h>

#include <boost/asio/ip/tcp.hpp>

#include "adapters/net/listener.h"

namespace convoy::net {
namespace {

namespace asio = boost::asio;

// Well within the time after which a node gives a silent peer up and dials again.
constexpr Duration kHeadStart = 100ms;

}  // namespace

void AddressRace::start(const Resolver::Addresses& addresses) {
  untried_.assign(addresses.rbegin(), addresses.rend());
  try_next();
}

void AddressRace::try_next() {
  while (!untried_.empty()) {
    const asio::ip::tcp::endpoint endpoint(untried_.back(), port_);
    untried_.pop_back();
    const int socket =
        ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    // An older kernel refuses, which the node's listener has logged.
    if (const int micros = static_cast<int>(resend_wait_ / 1us); socket >= 0 && micros > 0) {
      ::setsockopt(socket, IPPROTO_TCP, kLeastTimeoutOption, &micros, sizeof micros);
    }
    const int on = 1;
    if (socket < 0 || ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on) != 0 ||
        (::connect(socket, endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS)) {
      failure_ = std::generic_category().message(errno);
      if (socket >= 0) ::close(socket);
      continue;
    }
    const auto attempt = attempts_.emplace(attempts_.end(), executor_, socket);
    attempt->async_wait(asio::posix::descriptor_base::wait_write,
                        [race = weak_from_this(), attempt](auto /*error*/) {
                          if (const auto self = race.lock()) self->on_answer(attempt);
                        });
    if (untried_.empty()) return;
    timer_.expires_after(kHeadStart);
    return timer_.async_wait([race = weak_from_this()](auto error) {
      if (const auto self = race.lock(); self && !error) self->try_next();
    });
  }
  if (attempts_.empty()) done_(-1, failure_);
}

void AddressRace::on_answer(Attempts::iterator attempt) {
  int error = 0;
  socklen_t size = sizeof error;
  ::getsockopt(attempt->native_handle(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error == 0) return done_(attempt->release(), {});
  failure_ = std::generic_category().message(error);
  attempts_.erase(attempt);
  try_next();
}

}  // namespace convoy::net
