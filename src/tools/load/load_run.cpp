#include "tools/load/load_run.h"
#include "tools/check/fault.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <fstream>

#include "adapters/auth/key_folder.h"
#include "adapters/memory/allocator.h"
#include "tools/load/audience.h"
#include "tools/load/recorder.h"
#include "tools/load/stream_census.h"
#include "tools/load/worker.h"

namespace convoy::load {
namespace {

using WallClock = std::chrono::system_clock;

constexpr Duration kMapPatience = 10s;
constexpr Duration kThreadStartUp = 200ms;
constexpr Duration kTick = 100ms;
// A stop costs about a second of play, so a crowd's must be spread (journal/the-end-of-a-run.md).
constexpr Duration kBetweenStops = 100us;
// Under half a core, so that a burst finds room.
constexpr std::size_t kViewersPerThread = 1500;
constexpr std::size_t kBytesPerViewer = 24 << 10;

std::size_t viewers_per_process() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  // A viewer has a connection and a standby, and the census needs some too.
  return limit.rlim_max / 20 * 9;
}

Duration end_of(const Trace& trace, Duration at_least) {
  return std::chrono::ceil<std::chrono::seconds>(std::max({trace.end(), at_least, Duration(1s)}));
}

std::uint32_t parts_for(const AudienceForecast& audience) {
  return 1 + audience.peak_viewers / viewers_per_process();
}

bool is_edge_of(const NodeConfig& node, const std::string& zone) {
  return node.role == "edge" && node.zone == zone;
}

// A zone's students begin with what one of its own edges knows.
std::vector<Address> map_sources(const Config& config, const std::string& zone) {
  if (!config.proxy.url.empty()) return {proxy_address(config)};
  std::vector<Address> edges = config.cluster.edges;
  const auto is_own = [&](const Address& address) {
    return !zone.empty() && std::ranges::any_of(config.nodes, [&](const auto& entry) {
      return is_edge_of(entry.second, zone) && with_defaults(entry.second).advertise == address;
    });
  };
  std::ranges::rotate(edges, std::ranges::find_if(edges, is_own));
  return edges;
}

// Runs on the caller's thread: follows the map, counts streams and reports progress, while the
// workers play.
class LoadRun final : Actor {
 public:
  LoadRun(const Config& config, const Trace& trace, const LoadOptions& options)
      : config_(config),
        trace_(trace),
        options_(options),
        end_(end_of(trace, options.at_least)),
        audience_(forecast_audience(trace, end_)),
        tls_(config.tls.certificate.empty() && config.proxy.url.empty()
                 ? nullptr
                 : net::make_client_tls(config.tls.authority)),
        mint_{auth::TokenKeys::load(auth::KeyFolder{config.keys.folder}.token_keys()),
              options.student_prefix,
              std::max(options.start.value_or(WallClock::now()), WallClock::now()) + end_ + 1h},
        follower_(loop_, map_sources(config, options.zone), tls_, mint_.issue("map"),
                  [this](const HeardMap& map) { learn(map); }) {
    refuse_impossible_run();
    // Now, because reading the system's certificates would make the workers start late.
    while (workers_tls_.size() < thread_count()) {
      workers_tls_.push_back(tls_ ? net::make_unshared_client_tls(config.tls.authority) : nullptr);
    }
    const std::size_t viewers_each = audience_.peak_viewers / options.part.count / thread_count();
    memory::reserve_huge_pages(viewers_each * kBytesPerViewer / memory::kSegmentBytes *
                               thread_count());
    if (!options.record.empty()) {
      record_.open(options.record);
      record_ << kRecordHeader;
      check_record();
    }
    for (const auto& [name, node] : config.nodes) {
      const Address address = with_defaults(node).advertise;
      result_.nodes[name] = {node.role, address, check::shard_of(address, config.store.shards),
                             node.zone};
    }
  }

