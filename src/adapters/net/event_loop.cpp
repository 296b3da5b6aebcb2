#include "adapters/net/event_loop.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <list>
#include <thread>
#include <utility>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>

#include "adapters/net/errands.h"
#include "adapters/net/http_codec.h"
#include "adapters/net/http_session.h"
#include "adapters/net/listener.h"
#include "adapters/net/node_link.h"
#include "adapters/net/socket_threads.h"
#include "adapters/net/stall.h"
#include "adapters/net/stopwatch.h"
#include "adapters/net/tcp_connection.h"
#include "adapters/net/viewer_link.h"
#include "base/core/invariant.h"
#include "base/core/prefetch.h"
#include "base/core/promises.h"

namespace convoy::net {
namespace {

namespace asio = boost::asio;

// When a host pauses its virtual machines, peers stop and wake together with this process. So after
// a pause that is long enough to look like their failure, they get time to speak.
constexpr Duration kSharedPause = 250ms;
constexpr Duration kTimeToSpeak = 200ms;
// Reading may take twice as long as the last turn's output did. Otherwise a busy edge would starve
// its streams of input, and then send each frame by itself, at several times the cost.
// Handshakes get half as long as it did, or victims could not even come back to save their places.
// So do HTTP requests.
constexpr Duration kLeastCostlyWorkTime = 1ms;
constexpr Duration kMostCostlyWorkTime = 40ms;

constexpr int kViewerUnsentBytes = 16 << 10;
// A lost packet and its lost repair cost two timeouts, which must fit into the rate budget's delay.
// The kernel's 200 ms leaves room for one, and makes a short blackout between nodes outlast a
// stream's lead. This is still above a delayed acknowledgement's 40 ms.
constexpr Duration kResendWait = 60ms;

constexpr rlim_t kMostFilesPrepared = 1 << 17;

void prepare_for_many_files() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Linux doubles the table of open files as it fills, and in a process with threads each doubling
  // blocks for tens of milliseconds. Using a high number once makes it grow now, and it stays so.
  ::close(
      ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_cur, kMostFilesPrepared) - 1));
}

}  // namespace

struct EventLoop::State {
  explicit State(LoopOptions loop_options) : options(std::move(loop_options)) {}

  Time poll_actors(Time now) {
    Time deadline = kNever;
    // By index, because an actor may add or remove actors.
    for (std::size_t index = 0; index < actors.size(); ++index) {
      if (actors[index] != nullptr) deadline = std::min(deadline, actors[index]->poll(now));
    }
    std::erase(actors, nullptr);
    return deadline;
  }

  Time last_drained = now();
  bool caught_up = true;
  Duration next_gather_time = Duration::max();
  Duration greeted{};  // The table's greeting time, as of the last wait.

  struct Batch {
    Time heard_until;
    std::size_t events = 0;
    bool drained = false;
  };

  Batch handle_ready_events(Time heard_until, Duration reading_time) {
    Batch batch{heard_until};
    Time end = now() + reading_time;
    bool catching_up = false;
    Poller& poller = connections.poller;
    poller.look();  // Asio's handlers might leave no time for it.
    while (true) {
      batch.drained = !poller.serve_one() && io.poll_one() == 0 && !poller.look();
      if (!batch.drained) ++batch.events;
      const Time time = now();
      if (time - std::exchange(batch.heard_until, time) > kStall && !catching_up) {
        catching_up = true;
        end = time + kStall;
      } else if (batch.drained || time >= end) {
        return batch;
      }
    }
  }

  void post_errand(std::function<void()> errand) {
    if (errands.add(std::move(errand))) asio::post(io, [] {});
  }

  bool has_http_work() const { return connections.http_poller.has_unserved() || !errands.empty(); }

  void do_http_work(Duration allowed) {
    if (!has_http_work()) return;
    const Stopwatch watch(&connections.greeting_time);
    const Time end = now() + allowed;
    do {
      connections.http_poller.serve_one();
      errands.run_one();
    } while (has_http_work() && now() < end);
  }

  void hurry() { next_gather_time = options.gather_time / 4; }

