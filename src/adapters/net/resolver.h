#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <memory>

#include "base/core/time.h"

namespace convoy::net {

// Looks hosts up without blocking, each on a thread of its own, so a slow name delays no other.
// Thousands of dials to one host share one look-up, and its answer is kept for a few seconds. While
// the name service is slow or fails, the last answer holds.
class Resolver {
 public:
  using Addresses = std::vector<boost::asio::ip::address>;
  using Done = std::function<void(const Addresses&)>;
  // Blocks. Gives no address if it fails.
  using LookUp = std::function<Addresses(const std::string& host)>;

  static Addresses ask_system(const std::string& host);

  explicit Resolver(boost::asio::io_context& io, LookUp look_up = ask_system,
                    Duration fresh_for = 5s);
  // Does not wait for look-ups.
  ~Resolver();

  // May call `done` before it returns. An unknown host has no addresses.
  void resolve(const std::string& host, Done done);

 private:
  struct Entry {
    explicit Entry(boost::asio::io_context& io) : patience(io) {}

    Addresses addresses;
    Time expiry{};
    bool looking = false;
    std::vector<Done> waiting;
    boost::asio::steady_timer patience;
  };
  struct Mailbox;

  void look_up(const std::string& host, Entry& entry);
  void on_answer(Entry& entry, Addresses found) const;
  static void tell_waiting(Entry& entry);

  boost::asio::io_context& io_;
  LookUp look_up_;
  Duration fresh_for_;
  std::shared_ptr<Mailbox> mailbox_;
  std::map<std::string, Entry> hosts_;
};

}  // namespace convoy::net
