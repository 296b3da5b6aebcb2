#include "adapters/net/socket_threads.h"

#include <pthread.h>

#include <mutex>
#include <thread>
#include <utility>

#include "adapters/net/http_session.h"
#include "base/core/prefetch.h"

namespace convoy::net {
namespace {

// Of one link, on their way to the home. A link that passes this is closed, so a peer who sends
// faster than the home decides cannot fill the memory or hold up the others.
constexpr int kMostUnhandledMessages = 1000;
// Of all HTTP requests that wait for the home: several thousand ordinary ones.
constexpr std::size_t kMostWaitingRequestBytes = 8 << 20;
constexpr std::size_t kOrdersForeseen = 2;

std::size_t memory_of(const HttpRequest& request) {
  constexpr std::size_t kBytesForEachPart = 128;
  std::size_t bytes =
      sizeof request + request.method.size() + request.path.size() + request.body.size();
  for (const HttpFields* fields : {&request.headers, &request.query}) {
    for (const auto& [name, value] : *fields)
      bytes += kBytesForEachPart + name.size() + value.size();
  }
  return bytes;
}

LoopOptions for_one_thread(const LoopOptions& options) {
  const auto share = [&](std::size_t all) { return (all - 1) / options.socket_threads + 1; };
  return {.cluster_secret = options.cluster_secret,
          .encrypt_node_links = options.encrypt_node_links,
          .handshake_timeout = options.handshake_timeout,
          .handshake_threads = 1,
          .max_strangers = share(options.max_strangers),
          .max_unfinished_handshakes = share(options.max_unfinished_handshakes)};
}

LoopOptions for_video(const LoopOptions& options) {
  return {.cluster_secret = options.cluster_secret,
          .encrypt_node_links = options.encrypt_node_links,
          .handshake_timeout = options.handshake_timeout,
          .handshake_threads = 0,
          .gather_time = options.gather_time / 4};
}

void add(Traffic& sum, const Traffic& part) {
  sum.bytes_sent += part.bytes_sent;
  sum.bytes_received += part.bytes_received;
  sum.writes += part.writes;
  sum.connections += part.connections;
}

}  // namespace

// One link's state that both threads use.
struct SocketThreads::Shared {
  std::shared_ptr<const SocketGauge> gauge;
  std::atomic<int> unhandled_messages = 0;
};

struct SocketThreads::Order {
  enum class Kind : std::uint8_t { kAdopt, kDial, kSend, kClose, kReset };
  Kind kind;
  LinkId link;
  Bytes message;  // Or the address to dial.
  Encoding encoding{};
  int socket = -1;
};

struct SocketThreads::Event {
  enum class Kind : std::uint8_t { kAccepted, kMessage, kOpen, kVideo, kEnd };
  Kind kind;
  LinkId link;
  std::string message;
  Encoding encoding{};
  std::unique_ptr<Grant> grant;  // Null if a node was accepted.
  std::shared_ptr<Shared> shared;
  Slice video;
};

class SocketThreads::Thread final : ViewerLinkHandler, Actor {
 public:
  Thread(SocketThreads& owner, const LoopOptions& options, ViewerPort port)
      : owner_(owner), loop_(for_one_thread(options)) {
    if (port.http) port.http = std::bind_front(&Thread::ask_home, this);
    adopt_ = loop_.serve_viewers(std::move(port), *this);
    start("sockets");
  }

  Thread(SocketThreads& owner, const LoopOptions& options)
      : owner_(owner), loop_(for_video(options)) {
    start("video");
  }

  struct ForEdges {};
  Thread(SocketThreads& owner, const LoopOptions& options, ForEdges /*purpose*/)
      : owner_(owner), loop_(for_one_thread(options)), adopt_(loop_.serve_nodes(*this)) {
    start("video");
  }

  ~Thread() override {
    loop_.post([this] { loop_.stop(); });
  }