  // Returns the latest time at which it meant to go on.
  Time wait(const Batch& last, Time deadline) {
    if (!last.drained || connections.has_costly_work() || has_http_work()) return last.heard_until;
    if (std::exchange(greeted, connections.greeting_time) != connections.greeting_time) hurry();
    const Duration gather_time = std::min(next_gather_time, options.gather_time);
    next_gather_time = 2 * gather_time;
    const Time next_turn = last.heard_until + gather_time;
    const bool busy = gather_time > 0s && (last.events > 0 || deadline < next_turn);
    connections.poller.note_turn(busy);
    if (busy || !connections.poller.wakes_asio()) {
      std::this_thread::sleep_until(next_turn);
      return next_turn;
    }
    unread_since = kNever;
    // Asio counts in nanoseconds, in which kNever would overflow.
    io.run_one_until(std::min(deadline, last.heard_until + 1h));
    unread_since = now();
    return deadline;
  }

  using Start = std::function<void(TcpConnection&)>;

  static Start always(Tls tls) {
    return [tls = std::move(tls)](TcpConnection& accepted) { accepted.start_accepted(tls); };
  }

  Adopt serve(Start start, Traffic& traffic,
              std::function<std::unique_ptr<Protocol>()> make_protocol) {
    return [this, &traffic, start = std::move(start), make = std::move(make_protocol)](LinkId link,
                                                                                       int socket) {
      const Stopwatch watch(&connections.greeting_time);
      const auto connection = connections.add(link, make(), traffic, options.handshake_timeout);
      connection->adopt(socket, &traffic == &counters.http);
      start(*connection);
    };
  }

  Adopt serve_http(Start start, HttpServerContext settings) {
    HttpServerContext& context = http_contexts.emplace_back(std::move(settings));
    context.post_errand = std::bind_front(&State::post_errand, this);
    return serve(std::move(start), counters.http,
                 [&context] { return make_http_server_session(context); });
  }

  Listener& listen(const Address& address, Adopt adopt) {
    Listener& listener = listeners.emplace_back(io, address, connections.last_id, std::move(adopt));
    listener.when_short_of_files([this] { make_room(); });
    actors.push_back(&listener);
    return listener;
  }

  Address listen_nodes(const Address& address, Adopt adopt) {
    Listener& listener = listen(address, std::move(adopt));
    // One link carries hundreds of streams. Reno and Cubic would read a little loss as a full link.
    listener.use_congestion_control("bbr", "lost packets will slow its links");
    listener.resend_after(kResendWait);
    return listener.address();
  }

  void make_room() {
    connections.make_room();
    if (socket_threads) socket_threads->make_room();
  }

  LinkId dial(const Address& address, Tls tls, std::unique_ptr<Protocol> protocol, Traffic& traffic,
              Duration timeout, Duration resend_wait = {}) {
    const auto connection =
        connections.add(++connections.last_id, std::move(protocol), traffic, timeout);
    connection->dial(resolver, address, std::move(tls), resend_wait);
    return connection->id();
  }

  void await_signal(asio::signal_set& set, std::function<void()> handler) {
    set.async_wait([this, &set, handler = std::move(handler)](auto error, int /*signal*/) {
      if (error) return;
      await_signal(set, handler);
      handler();
    });
  }

  void await_readable(asio::posix::stream_descriptor& watched, std::function<void(Time)> handler) {
    watched.async_wait(asio::posix::descriptor_base::wait_read,
                       [this, &watched, handler = std::move(handler)](auto error) mutable {
                         if (error) return;
                         handler(now());
                         await_readable(watched, std::move(handler));
                       });
  }

  LoopOptions options;
  LoopCounters counters;
  NodeLinkContext node_context{
      options.cluster_secret,
      options.encrypt_node_links ? make_shared_key_tls(options.cluster_secret) : nullptr, counters};
  std::list<HttpServerContext> http_contexts;
  asio::io_context io{1};
  asio::executor_work_guard<Executor> keep_waiting{io.get_executor()};
  Resolver resolver{io};
  ConnectionTable connections{io.get_executor(), options};
  std::list<Listener> listeners;
  std::list<asio::signal_set> signals;
  std::list<asio::posix::stream_descriptor> watched_descriptors;
  std::vector<Actor*> actors;
  Errands errands;
  Tls system_tls;
  std::atomic<bool> stopping = false;
  std::atomic<Time> unread_since = now();
  std::optional<SocketThreads> socket_threads;  // Last, as they post to `io` until they end.
};

