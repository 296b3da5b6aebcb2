#include <fmt/format.h>

#include "base/core/random.h"
#include "end_to_end/harness.h"

namespace convoy::end_to_end {
namespace {

using nlohmann::json;

// A crowd inside one minute of a lecture, so that steering, splits and waiting for a passing stream
// all count within seconds.
std::string make_crowded_trace(int viewers = 200, Duration arriving = 2s, Duration shift = 0s) {
  Random random(1);
  std::multimap<Duration, std::string> rows;
  for (int viewer = 0; viewer < viewers; ++viewer) {
    const auto add = [&](Duration time, const char* action, const std::string& value) {
      rows.emplace(time + shift, fmt::format("s{},{},1,{}", viewer, action, value));
    };
    add(random_between(random, 0s, arriving), "play",
        fmt::format("{:.2f}", to_seconds(random_between(random, 100s, 160s))));
    const Duration acts = random_between(random, arriving + 3s, 20s);
    if (viewer % 4 == 0) add(acts, "skip", viewer % 8 == 0 ? "-4" : "15");
    if (viewer % 4 != 1) continue;
    add(acts, "pause", "");
    add(acts + 4s, "resume", "");
  }
  std::string trace = "time,student,action,lecture,value\n";
  for (const auto& [time, row] : rows) trace += fmt::format("{:.3f},{}\n", to_seconds(time), row);
  return trace;
}

class Simulator : public ProcessTest, public testing::WithParamInterface<const char*> {
 protected:
  double streams(const char* command) {
    const Outcome outcome = convoy({command, "--json", "--trace", trace_, "--from", "5", "--to",
                                    "25", "--edges", "1", "--buffer", GetParam()});
    return json::parse(outcome.output).at("streams_per_playing_viewer");
  }

  std::string trace_ = write("trace.csv", make_crowded_trace());
};

// Where a crowd's start falls in the director's round decides its bands. So single runs differ by a
// tenth either way, real or simulated, and only their means can be compared.
class SimulatorOfEdges : public ProcessTest {
 protected:
  std::vector<json> run_over_a_round(int runs, const std::vector<std::string>& command) {
    std::vector<json> reports;
    for (int run = 0; run < runs; ++run) {
      const Duration shift = 1000ms * run / runs;
      std::vector<std::string> arguments = command;
      arguments.insert(arguments.end(), {"--json", "--edges", "5", "--trace",
                                         write("trace.csv", make_crowded_trace(1000, 14s, shift)),
                                         "--from", std::to_string(to_seconds(18s + shift)), "--to",
                                         std::to_string(to_seconds(25s + shift))});
      reports.push_back(json::parse(convoy(arguments).output));
    }
    return reports;
  }

  static double mean(const std::vector<json>& reports, const char* pointer) {
    double sum = 0;
    for (const json& report : reports) sum += report.at(json::json_pointer(pointer)).get<double>();
    return sum / static_cast<double>(reports.size());
  }
};

TEST_P(Simulator, AgreesWithRealPlayersWithinFivePercent) {
  const double simulated = streams("sim");
  EXPECT_LT(simulated, 0.5);
  EXPECT_NEAR(streams("bench") / simulated, 1, 0.05);
}

// Too many for one edge's share, so the lecture is cut into bands and some streams are moved.
TEST_F(SimulatorOfEdges, AgreesWithARealClusterOnStreamsMovesAndConnections) {
  const std::vector<json> real = run_over_a_round(3, {"bench"});
  const std::vector<json> simulated = run_over_a_round(
      10, {"sim", "--edge-capacity", real.front().at("cluster").at("edge_capacity").dump()});
  const auto ratio = [&](const char* pointer) {
    return mean(real, pointer) / mean(simulated, pointer);
  };
  for (const json& report : simulated) EXPECT_GE(report.at("top_lecture").at("edges"), 3);
  EXPECT_NEAR(ratio("/streams_per_playing_viewer"), 1, 0.2);
  EXPECT_NEAR(ratio("/connections_opened"), 1, 0.2);
  EXPECT_NEAR(ratio("/handovers/completed"), 1, 0.6);
}

INSTANTIATE_TEST_SUITE_P(Buffer, Simulator, testing::Values("0", "600"));

}  // namespace
}  // namespace convoy::end_to_end
