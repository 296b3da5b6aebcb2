#include "tools/load/report.h"

#include <cmath>
#include <regex>

#include "tools/check/fraction.h"
#include "tools/check/verdict.h"

namespace convoy::load {
namespace {

using check::Series;

constexpr double kMicros = 1e6;
constexpr double kCrossCheckTolerance = 0.05;
// A frame read this late uses up a fifth of the margin that steering leaves.
constexpr Duration kUsualLagLimit = 20ms;
constexpr double kBusyLimit = 0.9;

double rounded(double value) { return std::round(value * 1e6) / 1e6; }
double millis(Duration duration) { return rounded(1e3 * to_seconds(duration)); }
Report ratio(double part, double whole) {
  return whole > 0 ? Report(rounded(part / whole)) : Report();
}

Report quantiles(const check::Histogram& histogram) {
  return {{"count", histogram.total},
          {"p50", millis(histogram.quantile(0.5))},
          {"p99", millis(histogram.quantile(0.99))},
          {"p999", millis(histogram.quantile(0.999))},
          {"max", millis(histogram.max)}};
}

Report waits(const std::map<std::string, check::Histogram>& by_name) {
  Report report = Report::object();
  for (const auto& [name, times] : by_name) {
    std::uint64_t slow = 0;
    for (const auto& [micros, count] : times.counts) {
      if (Duration(micros) > check::kSlowStart) slow += count;
    }
    report[name] = quantiles(times);
    report[name]["slow"] = slow;
  }
  return report;
}

Report by_second(const Series& counts) {
  Report report = Report::object();
  for (std::size_t second = 0; second < counts.seconds.size(); ++second) {
    if (counts.seconds[second] > 0) report[std::to_string(second)] = counts.seconds[second];
  }
  return report;
}

Report by_promise(const check::PromiseCounts& counts) {
  Report report;
  for (std::size_t i = 0; i < counts.counts.size(); ++i) {
    report[check::kPromiseNames.at(i)] = counts.counts.at(i);
  }
  return report;
}

class ReportBuilder {
 public:
  ReportBuilder(const Measurement& measurement, const ReportOptions& options)
      : run_(measurement),
        findings_(measurement.findings),
        options_(options),
        to_(std::min(options.to, measurement.end)),
        from_(std::min(options.from, to_)),
        whole_(run_.parts.size() == run_.part_count),
        // The servers' counts cover every part's viewers, and every server must have given them.
        counted_(whole_ && run_.servers.complete()),
        seen_(check::count_streams(findings_.usage)),
        verdict_(check::judge(findings_, options.faults)) {
    for (const auto& [group, usage] : findings_.usage.groups) {
      if (group.lecture != run_.top_lecture) continue;
      top_playing_.add(usage.playing);
      top_seen_.add(seen_.groups.at(group));
    }
    if (whole_) judge_fractions();
  }

  Report build() const {
    Report report = span(from_, to_);
    report["peak_streams"] = peak_streams();
    report["streams_counted_by"] = counted_ ? "stream servers" : "clients";
    std::uint64_t refused = 0;
    for (const auto& [reason, count] : findings_.refusals) refused += count;
    report["refused"] = refused;
    report["refused_by_reason"] = findings_.refusals;
    report["refused_by_second"] = by_second(findings_.refusals_by_time);
    report.update(promises());
    report["failures"] = failures();
    report["students"] = findings_.students;
    report["connections_opened"] = findings_.connections;
    report["handovers"] = {{"offered", findings_.handovers_offered},
                           {"completed", findings_.handovers_completed}};
    report["slow_starts"] = slow_starts();
    report["in_own_zone"]["starts_by_second"] = {{"all", findings_.listed_starts.all.seconds},
                                                 {"own", findings_.listed_starts.own.seconds}};
    report["bytes"] = bytes();
    report["cross_check"] = cross_check();
    report["generator"] = generator();
    report["run"] = {{"start_unix", static_cast<double>(run_.start_unix_micros) / kMicros},
                     {"seconds", to_seconds(run_.end)},
                     {"buffer_seconds", to_seconds(run_.timeshift)},
                     {"parts", run_.part_count},
                     {"parts_merged", run_.parts.size()},
                     {"faults", faults()}};
    report["examples"] = examples();
    report["minutes"] = Report::array();
    for (Duration from{}; from < run_.end; from += 1min) {
      report["minutes"].push_back(span(from, std::min<Duration>(from + 1min, run_.end)));
    }
    return report;
  }