  Measurement run() && {
    map_deadline_ = net::EventLoop::now() + kMapPatience;
    loop_.add(follower_);
    loop_.add(*this);
    if (options_.stop_on_signal) loop_.on_signal([this] { interrupted_ = true; });
    loop_.run();
    if (!map_) {
      throw std::runtime_error(
          fmt::format("no map from the cluster ({}); is it running?", follower_.problem()));
    }
    start(*map_);
    loop_.run();
    for (const auto& worker : workers_) worker->add_results(result_, config_);
    workers_.clear();
    if (record_.is_open()) check_record();
    result_.end = end_;
    if (census_) result_.servers = census_->counts();
    if (edge_census_) result_.edges = edge_census_->counts();
    return std::move(result_);
  }

 private:
  void refuse_impossible_run() const {
    if (config_.cluster.edges.empty() && config_.proxy.url.empty())
      throw std::runtime_error("cluster.edges names no edge");
    const auto is_own = [&](const auto& entry) { return is_edge_of(entry.second, options_.zone); };
    if (!options_.zone.empty() && std::ranges::none_of(config_.nodes, is_own)) {
      throw std::runtime_error("the config lists no edge in the zone " + options_.zone);
    }
    if (trace_.rows.empty()) throw std::runtime_error("the trace has no play to replay");
    if (parts_for(audience_) > options_.part.count) {
      throw std::runtime_error(fmt::format(
          "the trace has {} viewers at once, and the limit on open files allows {} in a process; "
          "raise it, or run {} processes with --part",
          audience_.peak_viewers, viewers_per_process(), parts_for(audience_)));
    }
    for (const StudentId& student : trace_.students) {
      try {
        // Plain short names always fit, and minting takes too long to try millions.
        const auto plain = [](char c) { return c > ' ' && c <= '~'; };
        const bool fits = student.size() + mint_.prefix.size() <= auth::kMaxStudentBytes;
        if (!fits || !std::ranges::all_of(student, plain)) mint_.issue(student);
      } catch (const std::exception& error) {
        throw std::runtime_error(fmt::format("student {:?}: {}", student, error.what()));
      }
    }
  }

  void check_record() {
    if (!record_.flush()) throw std::runtime_error("cannot write " + options_.record.string());
  }

  void learn(const HeardMap& map) {
    map_ = map;
    for (const auto& [name, edge] : map.published.map.nodes) {
      KnownNode& known = result_.nodes[name];
      known.role = "edge";
      known.address = edge.address;
      if (known.zone.empty()) known.zone = edge.zone;
    }
    for (const auto& worker : workers_) worker->learn(map);
  }

  void start(const HeardMap& map) {
    const auto wall_now = WallClock::now();
    const auto wall_start = options_.start.value_or(wall_now + kThreadStartUp);
    if (wall_start < wall_now) throw std::runtime_error("--start has passed; choose a later one");
    start_ = net::EventLoop::now() + std::chrono::round<Duration>(wall_start - wall_now);
    result_.start_unix_micros = std::chrono::round<Duration>(wall_start.time_since_epoch()).count();
    result_.trace_rows = trace_.rows.size();
    result_.timeshift = options_.timeshift;
    result_.top_lecture = audience_.top_lecture;
    result_.part_count = options_.part.count;
    result_.parts = {options_.part.index};
    start_workers(map);
    if (options_.part.index == 0) {
      start_census(census_, NodeRole::kStream, "stream");
      start_census(edge_census_, NodeRole::kEdge, "edge");
    }
    if (options_.on_start) options_.on_start(start_);
  }

  std::uint32_t thread_count() const {
    if (options_.threads > 0) return options_.threads;
    const std::uint32_t needed =
        1 + audience_.peak_viewers / options_.part.count / kViewersPerThread;
    return std::min(needed, options_.cores);
  }

  check::Rules rules() const {
    check::Rules rules{.frame_bytes = config_.library.frame_bytes,
                       .fresh_store = options_.fresh_store,
                       .tracked_lectures = audience_.busy_lectures,
                       .first_frames = trace_.first_frames};
    for (const auto& [name, node] : result_.nodes) {
      if (node.role == "edge" && !node.zone.empty() && node.zone == options_.zone) {
        rules.own_edges.insert(node.address);
      }
    }
    return rules;
  }