  // These are for the home's thread.
  void order(Order order) {
    if (order.kind == Order::Kind::kAdopt) ++sockets_given_;
    collected_.push_back(std::move(order));
  }

  void hand_over() {
    if (collected_.empty()) return;
    std::unique_lock lock(mutex_);
    if (!handed_.empty()) {
      std::ranges::move(collected_, std::back_inserter(handed_));
      return collected_.clear();
    }
    handed_.swap(collected_);
    lock.unlock();
    loop_.post([] {});
  }

  void make_room() {
    loop_.post([this] { loop_.make_room(); });
  }

  void compose(LinkId link, EventLoop::Compose make) {
    loop_.post(
        [this, link, make = std::move(make)]() mutable { loop_.compose(link, std::move(make)); });
  }

  Duration time() const {
    timespec time{};
    clock_gettime(clock_, &time);
    return time.tv_sec * 1s + time.tv_nsec / 1000 * 1us;
  }

  std::uint64_t sockets() const { return sockets_given_ - sockets_ended_; }
  std::size_t room_for_greetings() const { return loop_.room_for_greetings(); }
  Time unread_since() const { return loop_.unread_since(); }

  LoopCounters counters() const {
    const std::scoped_lock lock(mutex_);
    return counters_;
  }

 private:
  // Nothing limits what waits for the home, as a stream server stops when it hears no orders.
  class Video final : public VideoLinkHandler {
   public:
    explicit Video(Thread& thread) : thread_(thread) {}

    void on_open(Time /*now*/, LinkId link) override {
      const auto& shared = thread_.links_.at(link);
      shared->gauge = thread_.loop_.gauge(link);
      thread_.events_.push_back({.kind = Event::Kind::kOpen, .link = link, .shared = shared});
    }
    void on_video(Time /*now*/, LinkId link, const Slice& message) override {
      thread_.events_.push_back({.kind = Event::Kind::kVideo, .link = link, .video = message});
    }
    void on_close(Time now, LinkId link) override { thread_.on_close(now, link); }

   private:
    Thread& thread_;
  };

  void start(const char* name) {
    loop_.add(*this);
    thread_ = std::jthread([this, name] {
      pthread_setname_np(pthread_self(), name);
      loop_.run();
    });
    pthread_getcpuclockid(thread_.native_handle(), &clock_);
  }

  void on_viewer(Time /*now*/, LinkId link, const Grant& grant) override {
    announce(link, std::make_unique<Grant>(grant));
  }

  void on_open(Time /*now*/, LinkId link) override { announce(link, nullptr); }

  void announce(LinkId link, std::unique_ptr<Grant> grant) {
    const auto& shared = links_[link] = std::make_shared<Shared>();
    shared->gauge = loop_.gauge(link);
    events_.push_back({.kind = Event::Kind::kAccepted,
                       .link = link,
                       .grant = std::move(grant),
                       .shared = shared});
  }

  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override {
    const auto found = links_.find(link);
    if (found == links_.end()) return;
    // The home closes it, so that a handler can first say why.
    if (++found->second->unhandled_messages > kMostUnhandledMessages) return on_close(now, link);
    events_.push_back({Event::Kind::kMessage, link, std::string(message), encoding});
  }

  void on_close(Time /*now*/, LinkId link) override {
    if (links_.erase(link) == 1) events_.push_back({Event::Kind::kEnd, link});
  }

  void ask_home(const HttpRequest& request, HttpReply reply) {
    const std::size_t bytes = memory_of(request);
    if (owner_.waiting_request_bytes_ + bytes > kMostWaitingRequestBytes) {
      HttpResponse refusal = text_response(503, "Busy: try again shortly");
      refusal.allow_any_origin = true;
      return reply(std::move(refusal));
    }
    owner_.waiting_request_bytes_ += bytes;
    owner_.home_.post_errand([this, request, bytes, reply = std::move(reply)] {
      owner_.waiting_request_bytes_ -= bytes;
      const HttpReply relay = [this, reply](HttpResponse response) {
        loop_.post_errand(
            [reply, response = std::move(response)]() mutable { reply(std::move(response)); });
      };
      answer(owner_.http_, request, relay, owner_.log_);
    });
  }

