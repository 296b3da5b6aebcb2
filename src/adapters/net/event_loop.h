#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "adapters/net/http.h"
#include "adapters/net/tls.h"
#include "base/core/clock.h"
#include "base/core/cores.h"
#include "base/core/network.h"

namespace convoy::net {

class SocketGauge;

// A link that passes one of these is closed.
inline constexpr std::size_t kMaxNodeMessageBytes = 16 << 20;
inline constexpr std::size_t kMaxNodeBacklogBytes = 64 << 20;
inline constexpr std::size_t kMaxViewerMessageBytes = 2048;  // From a viewer.
inline constexpr std::size_t kMaxViewerBacklogBytes = 32 << 20;

struct LoopOptions {
  // Both ends of a link between nodes prove that they know it. A loop without one has no such
  // links.
  std::string cluster_secret;
  // Offers TLS on those links.
  bool encrypt_node_links = true;
  // From make_client_tls, for dial_edge. Null dials without TLS.
  Tls edge_tls;
  // For a link to open, or for an HTTP request to arrive in full.
  Duration handshake_timeout = 5s;
  // Threads that serve the viewer port's sockets, each with one more for its TLS handshakes.
  // Another then serves the links that bring video. With none the loop serves them all. Handlers
  // are called on the loop's thread either way. In a loop with no such port, they serve the links
  // of listen_for_edges.
  std::size_t socket_threads = 0;
  // For TLS handshakes. With none, the loop gives them a short time in each turn: on a single core
  // a thread has nothing to add.
  std::size_t handshake_threads = usable_cores() > 1 ? std::min<std::size_t>(usable_cores(), 8) : 0;
  // Strangers are accepted connections that have shown neither the cluster secret nor, for a
  // WebSocket, a token. One more closes the oldest from the address that holds the most.
  std::size_t max_strangers = 20'000;
  // The same, for those of them whose TLS handshake is unfinished.
  std::size_t max_unfinished_handshakes = 10'000;
  // While events or deadlines keep coming, turns start this far apart, instead of one for each.
  // That adds up to as much delay. It saves wake-ups, which are dear on virtual machines. After a
  // greeting or Network::hurry, turns are short and then double.
  Duration gather_time{};
};

using TokenCheck = std::function<TokenVerdict(std::string_view token)>;
// Its verdict on a token that may be good. The connection closes with no error, so that the player
// asks another edge.
inline constexpr TokenFault kCannotJudge{};

struct ViewerPort {
  Address address;
  TokenCheck check_token;  // Each socket thread calls a copy of its own.
  HttpHandler http;        // For all but /v1/watch. May be empty.
  Tls tls;                 // From make_server_tls, or null.
  ZoneFinder find_zone;    // May be empty. It is copied likewise.
};

// Counted where the operating system takes or gives them: framing included, TCP and TLS not.
struct Traffic {
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t writes = 0;
  std::uint64_t connections = 0;  // Open now.
};

struct LoopCounters {
  Traffic nodes;
  Traffic viewers;  // WebSockets, dialled or accepted.
  Traffic http;
  std::uint64_t rejected_peers = 0;  // A wrong token or cluster secret.
  // Processor time for TLS handshakes and HTTP requests, which give way to all other work.
  Duration greeting_time{};
  // For which the loop's thread had work that was due, whether or not it was let run. Turns that
  // took longer than the rate's margin are left out: those are stalls.
  Duration wanted_time{};
};

// The real Network: sockets served by one thread. Each turn handles a batch of socket events, polls
// the actors and then writes what they sent, once per link. After a stall it reads what has arrived
// before it polls, so that an actor does not take its own pause for a peer's silence.
// HTTP requests, which anybody can send, get a short time of their own in each turn, so no link
// waits behind them.
//
// A process may have many loops. Only the posts and stop may be called from another thread while
// the loop runs. Handlers and actors are called only inside run, and never by the destructor.
class EventLoop final : public Network {
 public:
  // Also raises the process's limit on open files as far as allowed, and ignores SIGPIPE.
  explicit EventLoop(LoopOptions options = {});
  ~EventLoop() override;