  void start_workers(const HeardMap& map) {
    const Share part = options_.part;
    const std::uint32_t threads = thread_count();
    // Real viewers bring their own processors. These must leave most of a machine to the cluster.
    const std::uint32_t handshake_threads =
        std::min({options_.cores / 8, options_.cores / 2 / threads, 4U});
    for (std::uint32_t thread = 0; thread < threads; ++thread) {
      SwarmSettings settings{.start = start_,
                             .end = end_,
                             .wind_down = std::max<Duration>(
                                 kShortestWindDown, audience_.peak_viewers * kBetweenStops),
                             .share = {part.index + part.count * thread, part.count * threads},
                             .zone = options_.zone,
                             .timeshift = options_.timeshift,
                             .round_trip = map.round_trip,
                             .rules = rules(),
                             .record = record_.is_open() ? &record_ : nullptr};
      workers_.push_back(std::make_unique<Worker>(trace_, std::move(settings), mint_,
                                                  workers_tls_[thread], handshake_threads, map,
                                                  !config_.multicast.networks.empty()));
    }
  }

  void start_census(std::optional<StreamCensus>& census, NodeRole role,
                    std::string_view role_name) {
    std::vector<Address> addresses;
    for (const std::string& name : nodes_with_role(config_, role_name)) {
      addresses.push_back(admin_address(config_.nodes.at(name)));
    }
    if (addresses.empty()) return;
    loop_.add(census.emplace(loop_, role, addresses, mint_.keys.issue_admin("load", mint_.expiry),
                             net::make_client_tls_trusting(
                                 auth::KeyFolder{config_.keys.folder}.authority().certificate()),
                             audience_.top_lecture, start_));
  }

  Time poll(Time now) override {
    const bool stopping = interrupted_ || options_.stop.stop_requested();
    if (workers_.empty()) {
      if (map_ || stopping || now > map_deadline_) loop_.stop();
      return now + kTick;
    }
    const Duration time = now - start_;
    if (stopping && time + 1s < end_) {
      end_ = std::max<Duration>(std::chrono::ceil<std::chrono::seconds>(time), 0s);
      for (const auto& worker : workers_) worker->wind_down(start_ + end_);
    }
    if (time > reported_ + 1s + kTick && reported_ < end_) report_progress(time);
    if (std::ranges::all_of(workers_, &Worker::done)) loop_.stop();
    return now + kTick;
  }

  void report_progress(Duration time) {
    reported_ = std::chrono::floor<std::chrono::seconds>(time);
    Progress progress{.time = reported_, .end = end_};
    for (const auto& worker : workers_) worker->add_progress(progress);
    if (census_) progress.streams = census_->streams_now();
    if (options_.on_progress) options_.on_progress(progress);
  }

  const Config& config_;
  const Trace& trace_;
  const LoadOptions& options_;
  Duration end_;
  AudienceForecast audience_;
  net::Tls tls_;
  std::vector<net::Tls> workers_tls_;
  TokenMint mint_;
  std::ofstream record_;
  net::EventLoop loop_;
  MapFollower follower_;
  std::optional<HeardMap> map_;
  std::optional<StreamCensus> census_;
  std::optional<StreamCensus> edge_census_;
  std::vector<std::unique_ptr<Worker>> workers_;
  Time map_deadline_;
  Time start_;
  Duration reported_{};
  bool interrupted_ = false;
  Measurement result_;
};

}  // namespace

std::string format_progress(const Progress& progress) {
  std::string line = fmt::format("{:>5}/{} s {:>7} viewers {:>7.0f} playing", progress.time / 1s,
                                 progress.end / 1s, progress.viewers, progress.playing);
  if (progress.streams) line += fmt::format(" {:>7.0f} streams", *progress.streams);
  if (progress.streams && progress.playing >= 1) {
    line += fmt::format(" ({:.1f}%)", 100 * *progress.streams / progress.playing);
  }
  if (progress.refused > 0) line += fmt::format(", {} refused", progress.refused);
  if (progress.possible_violations > 0) {
    line += fmt::format(", {} possible violations", progress.possible_violations);
  }
  if (progress.lag > 20ms) line += fmt::format(", generator {} ms late", progress.lag / 1ms);
  return line;
}

Measurement run_load(const Config& config, const Trace& trace, const LoadOptions& options) {
  return LoadRun(config, trace, options).run();
}

}  // namespace convoy::load