 private:
  const Series& streams() const { return counted_ ? run_.servers.streams : seen_.all; }
  const Series& top_streams() const {
    return counted_ ? run_.servers.top_lecture_streams : top_seen_;
  }

  void judge_fractions() {
    for (const auto& [group, usage] : findings_.usage.groups) {
      Series streams = seen_.groups.at(group);
      if (group.lecture == run_.top_lecture) add_unseen(streams);
      check::judge_fraction(group, usage, streams, run_.end,
                            check::bound_of_habit(options_.habit, run_.timeshift > 0s), fraction_);
    }
    verdict_.violations[check::Promise::kFraction] += fraction_.violations.size();
    std::ranges::copy(fraction_.violations, std::back_inserter(verdict_.examples));
    check::sort_by_time(verdict_.examples);
  }

  // Copies that the servers sent and no client saw count against the lecture too.
  void add_unseen(Series& streams) const {
    for (Duration time{}; time < run_.end; time += 1s) {
      streams.add(
          time, std::llround(top_streams().sum(time, time + 1s) - top_seen_.sum(time, time + 1s)));
    }
  }

  static Report usage(const Series& streams, const Series& playing, Duration from, Duration to) {
    const auto length = static_cast<double>((to - from).count());
    return {{"streams_per_playing_viewer", ratio(streams.sum(from, to), playing.sum(from, to))},
            {"streams", ratio(streams.sum(from, to), length)},
            {"playing_viewers", ratio(playing.sum(from, to), length)}};
  }

  Report span(Duration from, Duration to) const {
    Report report{{"from", to_seconds(from)}, {"to", to_seconds(to)}};
    report["messages_per_viewer_second"] = ratio(findings_.usage.messages.sum(from, to) * kMicros,
                                                 findings_.usage.playing.sum(from, to));
    report.update(usage(streams(), findings_.usage.playing, from, to));
    const double origin = streams().sum(from, to) - run_.servers.memory_streams.sum(from, to);
    report["origin_streams_per_playing_viewer"] =
        counted_ ? ratio(origin, findings_.usage.playing.sum(from, to)) : Report();
    report["top_lecture"] = usage(top_streams(), top_playing_, from, to);
    report["top_lecture"]["lecture"] = run_.top_lecture;
    report["between_zones"] = between_zones(from, to);
    const auto share = [&](const check::OwnZoneShare& counts) {
      return ratio(counts.own.sum(from, to), counts.all.sum(from, to));
    };
    report["in_own_zone"] = {{"frames", share(findings_.listed_frames)},
                             {"starts", share(findings_.listed_starts)}};
    return report;
  }

  Report between_zones(Duration from, Duration to) const {
    if (!whole_ || !run_.edges.complete()) return {};
    const auto length = static_cast<double>((to - from).count());
    return {{"streams", ratio(run_.edges.crossing_streams.sum(from, to), length)},
            {"bytes", std::llround(run_.edges.crossing_bytes.sum(from, to))}};
  }

  Report failures() const {
    Report list = Report::array();
    for (const auto& [time, aftermath] : verdict_.aftermaths) {
      list.push_back({{"time", to_seconds(time)},
                      {"kind", std::ranges::find(options_.faults, time, &check::Fault::at)->kind},
                      {"viewers", aftermath.victims},
                      {"viewers_on_sound_edges", aftermath.victims_on_sound_edges},
                      {"recovery_ms", millis(aftermath.slowest_recovery)},
                      {"longest_freeze_ms", millis(aftermath.longest_freeze)},
                      {"saved_again_ms", millis(aftermath.saved_again)},
                      {"last_slow_save_ms", millis(aftermath.last_slow_save)}});
    }
    return list;
  }

  std::int64_t peak_streams() const {
    if (counted_) return std::llround(run_.servers.peak_streams);
    const auto& seconds = seen_.all.seconds;
    return seconds.empty() ? 0
                           : std::llround(static_cast<double>(std::ranges::max(seconds)) / kMicros);
  }