  Time poll(Time /*now*/) override {
    const LoopCounters counters = loop_.counters();
    sockets_ended_ = sockets_adopted_ - counters.http.connections - counters.viewers.connections;
    {
      const std::scoped_lock lock(mutex_);
      counters_ = counters;
      taken_.swap(handed_);
    }
    for (std::size_t index = 0; index < taken_.size(); ++index) {
      if (index + kOrdersForeseen < taken_.size()) prefetch_for(taken_[index + kOrdersForeseen]);
      obey(taken_[index]);
    }
    const bool has_written = !taken_.empty();
    taken_.clear();
    if (!events_.empty()) {
      owner_.home_.post([this, events = std::make_shared<std::vector<Event>>(std::exchange(
                                   events_, {}))] { owner_.deliver(*this, *events); });
    }
    // The counters miss this turn's writes until the next turn.
    return has_written ? EventLoop::now() + 100ms : kNever;
  }

  void prefetch_for(const Order& order) const {
    fetch_early(order.message.get(), sizeof(Parcel));
    loop_.expect_send(order.link);
  }

  void obey(Order& order) {
    switch (order.kind) {
      case Order::Kind::kAdopt:
        ++sockets_adopted_;
        return adopt_(order.link, order.socket);
      case Order::Kind::kDial:
        links_[order.link] = std::make_shared<Shared>();
        return loop_.dial_for_video(order.link, order.message->joined(), video_);
      case Order::Kind::kSend:
        return loop_.send(order.link, order.encoding, std::move(order.message));
      case Order::Kind::kClose:
        links_.erase(order.link);
        return loop_.close(order.link);
      case Order::Kind::kReset:
        links_.erase(order.link);
        return loop_.reset(order.link);
    }
  }

  // The home's.
  std::vector<Order> collected_;
  std::uint64_t sockets_given_ = 0;
  clockid_t clock_{};

  alignas(64) mutable std::mutex mutex_;
  std::vector<Order> handed_;
  LoopCounters counters_;
  std::atomic<std::uint64_t> sockets_ended_ = 0;

