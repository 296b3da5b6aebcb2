#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "adapters/net/event_loop.h"
#include "adapters/net/outbox.h"
#include "base/core/network.h"

// Internal to this folder: the line between sockets and the protocols that are spoken over them.

namespace convoy::net {

class Connection;

// Gives meaning to the bytes of one connection, which owns it.
class Protocol {
 public:
  virtual ~Protocol() = default;
  // The connection can carry bytes.
  virtual void on_start(Time /*now*/) {}
  // The handshake that Connection::start_tls began is done.
  virtual void on_encrypted(Time /*now*/) {}
  // Returns how many it used. The rest come again, with more behind them, so a protocol must end
  // the connection before they grow too many. It may overwrite those that it uses.
  virtual std::size_t on_bytes(Time now, std::span<char> bytes) = 0;
  // For HTTP: nothing waits to be written. Unlike the others it may come from within a write, so it
  // must not call the connection.
  virtual void on_written() {}
  // The last call. An empty `failure` means that the peer closed in good order.
  virtual void on_end(Time /*now*/, std::string_view /*failure*/) {}
  // While it does, a peer that has only shut its sending half stays connected.
  virtual bool owes_answer() const { return false; }
  // As in Poller::Watcher.
  virtual bool prefetch(int /*depth*/) const { return false; }

  // Network's methods, for protocols that are links.
  virtual void send(Encoding /*encoding*/, Bytes&& /*message*/) {}
  virtual void close() {}
  virtual std::size_t held_bytes() const { return 0; }

  void attach(Connection& connection) { connection_ = &connection; }

 protected:
  Connection& connection() const { return *connection_; }

 private:
  Connection* connection_ = nullptr;
};

// Which end shuts the TCP connection first, and so holds its port for a minute afterwards.
enum class FirstToClose : std::uint8_t { kThisEnd, kPeer };

// A stream of bytes. No method calls the protocol before it returns.
class Connection {
 public:
  virtual ~Connection() = default;
  virtual LinkId id() const = 0;
  virtual std::string peer() const = 0;
  // No other machine can read it: it is encrypted, or the peer has a loopback address.
  virtual bool is_confidential() const = 0;

  // For on_start. From then on no input is overwritten, and on_bytes may keep what it is given.
  virtual void keep_input() = 0;
  virtual Slice keep(std::string_view input) const = 0;

  virtual void write(const Prefix& prefix, Bytes body) = 0;
  void write(std::string bytes) { write({}, make_bytes(std::move(bytes))); }
  virtual std::size_t backlog_bytes() const = 0;

  // While few packets are in flight, TCP's wait before it sends one again does not double.
  virtual void retry_evenly() = 0;
  // For just before a write. Spares a distant link BBR's next pause, and returns when to call
  // again.
  virtual Time put_off_pause(Time now) = 0;

  // Aborts the connection after this long, unless it is set again or cleared.
  virtual void set_timeout(Duration timeout) = 0;
  virtual void clear_timeout() = 0;

  // The peer has shown a token or the cluster secret, and is no stranger from now on.
  virtual void trust() = 0;
  // Takes effect when on_bytes returns. The old protocol gets no on_end.
  virtual void switch_to(std::unique_ptr<Protocol> protocol, Traffic& traffic) = 0;
  // For on_bytes, with a peer that has proved itself and now waits. Writes the few bytes that are
  // queued, and encrypts all that follows. The end that dialled is TLS's client.
  virtual void start_tls(const Tls& tls) = 0;
  // Writes what is queued and discards what arrives, until the peer closes or `grace` has passed.
  // Closing with unread input would reset the connection and could destroy the last message.
  virtual void finish(Duration grace, FirstToClose first) = 0;
  virtual void abort(std::string failure) = 0;
};

}  // namespace convoy::net