  Report promises() const {
    return {
        {"violations", by_promise(verdict_.violations)},
        {"rate_violations",
         {{"socket", verdict_.violations[check::Promise::kRate] - verdict_.screen_rate_violations},
          {"screen", verdict_.screen_rate_violations}}},
        {"excused_by_failures", by_promise(verdict_.excused)},
        {"frames_checked", findings_.frames_received},
        {"frames_shown", findings_.frames_shown},
        {"worst_rate_percent",
         {{"socket", rounded(100 * verdict_.worst_socket_rate)},
          {"screen", rounded(100 * verdict_.worst_screen_rate)}}},
        {"first_frame_ms", quantiles(findings_.first_frame)},
        {"first_frame_from_buffer_ms", quantiles(findings_.first_frame_from_buffer)},
        {"actions_overtaken", findings_.overtaken},
        {"save_ms", quantiles(findings_.acknowledgement)},
        {"continues_checked", findings_.continues},
        {"recovery_ms",
         {{"viewers", verdict_.victims},
          {"p50", millis(verdict_.recovery.quantile(0.5))},
          {"max", millis(verdict_.recovery.max)},
          {"rewound", findings_.rewinds}}},
        {"unexplained_outages", verdict_.unexplained_outages},
        {"fraction",
         {{"steady_windows", fraction_.windows},
          {"worst_share_of_bound", rounded(fraction_.worst_share_of_bound)}}},
    };
  }

  Report slow_starts() const {
    return {{"over_ms", millis(check::kSlowStart)},
            {"by_way", waits(findings_.first_frame_by_way)},
            {"by_action", waits(findings_.first_frame_by_action)},
            {"by_stage", waits(findings_.start_stages)},
            {"slow_by_stage", waits(findings_.slow_start_stages)},
            {"by_edge", findings_.slow_starts_by_edge},
            {"by_second", by_second(findings_.slow_starts)}};
  }

  Report bytes() const {
    const auto total = [&](const Series& series) { return std::llround(series.sum(from_, to_)); };
    const auto by_edges = [&](const Series& series) {
      return whole_ && run_.edges.complete() ? Report(total(series)) : Report();
    };
    return {
        {"stream_servers", counted_ ? Report(total(run_.servers.message_bytes)) : Report()},
        {"stream_servers_payload", counted_ ? Report(total(run_.servers.payload_bytes)) : Report()},
        {"sent_by_edges", by_edges(run_.edges.message_bytes)},
        {"sent_by_edges_payload", by_edges(run_.edges.payload_bytes)},
        {"last_hop", total(run_.last_hop_bytes)},
        {"last_hop_payload", total(findings_.usage.payload_bytes)}};
  }

  // Three counts of the same stream-seconds. Bytes say how many frames were sent, and the clients
  // how many frames a stream-second holds, which depends on their speeds.
  Report cross_check() const {
    const double clients = seen_.all.sum(from_, to_) / kMicros;
    Report report{{"from_stream_ids", rounded(clients)},
                  {"stream_servers", run_.servers.servers},
                  {"stream_servers_heard", run_.servers.servers_heard}};
    if (!counted_) return report;
    const double servers = run_.servers.streams.sum(from_, to_) / kMicros;
    const double bytes = run_.servers.payload_bytes.sum(from_, to_) / bytes_per_stream_second() +
                         run_.servers.memory_streams.sum(from_, to_) / kMicros;
    const double allowed = std::max(kCrossCheckTolerance * servers, 1.0);
    report["from_stream_servers"] = rounded(servers);
    report["from_bytes"] = rounded(bytes);
    report["agrees"] =
        std::abs(clients - servers) <= allowed && std::abs(bytes - servers) <= allowed;
    return report;
  }