EventLoop::EventLoop(LoopOptions options) : state_(std::make_unique<State>(std::move(options))) {
  prepare_for_many_files();
  std::signal(SIGPIPE, SIG_IGN);
}

EventLoop::~EventLoop() = default;

void EventLoop::add(Actor& actor) { state_->actors.push_back(&actor); }

void EventLoop::remove(Actor& actor) { std::ranges::replace(state_->actors, &actor, nullptr); }

Time EventLoop::read_until(Time now) const {
  // A loop that never catches up must still notice dead peers in time.
  return std::clamp(state_->last_drained, now - promise::kRecovery / 2, now);
}

void EventLoop::run() {
  State& state = *state_;
  State::Batch batch{now()};
  Time turn_due = kNever;
  Time peers_awake;
  Time wanted_from = now();
  Duration output_time{};
  while (true) {
    const Duration reading_time =
        std::clamp(2 * output_time, kLeastCostlyWorkTime, kMostCostlyWorkTime);
    const Duration greeting_time =
        std::clamp(output_time / 2, kLeastCostlyWorkTime, kMostCostlyWorkTime);
    state.connections.do_costly_work(reading_time, greeting_time);
    state.do_http_work(greeting_time);
    const Time posted_until =
        state.socket_threads ? state.socket_threads->posted_until(now()) : kNever;
    batch = state.handle_ready_events(batch.heard_until, reading_time);
    const Time turn = batch.heard_until;
    if (turn - kSharedPause > turn_due) peers_awake = turn + kTimeToSpeak;
    const bool links_read = batch.drained && state.connections.costly_reads.empty();
    state.caught_up = links_read;
    if (links_read && turn >= peers_awake) {
      state.last_drained = std::max(state.last_drained, std::min(turn, posted_until));
    }
    const Time deadline = state.poll_actors(turn);
    turn_due = std::max(deadline, turn);
    if (batch.drained) state.unread_since = turn;
    if (state.socket_threads) state.socket_threads->hand_over();
    state.connections.flush();
    const Time done = now();
    output_time = done - turn;
    if (done - wanted_from <= promise::kCoveredDelay)
      state.counters.wanted_time += done - wanted_from;
    if (state.stopping.exchange(false)) return;
    const Time meant_to_wake = state.wait(batch, deadline);
    wanted_from = std::clamp(meant_to_wake, done, now());
  }
}

void EventLoop::stop() {
  state_->stopping = true;
  post([] {});
}

void EventLoop::post(std::function<void()> task) { asio::post(state_->io, std::move(task)); }

void EventLoop::post_errand(std::function<void()> errand) {
  state_->post_errand(std::move(errand));
}

void EventLoop::hurry() { state_->hurry(); }

void EventLoop::make_room() { state_->make_room(); }

void EventLoop::on_signal(std::function<void()> handler) {
  state_->await_signal(state_->signals.emplace_back(state_->io, SIGINT, SIGTERM),
                       std::move(handler));
}

void EventLoop::watch(int descriptor, std::function<void(Time)> handler) {
  const int duplicate = ::fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
  state_->await_readable(state_->watched_descriptors.emplace_back(state_->io, duplicate),
                         std::move(handler));
}

EventLoop::Adopt EventLoop::serve_nodes(LinkHandler& handler) {
  const auto make_link = [&context = state_->node_context, &handler] {
    return make_node_link(NodeRole::kAcceptor, context, handler);
  };
  return state_->serve(State::always(nullptr), state_->counters.nodes, make_link);
}

Address EventLoop::listen_nodes(const Address& address, LinkHandler& handler) {
  return state_->listen_nodes(address, serve_nodes(handler));
}

