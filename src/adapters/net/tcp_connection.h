#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "adapters/net/address_race.h"
#include "adapters/net/bbr.h"
#include "adapters/net/connection.h"
#include "adapters/net/handshake_pool.h"
#include "adapters/net/kept_input.h"
#include "adapters/net/poller.h"
#include "adapters/net/resolver.h"
#include "adapters/net/socket_gauge.h"
#include "adapters/net/strangers.h"
#include "adapters/net/tls_session.h"

namespace convoy::net {

// Connection::retry_evenly, for any TCP socket. Those that a listener accepts inherit it.
void retry_evenly(int socket);

class TcpConnection;

using Executor = boost::asio::io_context::executor_type;

// The connections of one loop. They share their buffers, so an idle one holds none.
struct ConnectionTable {
  ConnectionTable(const Executor& executor, const LoopOptions& options);

  std::shared_ptr<TcpConnection> add(LinkId id, std::unique_ptr<Protocol> protocol,
                                     Traffic& traffic, Duration timeout);
  TcpConnection* find(LinkId id) const;
  void expect_sends(std::span<const LinkId> links) const;
  // Writes what has been queued since the last call.
  void flush();
  // An HTTP client's first input, input too long for one wake-up, and the steps of handshakes if no
  // thread takes them.
  bool has_costly_work() const {
    return !costly_reads.empty() || !http_reads.empty() || handshake_pool.needs_caller();
  }
  void do_costly_work(Duration for_reads, Duration for_handshakes);
  // Closes a few strangers, of those that have had time to prove themselves.
  void make_room();

  Executor executor;
  Poller poller{executor};
  Poller http_poller{executor};  // For accepted HTTP connections until they are trusted.
  LinkId last_id = 0;
  boost::unordered_flat_map<LinkId, std::shared_ptr<TcpConnection>> by_id;
  std::vector<TcpConnection*> unflushed;  // Each leaves it before it leaves `by_id`.
  std::deque<std::shared_ptr<TcpConnection>> costly_reads;
  std::deque<std::shared_ptr<TcpConnection>> http_reads;  // Those of `http_poller`.
  std::vector<char> read_space = std::vector<char>(256 << 10);
  std::vector<char> scratch = std::vector<char>(160 << 10);
  std::size_t max_strangers;
  std::size_t max_unfinished_handshakes;
  Strangers strangers;
  Strangers unfinished_handshakes;
  Duration greeting_time{};
  HandshakePool handshake_pool;  // Last, so that its threads end before the connections do.
};

// The poller says when the socket is ready, and this reads and writes it directly.
class TcpConnection final : public Connection,
                            private Poller::Watcher,
                            public std::enable_shared_from_this<TcpConnection> {
 public:
  TcpConnection(ConnectionTable& table, LinkId id, std::unique_ptr<Protocol> protocol,
                Traffic& traffic);
  TcpConnection(const TcpConnection&) = delete;
  TcpConnection& operator=(const TcpConnection&) = delete;
  ~TcpConnection() override;

  // Takes a stranger's socket that does not block, for one of the next two calls.
  void adopt(int socket, bool speaks_http);
  void start_accepted(const Tls& tls);
  // Speaks TLS only if the peer begins with it.
  void start_accepted_either_way(Tls tls);
  void dial(Resolver& resolver, const Address& address, Tls tls, Duration resend_wait = {});
  void on_handshake_step(Transfer transfer);
  void read_from_queue();
  // Until the next flush, it makes only full writes.
  void expect_more() { expects_more_ = true; }
  void flush();
  void reset();
  Time adopted() const { return adopted_; }
  Protocol& protocol() const { return *protocol_; }
  void send(Encoding encoding, Bytes&& message);
  // Fetches what a send will touch. Each depth needs what the one before has fetched.
  static constexpr int kSendDepths = 3;
  void expect_send(int depth) const;
  // Kept up to date from the first call on.
  std::shared_ptr<const SocketGauge> gauge();
  std::optional<PathState> path();

  LinkId id() const override { return id_; }
  std::string peer() const override;
  bool is_confidential() const override;
  void keep_input() override { kept_input_ = std::make_unique<KeptInput>(); }
  Slice keep(std::string_view input) const override { return kept_input_->keep(input); }
  void write(const Prefix& prefix, Bytes body) override;
  std::size_t backlog_bytes() const override {
    return outbox_.size() + (channel_ ? channel_->unsent_bytes() : 0);
  }
  void retry_evenly() override { net::retry_evenly(socket_); }
  Time put_off_pause(Time now) override { return net::put_off_pause(now, socket_); }
  void set_timeout(Duration timeout) override;
  void clear_timeout() override { timer_.reset(); }
  void trust() override;
  void switch_to(std::unique_ptr<Protocol> protocol, Traffic& traffic) override;
  void start_tls(const Tls& tls) override;
  void finish(Duration grace, FirstToClose first) override;
  void abort(std::string failure) override;

 private:
  enum class Phase : std::uint8_t {
    kDialling,
    kUndecided,
    kShakingHands,
    kOpen,
    kFinishing,
    kEnded
  };

  void on_ready(bool readable, bool writable) override;
  bool prefetch(int depth) const override;
  void on_connected(int socket, const std::string& host);
  void on_first_byte();
  std::optional<boost::asio::ip::address> remote_address() const;
  void close_socket();
  void start(const Tls& tls, const std::string& host);
  void open();
  void release();
  void submit_handshake_step();
  void await_readable();
  void await_writable();
  Poller& poller() const { return gives_way_ ? table_.http_poller : table_.poller; }
  void give_way(bool gives_way);
  void watch() { poller().watch(*this, socket_, awaiting_readable_, awaiting_writable_); }
  void queue_read();
  void read();
  // Stops when less than `least` is left.
  void write_backlog(std::size_t least = 1);
  void publish();
  void deliver(std::span<char> bytes);
  std::size_t feed_protocol(std::span<char> bytes);
  void request_flush();

  // A write touches only these, so they come first and share cache lines.
  Phase phase_ = Phase::kDialling;
  bool flush_requested_ = false;
  bool expects_more_ = false;
  bool awaiting_readable_ = false;
  bool read_queued_ = false;
  bool awaiting_writable_ = false;
  bool shut_down_when_written_ = false;
  bool input_ended_ = false;
  std::uint8_t handshake_steps_ = 0;  // Counted up to the usual number.
  bool speaks_http_ = false;
  bool gives_way_ = false;  // It is an HTTP client, and not trusted yet.
  ConnectionTable& table_;
  std::unique_ptr<Protocol> protocol_;
  Traffic* traffic_;
  std::unique_ptr<Channel> channel_;  // Null until the connection can carry bytes.
  Outbox outbox_;
  std::uint64_t taken_bytes_ = 0;
  std::shared_ptr<SocketGauge> gauge_;

  int socket_ = -1;
  Tls tls_;  // Until it is used, while dialling or undecided.
  std::shared_ptr<AddressRace> dial_;
  std::unique_ptr<TlsSession> handshake_;
  bool encrypted_ = false;
  Time adopted_;
  LinkId id_;
  bool began_plain_ = false;  // And then called start_tls.
  // Set while the pool has a step, and so the use of `handshake_` and the socket.
  std::optional<HandshakePool::Rank> lent_to_pool_;
  std::string failure_;
  Address dialled_;
  std::string unused_input_;
  std::unique_ptr<KeptInput> kept_input_;  // Takes its place, and that of the table's `read_space`.
  std::unique_ptr<Protocol> next_protocol_;
  std::shared_ptr<boost::asio::steady_timer> timer_;
};

}  // namespace convoy::net