  double bytes_per_stream_second() const {
    double frames = 0;
    double seconds = 0;
    for (const auto& [id, sighting] : findings_.usage.streams) {
      const double part = to_seconds(std::min(sighting.to, to_) - std::max(sighting.from, from_));
      if (part <= 0) continue;
      frames += part * nominal_frames_per_second(sighting.group.speed);
      seconds += part;
    }
    const double frame_bytes = findings_.usage.payload_bytes.sum(0s, Duration::max() / 2) /
                               std::max<double>(findings_.frames_received, 1);
    return std::max(frame_bytes, 1.0) * (seconds > 0 ? frames / seconds : kFramesPerSecond);
  }

  Report generator() const {
    const Duration usual_lag =
        std::max(run_.lag.turns.quantile(0.99), run_.lag.reads.quantile(0.99));
    return {{"overloaded", usual_lag > kUsualLagLimit || run_.busiest_thread > kBusyLimit},
            {"lag_ms", quantiles(run_.lag.turns)},
            {"read_lag_ms", quantiles(run_.lag.reads)},
            {"action_lag_ms", quantiles(run_.lag.actions)},
            {"threads", run_.threads},
            {"cpu_seconds", to_seconds(run_.cpu)},
            {"busiest_thread_percent", rounded(100 * run_.busiest_thread)}};
  }

  Report faults() const {
    Report list = Report::array();
    for (const check::Fault& fault : options_.faults) {
      list.push_back({{"time", to_seconds(fault.at)},
                      {"kind", fault.kind},
                      {"role", fault.role},
                      {"node", fault.node}});
    }
    return list;
  }

  Duration lag_near(Duration time) const {
    return Duration(run_.lag.worst.max(time - 1s, time + check::kRateWindow));
  }

  Report examples() const {
    Report list = Report::array();
    check::PromiseCounts listed;
    for (const check::Violation& violation : verdict_.examples) {
      if (listed[violation.promise]++ >= options_.examples) continue;
      list.push_back({{"promise", check::kPromiseNames.at(static_cast<int>(violation.promise))},
                      {"time", to_seconds(violation.time)},
                      {"until", to_seconds(violation.until)},
                      {"student", violation.student},
                      {"lecture", violation.lecture},
                      {"edge", violation.edge},
                      {"stream_server", violation.stream_server},
                      {"path", violation.path},
                      {"beside", violation.beside},
                      {"generator_lag_ms", millis(lag_near(violation.time))},
                      {"text", check::describe(violation)}});
    }
    return list;
  }

  const Measurement& run_;
  const check::Findings& findings_;
  const ReportOptions& options_;
  Duration to_;
  Duration from_;
  bool whole_;
  bool counted_;
  check::SeenStreams seen_;
  Series top_playing_;
  Series top_seen_;
  check::Verdict verdict_;
  check::FractionVerdict fraction_;
};

}  // namespace

check::Fault parse_fault(const std::string& text, const Measurement& run) {
  constexpr double kEarliestUnixTime = 1e9;
  std::smatch match;
  if (!std::regex_match(text, match,
                        std::regex(R"((\d{1,10}(?:\.\d{1,9})?):(\w{1,32}):(\S{1,128}))"))) {
    throw std::invalid_argument("--fault takes T:KIND:NODE, as in 420.5:kill:edge-3");
  }
  const double seconds = std::stod(match[1]);
  check::Fault fault{.kind = match[2],
                     .role = "stream",
                     .node = match[3],
                     .at = from_seconds(seconds),
                     .open_ended = true};
  if (seconds >= kEarliestUnixTime) fault.at -= Duration(run.start_unix_micros);
  if (const auto known = run.nodes.find(fault.node); known != run.nodes.end()) {
    fault.role = known->second.role;
    fault.address = known->second.address;
    fault.shard = known->second.shard;
  }
  return fault;
}

std::vector<check::Fault> parse_faults(const std::string& text, const Measurement& run) {
  const check::Fault named = parse_fault(text, run);
  const std::string time_and_kind = text.substr(0, text.size() - named.node.size());
  std::vector<check::Fault> faults;
  for (const auto& [name, node] : run.nodes) {
    if (node.zone == named.node) faults.push_back(parse_fault(time_and_kind + name, run));
  }
  if (faults.empty() || run.nodes.contains(named.node)) return {named};
  return faults;
}

Report make_report(const Measurement& measurement, const ReportOptions& options) {
  return ReportBuilder(measurement, options).build();
}

}  // namespace convoy::load