  static Time now() { return monotonic_now(); }

  // Actors are polled in the order of adding.
  void add(Actor& actor);
  void remove(Actor& actor);

  // Returns after stop, and may then be called again.
  void run();
  void stop();
  // Runs `task` on the loop's thread. The actors are polled after it.
  void post(std::function<void()> task);
  // The same for work on an HTTP request, which gives way to links.
  void post_errand(std::function<void()> errand);
  // Calls `handler` on the loop's thread at each SIGINT or SIGTERM.
  void on_signal(std::function<void()> handler);
  void stop_on_signal() {
    on_signal([this] { stop(); });
  }

  // Calls `handler` on the loop's thread for as long as there is something to read, so it may leave
  // some for later. The loop keeps a duplicate of the descriptor until its own end.
  void watch(int descriptor, std::function<void(Time)> handler);

  // Each returns the address with the port that was bound (ask for port 0 to get a free one), or
  // throws std::runtime_error.
  Address listen_nodes(const Address& address, LinkHandler& handler);
  // The same, for links that send video.
  Address listen_for_edges(const Address& address, LinkHandler& handler);
  Address listen_viewers(ViewerPort port, ViewerLinkHandler& handler);
  // With `tls` it speaks both HTTPS and HTTP: see HttpRequest::is_confidential. With `nodes` it
  // also takes links between nodes, at kNodeLinkPath.
  Address listen_http(const Address& address, HttpHandler handler, Tls tls = nullptr,
                      LinkHandler* nodes = nullptr);

  // Calls `done` once, later, on the loop's thread. Calls to one server that are given the same
  // `kept`, which begins as 0, share a connection while they come within the call's timeout.
  void fetch(HttpCall call, std::function<void(HttpResult)> done, LinkId* kept = nullptr);

  LinkId dial_node(const Address& address, LinkHandler& handler) override;
  LinkId dial_for_video(const Address& address, VideoLinkHandler& handler) override;
  LinkId dial_edge(const Address& address, const std::string& token,
                   const std::string& first_message, LinkHandler& handler) override;
  void send(LinkId link, Encoding encoding, Bytes message) override;
  void expect_sends(std::span<const LinkId> links) const override;
  void hurry() override;
  std::size_t backlog_bytes(LinkId link) const override;
  Time read_until(Time now) const override;
  void close(LinkId link) override;
  void reset(LinkId link) override;
  std::optional<PathState> path(LinkId link) const override;
  std::string peer_host(LinkId link) const override;

  // Calls `make` once, on the thread that serves the link, with a function that sends on it. The
  // calls for one link keep their order.
  using Compose = std::function<void(const std::function<void(Bytes)>&)>;
  void compose(LinkId link, Compose make);

  LoopCounters counters() const;
  // Those that serve sockets: this one and the socket threads.
  std::size_t threads() const;
  // The processor time of each of the others, so far.
  std::vector<Duration> times_of_threads() const;

 private:
  friend class SocketThreads;
  using Adopt = std::function<void(LinkId link, int socket)>;

  // Closes a few strangers, for the sake of their files.
  void make_room();
  // How many more connections its handshakes could soon begin with. Any thread may call it.
  std::size_t room_for_greetings() const;
  // The result serves a socket that somebody has accepted on that port.
  Adopt serve_viewers(ViewerPort port, ViewerLinkHandler& handler);
  Adopt serve_nodes(LinkHandler& handler);
  void dial_for_video(LinkId link, const Address& address, VideoLinkHandler& handler);
  // Only a hint, for prefetching.
  void expect_send(LinkId link) const;
  std::shared_ptr<const SocketGauge> gauge(LinkId link);
  // What arrived before this time has been read, and the actors have been polled since. kNever
  // while the loop waits with nothing to read. Any thread may call it.
  Time unread_since() const;

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace convoy::net
