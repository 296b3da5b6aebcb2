#include <fmt/format.h>
#include <fmt/ostream.h>

#include <ostream>

#include "tools/load/report.h"

namespace convoy::load {
namespace {

constexpr std::size_t kExamplesPrinted = 8;

double number(const Report& value) { return value.is_null() ? 0 : value.get<double>(); }

std::string count(const Report& value) {
  return fmt::to_string(fmt::group_digits(static_cast<std::uint64_t>(std::llround(number(value)))));
}

std::string percent(const Report& value) {
  return value.is_null() ? "-" : fmt::format("{:.1f}%", 100 * number(value));
}

std::string megabytes(const Report& value) {
  return value.is_null() ? "not counted" : fmt::format("{:.1f} MB", number(value) / 1e6);
}

std::string latency(const Report& times) {
  return fmt::format("{}: median {:.0f} ms, p99.9 {:.0f} ms, max {:.0f} ms", count(times["count"]),
                     number(times["p50"]), number(times["p999"]), number(times["max"]));
}

void print_promises(const Report& report, std::ostream& output) {
  const auto row = [&](const char* promise, const std::string& detail, bool judged = true) {
    const Report& broken = report["violations"][promise];
    const std::string result = broken != 0 ? count(broken) + " BROKEN"
                               : judged    ? "held"
                                           : "not judged";
    fmt::print(output, "{:<10}{:<14}{}\n", promise, result, detail);
  };
  const auto more = [&](const std::string& detail) {
    fmt::print(output, "{:<24}{}\n", "", detail);
  };
  fmt::print(output, "{:<10}{:<14}{}\n", "Promise", "Result", "Evidence");
  row("order", count(report["frames_checked"]) + " frames checked", report["frames_checked"] != 0);
  const Report& rate = report["worst_rate_percent"];
  row("rate",
      fmt::format("worst 10 s window, of the 5% allowed: {:.2f}% at the socket, {:.2f}% on screen",
                  number(rate["socket"]), number(rate["screen"])),
      report["frames_checked"] != 0);
  if (const Report& broken = report["rate_violations"]; report["violations"]["rate"] != 0) {
    more(count(broken["socket"]) + " at the socket, " + count(broken["screen"]) + " on screen");
  }
  row("start", "first frames from the cluster, " + latency(report["first_frame_ms"]));
  more("first frames from the buffer, " + latency(report["first_frame_from_buffer_ms"]));
  more(count(report["refused"]) + " refused");
  more(fmt::format("{} connections opened; {} handovers offered, and {} completed",
                   count(report["connections_opened"]), count(report["handovers"]["offered"]),
                   count(report["handovers"]["completed"])));
  row("resume", "saves acknowledged, " + latency(report["save_ms"]));
  const Report& recovery = report["recovery_ms"];
  if (!report["run"]["faults"].empty()) {
    more(fmt::format("{} viewers hit by a failure went on after at most {:.0f} ms",
                     count(recovery["viewers"]), number(recovery["max"])));
  }
  const Report& fraction = report["fraction"];
  const bool judged = fraction["steady_windows"] != 0;
  row("fraction",
      judged ? "the worst 60 s used " + percent(fraction["worst_share_of_bound"]) + " of the bound"
             : "no lecture had 1,000 playing viewers at steady load",
      judged);
}

void print_streams(const Report& report, std::ostream& output) {
  constexpr const char* kRow = "{:<24}{:>16}{:>10}{:>28}\n";
  fmt::print(output, kRow,
             fmt::format("From {:.0f} to {:.0f} s", number(report["from"]), number(report["to"])),
             "Playing viewers", "Streams", "Streams per playing viewer");
  const auto row = [&](const std::string& name, const Report& usage) {
    fmt::print(output, kRow, name, count(usage["playing_viewers"]), count(usage["streams"]),
               percent(usage["streams_per_playing_viewer"]));
  };
  row("whole cluster", report);
  row(fmt::format("top lecture ({})", report["top_lecture"]["lecture"].dump()),
      report["top_lecture"]);
  fmt::print(output,
             "\nStreams are those from stream servers to edges, as the {} counted them (peak {}).\n"
             "Stream servers to edges: {}. Sent by edges: {}. Received by viewers: {}.\n",
             report["streams_counted_by"].get<std::string>(), count(report["peak_streams"]),
             megabytes(report["bytes"]["stream_servers"]),
             megabytes(report["bytes"]["sent_by_edges"]), megabytes(report["bytes"]["last_hop"]));
  if (const Report& messages = report["messages_per_viewer_second"]; !messages.is_null())
    fmt::print(output, "Messages of frames for each second played: {:.1f}.\n",
               messages.get<double>());
  const Report& origin = report["origin_streams_per_playing_viewer"];
  if (!origin.is_null() && origin != report["streams_per_playing_viewer"]) {
    fmt::print(output,
               "Less those fed from the edges' memory: {} origin streams per playing viewer.\n",
               percent(origin));
  }
}

void print_zones(const Report& report, std::ostream& output) {
  if (const Report& crossing = report["between_zones"];
      !crossing.is_null() && crossing["bytes"] != 0) {
    fmt::print(output, "Between zones: {} streams, with {}.\n", count(crossing["streams"]),
               megabytes(crossing["bytes"]));
  }
  if (const Report& own = report["in_own_zone"]; !own["frames"].is_null()) {
    fmt::print(
        output,
        "Listed students had {} of their frames and {} of their starts from their own zone.\n",
        percent(own["frames"]), percent(own["starts"]));
  }
}

void print_warnings(const Report& report, std::ostream& output) {
  const Report& run = report["run"];
  if (run["parts_merged"] != run["parts"]) {
    fmt::print(output, "\nThis is {} of {} parts. Merge them all with `convoy report`.\n",
               count(run["parts_merged"]), count(run["parts"]));
  }
  const Report& check = report["cross_check"];
  if (check["stream_servers_heard"] != check["stream_servers"]) {
    fmt::print(output, "\nOnly {} of {} stream servers answered at their admin address.\n",
               count(check["stream_servers_heard"]), count(check["stream_servers"]));
  }
  if (!check.value("agrees", true)) {
    fmt::print(output,
               "\nThe counts of stream-seconds differ by over 5%: {} at the servers, {} from their "
               "bytes, {} from\nthe stream ids that clients saw. Was anyone else watching?\n",
               count(check["from_stream_servers"]), count(check["from_bytes"]),
               count(check["from_stream_ids"]));
  }
  if (report["unexplained_outages"] != 0) {
    fmt::print(output, "\nFrames stopped {} times with no known failure, so nothing was excused.\n",
               count(report["unexplained_outages"]));
  }
  const Report& generator = report["generator"];
  const auto lag = [&](const char* quantile) {
    return std::max(number(generator["lag_ms"][quantile]),
                    number(generator["read_lag_ms"][quantile]));
  };
  fmt::print(output,
             "{}The generator lagged by {:.0f} ms at p99 and {:.0f} ms at most; its busiest "
             "thread used {:.0f}% of a core.\n",
             generator["overloaded"] ? "\nOVERLOADED GENERATOR: these times are no measure of the "
                                       "cluster. Give it more cores or machines.\n"
                                     : "",
             lag("p99"), lag("max"), number(generator["busiest_thread_percent"]));
}

void print_examples(const Report& examples, std::ostream& output) {
  if (examples.empty()) return;
  output << "\nThe first violations (--json has more):\n";
  for (std::size_t i = 0; i < std::min(examples.size(), kExamplesPrinted); ++i) {
    output << "  " << examples[i]["text"].get<std::string>() << '\n';
  }
}

}  // namespace

int print_report(const Report& report, bool as_json, std::ostream& output) {
  if (as_json) {
    output << report.dump(2, ' ', false, Report::error_handler_t::replace) << '\n';
  } else {
    print_promises(report, output);
    output << '\n';
    print_streams(report, output);
    print_zones(report, output);
    print_warnings(report, output);
    print_examples(report["examples"], output);
  }
  const Report& violations = report["violations"];
  const bool held =
      std::all_of(violations.begin(), violations.end(), [](auto& n) { return n == 0; });
  return held ? 0 : 1;
}

}  // namespace convoy::load
