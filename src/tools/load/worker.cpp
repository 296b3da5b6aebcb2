#include "tools/load/worker.h"

#include <ctime>
#include <numeric>
#include <random>

#include "adapters/auth/key_folder.h"
#include "tools/load/lectures.h"

namespace convoy::load {
namespace {

// Waking costs as much as two messages. A frame may seem this much later than it came, which can
// add a violation to a report, or hide one that is smaller than this.
constexpr Duration kTurn = 4ms;

Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

Duration clock_offset_of(const HeardMap& map) {
  return map.published.clock - map.heard.time_since_epoch();
}

// The share of a core used in the busiest ten seconds.
double peak_use(std::span<const Duration> by_second) {
  constexpr std::size_t kSpan = 10;
  Duration peak{};
  for (std::size_t first = 0; first < by_second.size(); ++first) {
    const auto span = by_second.subspan(first, std::min(kSpan, by_second.size() - first));
    peak = std::max(peak, std::accumulate(span.begin(), span.end(), Duration{}));
  }
  return to_seconds(peak) /
         static_cast<double>(std::clamp<std::size_t>(by_second.size(), 1, kSpan));
}

}  // namespace

std::string TokenMint::issue(const StudentId& student) const {
  return keys.issue_viewer({.student = prefix + student, .made_up = !prefix.empty()}, expiry);
}

Worker::Worker(const Trace& trace, SwarmSettings settings, const TokenMint& mint,
               const net::Tls& tls, std::size_t handshake_threads, const HeardMap& map,
               bool multicast)
    : trace_(trace),
      mint_(mint),
      start_(settings.start),
      zone_(settings.zone),
      loop_({.cluster_secret = auth::random_secret(),
             .edge_tls = tls,
             .handshake_timeout = 30s,  // A player times its own attempts.
             .handshake_threads = handshake_threads,
             .gather_time = kTurn}),
      router_(map.published.map),
      clock_offset_(clock_offset_of(map)),
      tuned_(loop_, receiver_, std::random_device()()),
      swarm_(multicast ? static_cast<Network&>(tuned_) : loop_, trace, *this,
             with_own_record(std::move(settings))),
      probe_(loop_, start_, [this](Time now, Duration lag) { swarm_.note_read_lag(now, lag); }),
      second_start_(start_) {
  loop_.add(swarm_);
  if (multicast) {
    loop_.add(tuned_);
    loop_.watch(receiver_.descriptor(), [this](Time now) { receiver_.read(now); });
  }
  loop_.add(probe_);
  loop_.add(*this);
  thread_ = std::jthread([this] {
    loop_.run();
    done_ = true;
  });
}

Worker::~Worker() { loop_.stop(); }

SwarmSettings Worker::with_own_record(SwarmSettings settings) {
  if (settings.record != nullptr) settings.record = &record_.emplace(*settings.record);
  return settings;
}

void Worker::learn(const HeardMap& map) {
  loop_.post([this, map] {
    if (map.published.map != router_.map()) router_.replace(map.published.map);
    clock_offset_ = clock_offset_of(map);
  });
}

void Worker::wind_down(Time when) {
  loop_.post([this, when] { swarm_.wind_down(when); });
}

wire::Route Worker::route(Time now, GroupKey group, const StudentId& student, Frame start) {
  // MapFollower passes on no map without an edge.
  return router_
      .route_for_page(student, now.time_since_epoch() + clock_offset_, {group, zone_},
                      trace_.frames_of(group.lecture), start)
      .value_or(wire::Route{});
}

Time Worker::poll(Time now) {
  if (now >= second_start_ + 1s || swarm_.done()) close_second(now);
  if (swarm_.done()) loop_.stop();
  return second_start_ + 1s;
}

void Worker::close_second(Time now) {
  const Duration second = second_start_ - start_;
  second_start_ = start_ + std::chrono::floor<std::chrono::seconds>(now - start_);
  const std::uint64_t bytes = loop_.counters().viewers.bytes_received + receiver_.bytes_received();
  bytes_.add(second, static_cast<std::int64_t>(bytes - std::exchange(bytes_counted_, bytes)));
  const Duration cpu = thread_cpu_time();
  cpu_by_second_.push_back(cpu - std::exchange(cpu_, cpu));
  if (record_) record_->emit();

  const check::Findings& findings = swarm_.findings();
  Progress progress{
      .viewers = swarm_.viewers(),
      .playing = static_cast<double>(findings.screens_playing),
      .possible_violations = findings.violations.total() + findings.suspicions.size()};
  for (const auto& [reason, count] : findings.refusals) progress.refused += count;
  progress.lag = Duration(swarm_.lag().worst.max(second, now - start_));
  const std::lock_guard lock(mutex_);
  progress_ = progress;
}

void Worker::add_progress(Progress& total) const {
  const std::lock_guard lock(mutex_);
  total.viewers += progress_.viewers;
  total.playing += progress_.playing;
  total.refused += progress_.refused;
  total.possible_violations += progress_.possible_violations;
  total.lag = std::max(total.lag, progress_.lag);
}

void Worker::add_results(Measurement& total, const Config& config) {
  thread_.join();
  total.findings.add(swarm_.findings());
  verify_content(swarm_.findings().ingested, config, total.findings);
  total.lag.add(swarm_.lag());
  total.last_hop_bytes.add(bytes_);
  ++total.threads;
  total.cpu += cpu_;
  total.busiest_thread = std::max(total.busiest_thread, peak_use(cpu_by_second_));
}

}  // namespace convoy::load
