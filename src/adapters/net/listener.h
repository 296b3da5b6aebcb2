#pragma once

#include <functional>

#include "adapters/net/tcp_connection.h"
#include "adapters/net/throttled_log.h"

namespace convoy::net {

// TCP_RTO_MIN_US, which Debian 12's headers lack.
inline constexpr int kLeastTimeoutOption = 45;

// Accepts a few connections in each turn of the loop. In a burst the rest wait in the
// kernel's queue, so handshakes cannot keep frames from the viewers who are already playing.
// They wait there too rather than take the process's last files, which it needs for its own work.
class Listener final : public Actor {
 public:
  // Takes a socket that does not block, and sends without delay.
  using OnAccept = std::function<void(int socket)>;

  // Throws std::runtime_error.
  Listener(boost::asio::io_context& io, const Address& address, OnAccept on_accept);

  const Address& address() const { return address_; }
  // For accepted sockets. Beyond it, data that cannot be sent yet stays in the program's queue.
  void limit_unsent_bytes(int bytes);
  // For accepted sockets, in place of the machine's default. If the kernel refuses, the log says so
  // and gives `otherwise` as the cost.
  void use_congestion_control(std::string_view name, std::string_view otherwise);
  // For accepted sockets: how long past a round trip TCP waits, at the least, before it sends a
  // packet again. Linux has the option from 6.15 on. If it refuses, the log says so.
  void resend_after(Duration least_wait);

  // After each few connections it waits until the loop has caught up with its other work, which
  // `caught_up` tells in each turn. So strangers get only the time that nobody else needs.
  void give_way(const bool& caught_up) { caught_up_ = &caught_up; }

  // Called while a connection waits for want of files, to close some that matter less.
  void when_short_of_files(std::function<void()> make_room) { make_room_ = std::move(make_room); }

  Time poll(Time now) override;

 private:
  void accept_some();
  void pause(const std::string& reason);

  boost::asio::basic_socket_acceptor<boost::asio::ip::tcp, Executor> acceptor_;
  Address address_;
  OnAccept on_accept_;
  std::function<void()> make_room_ = [] {};
  const bool* caught_up_ = nullptr;
  Time resume_at_{};  // kNever while it waits for a connection.
  ThrottledLog log_;
};

}  // namespace convoy::net