Address EventLoop::listen_for_edges(const Address& address, LinkHandler& handler) {
  if (state_->options.socket_threads == 0) return listen_nodes(address, handler);
  invariant(!state_->socket_threads, "socket threads serve one port");
  SocketThreads& threads = state_->socket_threads.emplace(*this, state_->options, handler);
  return state_->listen_nodes(address, std::bind_front(&SocketThreads::adopt, &threads));
}

Address EventLoop::listen_viewers(ViewerPort port, ViewerLinkHandler& handler) {
  const Address address = port.address;
  Adopt adopt;
  if (state_->options.socket_threads == 0) {
    adopt = serve_viewers(std::move(port), handler);
  } else {
    invariant(!state_->socket_threads, "socket threads serve one port");
    adopt = std::bind_front(&SocketThreads::adopt,
                            &state_->socket_threads.emplace(*this, state_->options, port, handler));
  }
  Listener& listener = state_->listen(address, std::move(adopt));
  listener.limit_unsent_bytes(kViewerUnsentBytes);
  // BBR spaces packets out, and every 10 s holds them back to measure the path. Reno sends a frame
  // at once, and needs no privilege.
  listener.use_congestion_control("reno", "frames may arrive unevenly");
  listener.resend_after(kResendWait);
  listener.give_way(state_->caught_up, [this] {
    const std::size_t room = room_for_greetings();
    return room - std::min(room, state_->connections.http_reads.size());
  });
  return listener.address();
}

std::size_t EventLoop::room_for_greetings() const {
  if (state_->socket_threads) return state_->socket_threads->room_for_greetings();
  const std::size_t most = Listener::kGreetingsPerTurn;
  return most - std::min(most, state_->connections.handshake_pool.waiting());
}

EventLoop::Adopt EventLoop::serve_viewers(ViewerPort port, ViewerLinkHandler& handler) {
  return state_->serve_http(
      State::always(std::move(port.tls)),
      {std::move(port.http), ViewerLinkContext{std::move(port.check_token), handler,
                                               state_->counters, std::move(port.find_zone)}});
}

Address EventLoop::listen_http(const Address& address, HttpHandler handler, Tls tls,
                               LinkHandler* nodes) {
  const auto start = [tls = std::move(tls)](TcpConnection& accepted) {
    accepted.start_accepted_either_way(tls);
  };
  HttpServerContext context{std::move(handler)};
  if (nodes != nullptr) {
    context.accept_node = [&state = *state_, nodes](Connection& asking) {
      asking.switch_to(make_node_link(NodeRole::kAcceptor, state.node_context, *nodes),
                       state.counters.nodes);
    };
  }
  return state_->listen(address, state_->serve_http(start, std::move(context))).address();
}

void EventLoop::fetch(HttpCall call, std::function<void(HttpResult)> done, LinkId* kept) {
  const auto url = parse_http_url(call.url);
  if (!url) {
    return post([done = std::move(done), error = call.url + " is not an http or https URL"] {
      done({.error = error});
    });
  }
  if (url->secure && !call.tls) {
    if (!state_->system_tls) state_->system_tls = make_client_tls();
    call.tls = state_->system_tls;
  }
  call.headers.emplace("Host", url->address);
  if (kept == nullptr) call.headers.emplace("Connection", "close");
  HttpExchange exchange{
      .request = format_request(call.method, url->target, call.headers, call.body),
      .is_head = call.method == "HEAD",
      .keeps_connection = kept != nullptr,
      .timeout = call.timeout,
      .done = std::move(done)};
  const TcpConnection* open = kept != nullptr ? state_->connections.find(*kept) : nullptr;
  if (open != nullptr && ask_again(open->protocol(), exchange)) return;
  const LinkId link = state_->dial(url->address, url->secure ? call.tls : nullptr,
                                   make_http_client_session(std::move(exchange)),
                                   state_->counters.http, call.timeout);
  if (kept != nullptr) *kept = link;
}

LinkId EventLoop::dial_node(const Address& address, LinkHandler& handler) {
  const Address port = address.substr(0, address.find('/'));
  const std::string path = address.substr(port.size());
  const std::string request = path.empty() ? "" : format_request("GET", path, {{"Host", port}}, {});
  return state_->dial(port, nullptr,
                      make_node_link(NodeRole::kDialler, state_->node_context, handler, request),
                      state_->counters.nodes, state_->options.handshake_timeout, kResendWait);
}

