#pragma once

#include <functional>
#include <vector>

#include "adapters/net/tcp_connection.h"
#include "adapters/net/throttled_log.h"

namespace convoy::net {

// TCP_RTO_MIN_US, which Debian 12's headers lack.
inline constexpr int kLeastTimeoutOption = 45;

// Accepts connections as they come, and passes a few on in each turn of the loop, so handshakes
// cannot keep frames from the viewers who are already playing. The rest wait as bare sockets, and
// the newest go first. The kernel's queue gives the oldest first, so in an overload all the work
// would go to peers who are about to give up (journal/greetings.md).
// They do wait there rather than take the process's last files, which it needs for its own work.
class Listener final : public Actor {
 public:
  // Takes a socket that does not block, and sends without delay.
  using OnAccept = std::function<void(LinkId link, int socket)>;

  static constexpr std::size_t kGreetingsPerTurn = 32;

  // Numbers connections as they come, by raising `last_id`. Throws std::runtime_error.
  Listener(boost::asio::io_context& io, const Address& address, LinkId& last_id,
           OnAccept on_accept);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener() override;

  const Address& address() const { return address_; }
  // For accepted sockets. Beyond it, data that cannot be sent yet stays in the program's queue.
  void limit_unsent_bytes(int bytes);
  // For accepted sockets, in place of the machine's default. If the kernel refuses, the log says so
  // and gives `otherwise` as the cost.
  void use_congestion_control(std::string_view name, std::string_view otherwise);
  // For accepted sockets: how long past a round trip TCP waits, at the least, before it sends a
  // packet again. Linux has the option from 6.15 on. If it refuses, the log says so.
  void resend_after(Duration least_wait);

  // It passes on no more in a turn than `room` says, and waits until the loop has caught up with
  // its other work. So strangers get only the time that nobody else needs.
  void give_way(const bool& caught_up, std::function<std::size_t()> room) {
    caught_up_ = &caught_up;
    room_ = std::move(room);
  }
  // Processor time for accepting, and for closing those that never had their turn.
  Duration spent() const { return spent_; }

  // Called while a connection waits for want of files, to close some that matter less.
  void when_short_of_files(std::function<void()> make_room) { make_room_ = std::move(make_room); }

  Time poll(Time now) override;

 private:
  struct Waiting {
    LinkId link;
    int socket;
  };

  void accept_some();
  Time greet_some(Time now);
  void fit_kernels_queue();
  void pause(const std::string& reason);

  boost::asio::basic_socket_acceptor<boost::asio::ip::tcp, Executor> acceptor_;
  Address address_;
  LinkId& last_id_;
  OnAccept on_accept_;
  std::function<void()> make_room_ = [] {};
  const bool* caught_up_ = nullptr;
  std::function<std::size_t()> room_ = [] { return kGreetingsPerTurn; };
  std::vector<Waiting> waiting_;  // The oldest is first.
  Time giving_way_since_ = kNever;
  Time resume_at_{};  // kNever while it waits for a connection.
  Duration spent_{};
  ThrottledLog log_;
};

}  // namespace convoy::net
