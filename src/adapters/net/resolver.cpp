#include "adapters/net/resolver.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <mutex>
#include <thread>

#include "base/core/clock.h"

namespace convoy::net {
namespace {

namespace asio = boost::asio;

constexpr Duration kWaitForFreshAnswer = 50ms;
constexpr Duration kPauseAfterFailure = 500ms;

}  // namespace

// A look-up cannot be interrupted, and so may outlive the loop.
struct Resolver::Mailbox {
  std::mutex mutex;
  bool open = true;
};

Resolver::Addresses Resolver::ask_system(const std::string& host) {
  addrinfo* found = nullptr;
  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  if (::getaddrinfo(host.c_str(), nullptr, &wanted, &found) != 0) return {};
  Addresses addresses;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), each->ai_addr, each->ai_addrlen);
    addresses.push_back(endpoint.address());
  }
  ::freeaddrinfo(found);
  return addresses;
}

Resolver::Resolver(asio::io_context& io, LookUp look_up, Duration fresh_for)
    : io_(io),
      look_up_(std::move(look_up)),
      fresh_for_(fresh_for),
      mailbox_(std::make_shared<Mailbox>()) {}

Resolver::~Resolver() {
  const std::scoped_lock lock(mailbox_->mutex);
  mailbox_->open = false;
}

void Resolver::resolve(const std::string& host, Done done) {
  boost::system::error_code not_numeric;
  const auto numeric = asio::ip::make_address(host, not_numeric);
  if (!not_numeric) return done({numeric});

  Entry& entry = hosts_.try_emplace(host, io_).first->second;
  const bool out_of_patience = entry.looking && entry.waiting.empty();
  if (out_of_patience || monotonic_now() < entry.expiry) return done(entry.addresses);
  entry.waiting.push_back(std::move(done));
  if (!entry.looking) look_up(host, entry);
}

void Resolver::look_up(const std::string& host, Entry& entry) {
  entry.looking = true;
  if (!entry.addresses.empty()) {
    entry.patience.expires_after(kWaitForFreshAnswer);
    entry.patience.async_wait([&entry](auto error) {
      if (!error) tell_waiting(entry);
    });
  }
  try {
    std::thread([this, &entry, host, ask = look_up_, mailbox = mailbox_] {
      const Addresses found = ask(host);
      const std::scoped_lock lock(mailbox->mutex);
      if (mailbox->open) asio::post(io_, [this, &entry, found] { on_answer(entry, found); });
    }).detach();
  } catch (const std::system_error&) {
    on_answer(entry, {});
  }
}

void Resolver::on_answer(Entry& entry, Addresses found) const {
  entry.looking = false;
  entry.patience.cancel();
  entry.expiry = monotonic_now() + (found.empty() ? kPauseAfterFailure : fresh_for_);
  if (!found.empty()) entry.addresses = std::move(found);
  tell_waiting(entry);
}

void Resolver::tell_waiting(Entry& entry) {
  for (const Done& waiter : std::exchange(entry.waiting, {})) waiter(entry.addresses);
}

}  // namespace convoy::net
