#include "app/node/node.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <systemd/sd-daemon.h>

#include "adapters/auth/key_folder.h"
#include "adapters/machine/machine_meter.h"
#include "adapters/net/stall.h"
#include "app/node/edge_threads.h"
#include "app/node/membership.h"
#include "app/node/node_identity.h"
#include "app/node/numbers.h"
#include "app/site/token_refusal.h"

namespace convoy::node {
namespace {

// Saves wake-ups, for as much delay at most (journal/wake-ups.md).
constexpr Duration kGatherTime = 4ms;

constexpr Duration kReviewPeriod = 100ms;
constexpr int kIdleReviewPeriods = 10;
// Even an empty node waits until the map that leaves it out has reached everyone.
constexpr Duration kShortestDrain = 1500ms;
// What systemd is asked to allow beyond the drain, before it kills the process.
constexpr Duration kTimeToExit = 30s;

auth::KeyFolder keys_of(const Config& config) {
  if (config.keys.folder.empty()) throw std::runtime_error("the config needs keys.folder");
  return {config.keys.folder};
}

net::LoopOptions loop_options(const Config& config, const NodeConfig& node) {
  net::LoopOptions options{
      .cluster_secret = auth::read_cluster_secret(keys_of(config).cluster_secret()),
      .encrypt_node_links = config.cluster.encrypt};
  if (node.role == "edge" || node.role == "store") options.gather_time = kGatherTime;
  if (node.role == "edge")
    return with_edge_threads(std::move(options), config, with_defaults(node), find_cores());
  if (node.role != "stream") return options;
  options.gather_time = kGatherTime / 2;  // Nothing warns it of a start.
  return with_stream_threads(std::move(options), config, with_defaults(node), find_cores());
}

double seconds_in(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

}  // namespace

std::uint32_t Context::capacity() const { return configured_capacity(config, addresses); }

std::vector<Address> Context::store_seeds() const {
  std::vector<Address> seeds;
  for (const auto& shard : config.store.shards)
    seeds.insert(seeds.end(), shard.begin(), shard.end());
  return seeds;
}

MemberConfig Context::membership(NodeRole role) const {
  MemberConfig member = membership_of(config, name, role, addresses);
  member.condition = &condition;
  const auto greeting = [&loop = loop] { return loop.counters().greeting_time; };
  const auto meter = std::make_shared<machine::MachineMeter>(
      net::EventLoop::now(), host_of(member.self.admin_address),
      role == NodeRole::kEdge ? machine::MachineMeter::Greeting(greeting) : nullptr);
  member.machine = [meter](Time now) { return meter->read(now); };
  return member;
}

Node::Node(const std::string& name, const Config& config, const NodeConfig& addresses,
           MakeService make_service)
    : loop_(loop_options(config, addresses)),
      tokens_(keys_of(config).token_keys()),
      context_{name, config, with_defaults(addresses), loop_, tokens_, condition_},
      admin_tls_(make_node_tls(config, context_.addresses)),
      service_(make_service(context_)),
      started_(net::EventLoop::now()) {
  loop_.listen_http(
      context_.addresses.admin_listen,
      [this](const net::HttpRequest& request, const net::HttpReply& reply) {
        reply(serve_admin(request));
      },
      admin_tls_, service_->admin_links());
  loop_.add(*this);
  loop_.on_signal([this] { begin_drain(); });
}

void Node::check_keys(const Config& config) {
  auth::read_cluster_secret(keys_of(config).cluster_secret());
  const auth::TokenKeyFile tokens(keys_of(config).token_keys());
}

void Node::run() {
  const NodeConfig& at = context_.addresses;
  spdlog::info("{} {} listens on {} as {}, with its admin port on {}", at.role, context_.name,
               at.listen, at.advertise, at.admin_listen);
  next_review_ = review_by_ = net::EventLoop::now();
  loop_.run();
  spdlog::info("stopped");
}

void Node::begin_drain() {
  if (drain_began_ || !service_->begin_drain()) return loop_.stop();
  spdlog::info("told to stop: moving a load of {} to other nodes first", service_->load());
  drain_began_ = net::EventLoop::now();
  const Duration needed = context_.config.cluster.drain_seconds * 1s + kTimeToExit;
  sd_notify(0, fmt::format("EXTEND_TIMEOUT_USEC={}", needed / 1us).c_str());
}

void Node::watch_drain(Duration spent) {
  const bool out_of_time =
      to_seconds(spent) >= context_.config.cluster.drain_seconds * service_->drain_share();
  if (service_->load() == 0 && (out_of_time || spent >= kShortestDrain)) {
    spdlog::info("drained in {:.1f} s", to_seconds(spent));
    loop_.stop();
  } else if (out_of_time) {
    spdlog::warn("the drain ran out of time: {} recover as after a crash", service_->load());
    loop_.stop();
  }
}

std::optional<std::string> Node::obstacle() {
  return drain_began_ ? "stopping" : service_->obstacle();
}

bool Node::review_condition() {
  const Condition before = condition_;
  if (std::string current = obstacle().value_or(""); current != condition_.obstacle) {
    spdlog::info("{}", current.empty() ? "ready" : "not ready: " + current);
    condition_.obstacle = std::move(current);
  }
  service_->describe(condition_);
  return condition_ != before;
}

Time Node::poll(Time now) {
  if (now < next_review_) return review_by_;
  const Duration stall = now - review_by_;
  longest_stall_ = std::max(longest_stall_, stall);
  if (stall > net::kStall) spdlog::warn("the process stalled for {} ms", stall / 1ms);

  const bool changed = review_condition();
  if (drain_began_) watch_drain(now - *drain_began_);
  next_review_ = now + kReviewPeriod;
  // An idle node is reviewed when something else wakes it, as each beat to the director does.
  const bool idle = condition_.obstacle.empty() && service_->load() == 0;
  review_by_ = idle ? now + kIdleReviewPeriods * kReviewPeriod : next_review_;
  return changed ? now : review_by_;  // Another turn tells the director.
}

net::HttpResponse Node::serve_admin(const net::HttpRequest& request) {
  if (request.path == "/healthz") return net::text_response(200, "alive");
  review_condition();  // Whoever is told "ready" may ask the director next.
  if (request.path == "/readyz") {
    const std::string& problem = condition_.obstacle;
    return problem.empty() ? net::text_response(200, "ready") : net::text_response(503, problem);
  }
  if (!request.is_confidential && context_.config.cluster.encrypt) {
    return net::text_response(403, "use https://, and trust what `convoy keys authority` prints");
  }
  if (auto response = service_->serve_public(request)) return *response;
  const auth::AdminVerdict verdict = tokens_.judge_admin(request.bearer_token());
  if (const auto* fault = std::get_if<TokenFault>(&verdict)) {
    const std::string advice = fmt::format(
        "the token is refused as {}: make one with `convoy token NAME --monitor`", fault->code);
    return refuse_token({fault->code, advice});
  }
  if (request.method != "GET" && std::get<auth::Scope>(verdict) != auth::Scope::kOperate) {
    return net::text_response(403, "this token may only read: use `convoy token NAME --admin`");
  }
  if (request.path == "/metrics") {
    return {.content_type = "text/plain; version=0.0.4",
            .body = measure(std::nullopt).to_metrics(context_.addresses.role, context_.name)};
  }
  if (request.path == "/v1/stats") {
    std::optional<LectureId> lecture;
    if (const auto asked = request.query.find("lecture"); asked != request.query.end()) {
      lecture = parse_number<LectureId>(asked->second);
      if (!lecture) return net::text_response(400, "lecture must be a number");
    }
    nlohmann::json stats = measure(lecture).to_json();
    stats["name"] = context_.name;
    stats["role"] = context_.addresses.role;
    return {.body = stats.dump()};
  }
  return service_->serve_operator(request).value_or(net::text_response(404, "no such path"));
}

Readings Node::measure(std::optional<LectureId> lecture) {
  Readings readings;
  service_->measure(readings, lecture);
  const net::LoopCounters& traffic = loop_.counters();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  readings.gauge("ready", obstacle() ? 0 : 1, "1 if the node can serve");
  readings.gauge("load", service_->load(),
                 "An edge's viewers, a stream server's streams, a replica's requests so far, or 1 "
                 "for the elected director");
  readings.gauge("uptime_seconds", to_seconds(net::EventLoop::now() - started_),
                 "Time since the process started");
  readings.counter("cpu_seconds", seconds_in(usage.ru_utime) + seconds_in(usage.ru_stime),
                   "Processor time used");
  readings.gauge("longest_stall_seconds", to_seconds(longest_stall_),
                 "The latest that a timer has run so far");
  readings.gauge("node_links", traffic.nodes.connections, "Open links to other nodes");
  readings.counter("node_bytes_sent", traffic.nodes.bytes_sent, "Bytes sent to other nodes");
  readings.counter("node_bytes_received", traffic.nodes.bytes_received, "Bytes from other nodes");
  readings.counters("refused_tokens", "reason", tokens_.refusals(), "Tokens and launches refused");
  readings.counter("rejected_peers", traffic.rejected_peers,
                   "Connections with a wrong token or cluster secret");
  return readings;
}

}  // namespace convoy::node
