#include "adapters/net/tcp_connection.h"

#include <netinet/tcp.h>

#include <boost/asio/post.hpp>

#include "adapters/net/http_codec.h"
#include "adapters/net/link.h"
#include "adapters/net/stopwatch.h"
#include "adapters/net/websocket_frames.h"
#include "base/core/prefetch.h"

namespace convoy::net {
namespace {

namespace asio = boost::asio;
using Status = Transfer::Status;

// So much is written at once, while it is still in the processor's cache. Less waits for the end of
// the turn, in case more follows.
constexpr std::size_t kBytesWorthAWrite = 32 << 10;
// The start of a message is put before the next read, up to this size. Beyond it, reads are added
// to the message instead.
constexpr std::size_t kMostBytesCarriedOver = 128 << 10;
// For a stranger to prove itself, before its file may go to another.
constexpr Duration kLeastStay = 1s;
constexpr int kClosedForRoom = 64;
constexpr int kUsualHandshakeSteps = 2;
constexpr char kTlsHandshakeRecord = 22;

}  // namespace

void retry_evenly(int socket) {
  const int on = 1;
  ::setsockopt(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &on, sizeof on);
}

ConnectionTable::ConnectionTable(const Executor& loop, const LoopOptions& options)
    : executor(loop),
      max_strangers(options.max_strangers),
      max_unfinished_handshakes(options.max_unfinished_handshakes),
      handshake_pool(options.handshake_threads, [this](LinkId id, Transfer transfer) {
        asio::post(executor, [this, id, transfer = std::move(transfer)]() mutable {
          by_id.at(id)->on_handshake_step(std::move(transfer));
        });
      }) {}

std::shared_ptr<TcpConnection> ConnectionTable::add(LinkId id, std::unique_ptr<Protocol> protocol,
                                                    Traffic& traffic, Duration timeout) {
  auto connection = std::make_shared<TcpConnection>(*this, id, std::move(protocol), traffic);
  by_id.emplace(id, connection);
  connection->set_timeout(timeout);
  return connection;
}

TcpConnection* ConnectionTable::find(LinkId id) const {
  const auto found = by_id.find(id);
  return found == by_id.end() ? nullptr : found->second.get();
}

void ConnectionTable::expect_sends(std::span<const LinkId> links) const {
  constexpr std::size_t kUsualLinks = 64;
  boost::container::small_vector<const TcpConnection*, kUsualLinks> found;
  for (const LinkId link : links) found.push_back(find(link));
  for (int depth = 0; depth < TcpConnection::kSendDepths; ++depth) {
    for (const TcpConnection* connection : found) {
      if (connection != nullptr) connection->expect_send(depth);
    }
  }
}

void ConnectionTable::flush() {
  for (TcpConnection* connection : unflushed) connection->flush();
  unflushed.clear();
}

void ConnectionTable::do_costly_work(Duration for_reads, Duration for_handshakes) {
  const auto read_next = [](auto& queue, Duration* time_taken) {
    if (queue.empty()) return;
    const Stopwatch watch(time_taken);
    const auto connection = std::move(queue.front());
    queue.pop_front();
    connection->read_from_queue();
  };
  for (const Time end = EventLoop::now() + for_reads;
       !(costly_reads.empty() && http_reads.empty()) && EventLoop::now() < end;) {
    read_next(costly_reads, nullptr);
    read_next(http_reads, &greeting_time);
  }
  for (const Time end = EventLoop::now() + for_handshakes;
       handshake_pool.needs_caller() && EventLoop::now() < end;) {
    handshake_pool.step_on_caller();
  }
}

void ConnectionTable::make_room() {
  for (int count = 0; count < kClosedForRoom && strangers.size() > 0; ++count) {
    TcpConnection& first = *by_id.at(strangers.first_to_go());
    if (EventLoop::now() < first.adopted() + kLeastStay) return;
    first.abort("its file is needed");
  }
}

TcpConnection::TcpConnection(ConnectionTable& table, LinkId id, std::unique_ptr<Protocol> protocol,
                             Traffic& traffic)
    : table_(table), protocol_(std::move(protocol)), traffic_(&traffic), id_(id) {
  protocol_->attach(*this);
  ++traffic_->connections;
}

TcpConnection::~TcpConnection() {
  if (socket_ >= 0) ::close(socket_);
}

bool TcpConnection::prefetch(int depth) const {
  if (depth >= 2) return protocol_->prefetch(depth - 2);
  if (depth == 0) {
    fetch_early(*this);
  } else {
    // The largest of each kind that a viewer's link has.
    fetch_early(channel_.get(), sizeof(TlsRecords));
    fetch_early(protocol_.get(), sizeof(Link) + sizeof(FrameReader));
  }
  return true;
}

void TcpConnection::on_ready(bool readable, bool writable) {
  readable = readable && std::exchange(awaiting_readable_, false);
  writable = writable && std::exchange(awaiting_writable_, false);
  if (!readable && !writable) return;
  if (phase_ == Phase::kUndecided) {
    on_first_byte();
  } else if (phase_ == Phase::kShakingHands) {
    submit_handshake_step();
  } else {
    if (writable) request_flush();
    if (readable || encrypted_) read();  // It may have been a read that had to answer.
  }
  watch();
}

// Refusing the newest instead, here and below, would let silent peers keep everyone else out.
void TcpConnection::adopt(int socket, bool speaks_http) {
  socket_ = socket;
  speaks_http_ = speaks_http;
  adopted_ = EventLoop::now();
  if (table_.strangers.size() >= table_.max_strangers) {
    table_.by_id.at(table_.strangers.first_to_go())->abort("too many strangers are connected");
  }
  table_.strangers.add(id_, remote_address().value_or(asio::ip::address()));
}

void TcpConnection::trust() {
  table_.strangers.remove(id_);
  give_way(false);
}

void TcpConnection::give_way(bool gives_way) {
  if (gives_way == gives_way_) return;
  poller().watch(*this, socket_, false, false);
  gives_way_ = gives_way;
  watch();
}

void TcpConnection::start_accepted(const Tls& tls) {
  start(tls, {});
  if (phase_ != Phase::kShakingHands) return gives_way_ ? queue_read() : read();
  await_readable();
  Strangers& unfinished = table_.unfinished_handshakes;
  if (unfinished.size() >= table_.max_unfinished_handshakes) {
    table_.by_id.at(unfinished.first_to_go())->abort("too many handshakes are unfinished");
  }
  unfinished.add(id_, remote_address().value_or(asio::ip::address()));
}

void TcpConnection::start_accepted_either_way(Tls tls) {
  tls_ = std::move(tls);
  phase_ = Phase::kUndecided;
  await_readable();
}

void TcpConnection::on_first_byte() {
  char first = 0;
  ::recv(socket_, &first, 1, MSG_PEEK | MSG_DONTWAIT);
  const Tls tls = std::move(tls_);
  start_accepted(first == kTlsHandshakeRecord ? tls : nullptr);
}

void TcpConnection::dial(Resolver& resolver, const Address& address, Tls tls,
                         Duration resend_wait) {
  dialled_ = address;
  const auto target = parse_address(address);
  if (!target) return abort("an address has the form host:port");
  tls_ = std::move(tls);
  dial_ = std::make_shared<AddressRace>(
      table_.executor, target->port,
      [this, host = target->host](int socket, std::string failure) {
        socket < 0 ? abort(std::move(failure)) : on_connected(socket, host);
      },
      resend_wait);
  resolver.resolve(target->host, [dial = std::weak_ptr(dial_)](const auto& addresses) {
    if (const auto race = dial.lock()) race->start(addresses);
  });
}

void TcpConnection::on_connected(int socket, const std::string& host) {
  dial_.reset();
  socket_ = socket;
  start(std::exchange(tls_, nullptr), host);
  phase_ == Phase::kShakingHands ? submit_handshake_step() : await_readable();
}

void TcpConnection::start(const Tls& tls, const std::string& host) {
  if (!tls) {
    channel_ = std::make_unique<PlainChannel>(socket_);
    return open();
  }
  channel_.reset();
  handshake_ = std::make_unique<TlsSession>(tls, socket_, host);
  phase_ = Phase::kShakingHands;
}

void TcpConnection::open() {
  phase_ = Phase::kOpen;
  give_way(speaks_http_);
  protocol_->on_start(EventLoop::now());
}

void TcpConnection::start_tls(const Tls& tls) {
  flush();
  if (phase_ != Phase::kOpen) return;
  if (!outbox_.empty()) return abort("the peer does not read");
  began_plain_ = true;
  start(tls, dialled_.empty() ? "" : parse_address(dialled_)->host);
}

void TcpConnection::submit_handshake_step() {
  // A node has few links, and none should wait behind viewers or on a thread of low priority.
  if (began_plain_) return on_handshake_step(handshake_->shake_hands());
  // Giving way delays a step by a turn, so it begins after those that every handshake has.
  if (handshake_steps_ < kUsualHandshakeSteps && ++handshake_steps_ == kUsualHandshakeSteps)
    give_way(speaks_http_);
  lent_to_pool_ = {.begun = handshake_->has_written(), .dialled = !dialled_.empty(), .id = id_};
  table_.handshake_pool.submit(*lent_to_pool_, *handshake_);
}

void TcpConnection::on_handshake_step(Transfer transfer) {
  lent_to_pool_.reset();
  if (phase_ == Phase::kEnded) return release();
  if (transfer.status == Status::kEnded) return abort(std::move(transfer.failure));
  if (transfer.status == Status::kWantsRead) return await_readable();
  if (transfer.status == Status::kWantsWrite) return await_writable();
  table_.unfinished_handshakes.remove(id_);
  channel_ = TlsSession::into_channel(std::move(handshake_));
  encrypted_ = true;
  // The peer's first message may have come with the handshake's last. A node's cannot wait in a
  // queue, as the loop would count its silence meanwhile.
  if (began_plain_) {
    phase_ = Phase::kOpen;
    protocol_->on_encrypted(EventLoop::now());
    read();
  } else {
    open();
    queue_read();
  }
}

std::optional<asio::ip::address> TcpConnection::remote_address() const {
  asio::ip::tcp::endpoint endpoint;
  socklen_t size = endpoint.capacity();
  if (::getpeername(socket_, endpoint.data(), &size) != 0) return std::nullopt;
  return unmapped(endpoint.address());
}

std::string TcpConnection::peer() const {
  if (!dialled_.empty()) return dialled_;
  const auto address = remote_address();
  return address ? address->to_string() : "a peer";
}

bool TcpConnection::is_confidential() const {
  return encrypted_ || remote_address().value_or(asio::ip::address()).is_loopback();
}

void TcpConnection::await_readable() {
  awaiting_readable_ = phase_ != Phase::kEnded;
  watch();
}

void TcpConnection::await_writable() {
  awaiting_writable_ = phase_ != Phase::kEnded;
  watch();
}

void TcpConnection::queue_read() {
  if (std::exchange(read_queued_, true)) return;
  (gives_way_ ? table_.http_reads : table_.costly_reads).push_back(shared_from_this());
}

void TcpConnection::read_from_queue() {
  read_queued_ = false;
  read();
}

// At most one buffer's worth for each wake-up, so that a fast sender cannot hold the loop.
void TcpConnection::read() {
  if (input_ended_) return;
  const std::span space(table_.read_space);
  for (std::size_t total = 0; phase_ != Phase::kEnded;) {
    const std::size_t carried =
        unused_input_.size() <= kMostBytesCarriedOver ? unused_input_.size() : 0;
    Transfer transfer =
        channel_->read(kept_input_ ? kept_input_->room() : space.subspan(carried), table_.scratch);
    if (transfer.status == Status::kEnded) {
      flush();  // A peer that has only shut its own half may still want the answer.
      input_ended_ = transfer.failure.empty() && protocol_->owes_answer();
      if (!input_ended_) abort(std::move(transfer.failure));
      return;
    }
    if (transfer.status == Status::kWantsWrite) return await_writable();
    if (transfer.status == Status::kWantsRead) break;
    traffic_->bytes_received += transfer.bytes;
    if (phase_ == Phase::kOpen && kept_input_) {
      kept_input_->use(feed_protocol(kept_input_->fill(transfer.bytes)));
    } else if (phase_ == Phase::kOpen) {
      unused_input_.copy(space.data(), carried);
      unused_input_.erase(0, carried);
      deliver(space.first(carried + transfer.bytes));
    }
    if (phase_ == Phase::kShakingHands) {
      const bool all_used = kept_input_ ? kept_input_->all_used() : unused_input_.empty();
      return all_used ? submit_handshake_step() : abort("it spoke before TLS began");
    }
    // More is likely to be waiting.
    if (total += transfer.bytes; total >= table_.scratch.size() / 2) return queue_read();
    if (!channel_->has_buffered_input()) break;
  }
  if (encrypted_ && !outbox_.empty()) request_flush();  // It may have waited for input.
  await_readable();
}

void TcpConnection::deliver(std::span<char> bytes) {
  if (unused_input_.empty()) {
    const auto unused = bytes.subspan(feed_protocol(bytes));
    unused_input_.assign(unused.data(), unused.size());
  } else {
    unused_input_.append(bytes.data(), bytes.size());
    unused_input_.erase(0, feed_protocol(unused_input_));
  }
  if (unused_input_.empty()) unused_input_.shrink_to_fit();
}

std::size_t TcpConnection::feed_protocol(std::span<char> bytes) {
  const Time now = EventLoop::now();
  std::size_t used = 0;
  while (used < bytes.size() && phase_ == Phase::kOpen) {
    const std::size_t step = protocol_->on_bytes(now, bytes.subspan(used));
    if (step == 0) break;
    used += step;
    if (next_protocol_) {
      protocol_ = std::move(next_protocol_);
      protocol_->on_start(now);
    }
  }
  return used;
}

void TcpConnection::expect_send(int depth) const {
  if (depth < 2) prefetch(depth);
  if (depth == 1) fetch_early(gauge_.get(), sizeof(SocketGauge));
  if (depth == 2 && channel_) channel_->expect_write();
}

void TcpConnection::send(Encoding encoding, Bytes&& message) {
  for (const int depth : {0, 1}) expect_send(depth);
  taken_bytes_ += message->size();
  protocol_->send(encoding, std::move(message));
}

std::shared_ptr<const SocketGauge> TcpConnection::gauge() {
  if (!gauge_) gauge_ = std::make_shared<SocketGauge>();
  gauge_->set_socket(socket_);
  publish();
  return gauge_;
}

std::optional<PathState> TcpConnection::path() {
  return phase_ == Phase::kOpen ? gauge()->path(taken_bytes_) : std::nullopt;
}

void TcpConnection::publish() {
  if (gauge_) gauge_->publish(taken_bytes_, backlog_bytes());
}

void TcpConnection::write(const Prefix& prefix, Bytes body) {
  if (phase_ != Phase::kOpen) return;
  channel_->expect_write();
  outbox_.push(prefix, std::move(body));
  if (awaiting_writable_) return publish();
  if (expects_more_) {
    write_backlog(kFullWriteBytes);
    // Bytes that only wait for more are no sign of a slow link.
    if (awaiting_writable_) return publish();
  } else if (outbox_.size() >= kBytesWorthAWrite) {
    return flush();
  }
  request_flush();
}

void TcpConnection::request_flush() {
  if (awaiting_writable_ || std::exchange(flush_requested_, true)) return;
  table_.unflushed.push_back(this);
}

void TcpConnection::flush() {
  flush_requested_ = expects_more_ = false;
  write_backlog();
  publish();
}

void TcpConnection::write_backlog(std::size_t least) {
  while (phase_ != Phase::kEnded && backlog_bytes() >= least) {
    Transfer transfer = channel_->write(outbox_, table_.scratch);
    if (transfer.status == Status::kWantsWrite) return await_writable();
    if (transfer.status == Status::kWantsRead) return;
    if (transfer.status == Status::kEnded) return abort(std::move(transfer.failure));
    outbox_.pop(transfer.bytes);
    traffic_->bytes_sent += transfer.bytes;
    ++traffic_->writes;
  }
  if (phase_ == Phase::kFinishing && std::exchange(shut_down_when_written_, false)) {
    channel_->send_close_notice();
    ::shutdown(socket_, SHUT_WR);
  }
  if (gives_way_) protocol_->on_written();
  if (input_ended_ && !protocol_->owes_answer()) abort({});
}

void TcpConnection::set_timeout(Duration timeout) {
  if (phase_ == Phase::kEnded) return;
  timer_ = std::make_shared<asio::steady_timer>(table_.executor, timeout);
  // Cancelling misses a timer that has just fired. If it is still alive, so is its one owner.
  timer_->async_wait([this, timer = std::weak_ptr(timer_)](auto /*error*/) {
    if (!timer.expired()) abort("timed out");
  });
}

void TcpConnection::switch_to(std::unique_ptr<Protocol> protocol, Traffic& traffic) {
  next_protocol_ = std::move(protocol);
  next_protocol_->attach(*this);
  --traffic_->connections;
  traffic_ = &traffic;
  ++traffic_->connections;
}

void TcpConnection::finish(Duration grace, FirstToClose first) {
  if (phase_ != Phase::kOpen) return;
  phase_ = Phase::kFinishing;
  shut_down_when_written_ = first == FirstToClose::kThisEnd;
  set_timeout(grace);
  request_flush();
}

void TcpConnection::reset() {
  const linger at_once{1, 0};
  ::setsockopt(socket_, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  abort({});
}

void TcpConnection::abort(std::string failure) {
  if (std::exchange(phase_, Phase::kEnded) == Phase::kEnded) return;
  timer_.reset();
  outbox_ = {};
  failure_ = std::move(failure);
  dial_.reset();
  table_.strangers.remove(id_);
  table_.unfinished_handshakes.remove(id_);
  // If it were closed under a step, another connection could get the socket's number and its bytes.
  if (!lent_to_pool_ || table_.handshake_pool.withdraw(*lent_to_pool_)) release();
}

void TcpConnection::close_socket() {
  awaiting_readable_ = awaiting_writable_ = false;
  watch();
  if (socket_ >= 0) ::close(std::exchange(socket_, -1));
}

void TcpConnection::release() {
  if (gauge_) gauge_->set_socket(-1);
  close_socket();
  asio::post(table_.executor, [self = shared_from_this()] {
    --self->traffic_->connections;
    self->table_.by_id.erase(self->id_);
    self->protocol_->on_end(EventLoop::now(), self->failure_);
    std::erase(self->table_.unflushed, self.get());
  });
}

}  // namespace convoy::net