LinkId EventLoop::dial_for_video(const Address& address, VideoLinkHandler& handler) {
  const LinkId link = ++state_->connections.last_id;
  if (state_->socket_threads) {
    state_->socket_threads->dial_for_video(link, address, handler);
  } else {
    dial_for_video(link, address, handler);
  }
  return link;
}

void EventLoop::dial_for_video(LinkId link, const Address& address, VideoLinkHandler& handler) {
  const auto connection =
      state_->connections.add(link, make_video_link(state_->node_context, handler),
                              state_->counters.nodes, state_->options.handshake_timeout);
  connection->dial(state_->resolver, address, nullptr, kResendWait);
}

LinkId EventLoop::dial_edge(const Address& address, const std::string& token,
                            const std::string& first_message, LinkHandler& handler) {
  return state_->dial(address.substr(0, address.find('/')), state_->options.edge_tls,
                      dial_viewer_link(address, token, first_message, handler),
                      state_->counters.viewers, state_->options.handshake_timeout);
}

void EventLoop::send(LinkId link, Encoding encoding, Bytes message) {
  if (auto* found = state_->connections.find(link))
    return found->send(encoding, std::move(message));
  if (state_->socket_threads) state_->socket_threads->send(link, encoding, std::move(message));
}

void EventLoop::expect_sends(std::span<const LinkId> links) const {
  if (!state_->socket_threads) state_->connections.expect_sends(links);
}

void EventLoop::compose(LinkId link, Compose make) {
  if (state_->socket_threads && state_->socket_threads->serves(link)) {
    return state_->socket_threads->compose(link, std::move(make));
  }
  if (auto* found = state_->connections.find(link)) found->expect_more();
  make(std::bind_front(&EventLoop::send, this, link, Encoding::kBinary));
  state_->connections.flush();  // While the processor's cache has it.
}

void EventLoop::expect_send(LinkId link) const {
  fetch_early(state_->connections.find(link), sizeof(TcpConnection));
}

std::size_t EventLoop::backlog_bytes(LinkId link) const {
  if (const auto* found = state_->connections.find(link)) {
    return found->backlog_bytes() + found->protocol().held_bytes();
  }
  return state_->socket_threads ? state_->socket_threads->backlog_bytes(link) : 0;
}

std::optional<PathState> EventLoop::path(LinkId link) const {
  if (auto* found = state_->connections.find(link)) return found->path();
  return state_->socket_threads ? state_->socket_threads->path(link) : std::nullopt;
}

std::string EventLoop::peer_host(LinkId link) const {
  if (auto* found = state_->connections.find(link)) return found->gauge()->peer_host();
  return state_->socket_threads ? state_->socket_threads->peer_host(link) : "";
}

void EventLoop::close(LinkId link) {
  if (const auto* found = state_->connections.find(link)) return found->protocol().close();
  if (state_->socket_threads) state_->socket_threads->close(link);
}

void EventLoop::reset(LinkId link) {
  if (auto* found = state_->connections.find(link)) {
    found->protocol().close();
    return found->reset();
  }
  if (state_->socket_threads) state_->socket_threads->reset(link);
}

std::shared_ptr<const SocketGauge> EventLoop::gauge(LinkId link) {
  return state_->connections.by_id.at(link)->gauge();
}

Time EventLoop::unread_since() const { return state_->unread_since; }

std::size_t EventLoop::threads() const { return 1 + state_->options.socket_threads; }

std::vector<Duration> EventLoop::times_of_threads() const {
  return state_->socket_threads ? state_->socket_threads->times() : std::vector<Duration>();
}

LoopCounters EventLoop::counters() const {
  LoopCounters counters = state_->counters;
  counters.greeting_time =
      state_->connections.greeting_time + state_->connections.handshake_pool.spent();
  for (const Listener& listener : state_->listeners) counters.greeting_time += listener.spent();
  if (state_->socket_threads) state_->socket_threads->add_counters_to(counters);
  return counters;
}

}  // namespace convoy::net