  // This thread's.
  alignas(64) SocketThreads& owner_;
  Video video_{*this};
  EventLoop loop_;
  EventLoop::Adopt adopt_;
  std::uint64_t sockets_adopted_ = 0;
  std::vector<Order> taken_;
  std::vector<Event> events_;
  boost::unordered_flat_map<LinkId, std::shared_ptr<Shared>> links_;
  std::jthread thread_;  // Last, so that it ends before all that it uses.
};

SocketThreads::SocketThreads(EventLoop& home, const LoopOptions& options, const ViewerPort& port,
                             ViewerLinkHandler& handler)
    : home_(home), http_(port.http), handler_(handler), viewers_(&handler) {
  threads_.push_back(std::make_unique<Thread>(*this, options));
  while (threads_.size() <= options.socket_threads) {
    threads_.push_back(std::make_unique<Thread>(*this, options, port));
  }
}

SocketThreads::SocketThreads(EventLoop& home, const LoopOptions& options, LinkHandler& edges)
    : home_(home), handler_(edges) {
  while (threads_.size() < options.socket_threads) {
    threads_.push_back(std::make_unique<Thread>(*this, options, Thread::ForEdges{}));
  }
}

SocketThreads::~SocketThreads() { hand_over(); }

void SocketThreads::adopt(LinkId link, int socket) {
  const auto first = threads_.begin() + (viewers_ != nullptr ? 1 : 0);
  Thread& thread = **std::ranges::min_element(first, threads_.end(), {}, &Thread::sockets);
  thread.order({.kind = Order::Kind::kAdopt, .link = link, .socket = socket});
}

void SocketThreads::dial_for_video(LinkId link, const Address& address, VideoLinkHandler& handler) {
  routes_.emplace(link, Route{.thread = threads_.front().get(), .video = &handler});
  threads_.front()->order({Order::Kind::kDial, link, make_bytes(address)});
}

void SocketThreads::send(LinkId link, Encoding encoding, Bytes&& message) {
  const auto found = routes_.find(link);
  if (found == routes_.end()) return;
  found->second.sent_bytes += message->size();
  found->second.thread->order({Order::Kind::kSend, link, std::move(message), encoding});
}

void SocketThreads::compose(LinkId link, EventLoop::Compose make) {
  routes_.at(link).thread->compose(link, std::move(make));
}

bool SocketThreads::end(LinkId link, bool by_reset) {
  const auto found = routes_.find(link);
  if (found == routes_.end()) return false;
  found->second.thread->order({by_reset ? Order::Kind::kReset : Order::Kind::kClose, link});
  routes_.erase(found);
  return true;
}

const SocketThreads::Route* SocketThreads::open_route(LinkId link) const {
  const auto found = routes_.find(link);
  return found == routes_.end() || !found->second.shared ? nullptr : &found->second;
}

std::size_t SocketThreads::backlog_bytes(LinkId link) const {
  const Route* route = open_route(link);
  return route == nullptr ? 0 : route->shared->gauge->backlog_bytes();
}

std::optional<PathState> SocketThreads::path(LinkId link) const {
  const Route* route = open_route(link);
  return route == nullptr ? std::nullopt : route->shared->gauge->path(route->sent_bytes);
}

std::string SocketThreads::peer_host(LinkId link) const {
  const Route* route = open_route(link);
  return route == nullptr ? "" : route->shared->gauge->peer_host();
}

void SocketThreads::hand_over() {
  for (const auto& thread : threads_) thread->hand_over();
}

void SocketThreads::make_room() {
  for (const auto& thread : threads_) thread->make_room();
}

// That of the thread which is to get the next.
std::size_t SocketThreads::room_for_greetings() const {
  return (*std::ranges::min_element(threads_, {}, &Thread::sockets))->room_for_greetings();
}

Time SocketThreads::posted_until(Time now) const {
  for (const auto& thread : threads_) now = std::min(now, thread->unread_since());
  return now;
}

void SocketThreads::add_counters_to(LoopCounters& counters) const {
  for (const auto& thread : threads_) {
    const LoopCounters part = thread->counters();
    add(counters.nodes, part.nodes);
    add(counters.viewers, part.viewers);
    add(counters.http, part.http);
    counters.rejected_peers += part.rejected_peers;
    counters.greeting_time += part.greeting_time;
  }
}

std::vector<Duration> SocketThreads::times() const {
  std::vector<Duration> times;
  std::ranges::transform(threads_, std::back_inserter(times), &Thread::time);
  return times;
}

void SocketThreads::deliver(Thread& from, std::vector<Event>& events) {
  const Time now = EventLoop::now();
  for (Event& event : events) {
    if (event.kind == Event::Kind::kAccepted) {
      routes_.emplace(event.link, Route{&from, std::move(event.shared)});
      event.grant ? viewers_->on_viewer(now, event.link, *event.grant)
                  : handler_.on_open(now, event.link);
      continue;
    }
    const auto found = routes_.find(event.link);
    if (found == routes_.end()) continue;
    Route& route = found->second;
    if (event.kind == Event::Kind::kMessage) {
      --route.shared->unhandled_messages;
      handler_.on_message(now, event.link, event.encoding, event.message);
    } else if (event.kind == Event::Kind::kVideo) {
      route.video->on_video(now, event.link, event.video);
    } else if (event.kind == Event::Kind::kOpen) {
      route.shared = std::move(event.shared);
      route.video->on_open(now, event.link);
    } else {
      LinkHandler& handler =
          route.video != nullptr ? static_cast<LinkHandler&>(*route.video) : handler_;
      end(event.link, false);
      handler.on_close(now, event.link);
    }
  }
}

}  // namespace convoy::net
