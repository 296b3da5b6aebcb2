#include "tools/load/swarm.h"

#include <gmock/gmock.h>

#include <sstream>

#include "roles/edge/bench.h"
#include "tools/load/report.h"
#include "tools/trace/workload.h"

namespace convoy::load {
namespace {

using ::testing::HasSubstr;

// Real players, one real edge and real stream servers, in virtual time.
class SwarmTest : public testing::EdgeBench, public Page {
 protected:
  wire::Route route(Time now, GroupKey group, const StudentId&, Frame) override {
    return directory.route(now, group, kSyntheticFrames);
  }
  std::string token(const StudentId& student) override { return student; }

  void use_trace(const std::string& rows) {
    std::istringstream input("time,student,action,lecture,value\n" + rows);
    trace = read_trace(input);
  }

  Swarm& launch(SwarmSettings settings) {
    testing::Host& host = world.host("swarm" + std::to_string(swarms.size()));
    settings.start = host.now();
    settings.rules.tracked_lectures = {7};
    Swarm& swarm = swarms.emplace_back(host, trace, *this, settings);
    host.add_actor(swarm);
    return swarm;
  }

  static Measurement measure(const Swarm& swarm, Duration end, Share part = {}) {
    EXPECT_TRUE(swarm.done());
    return {.end = end,
            .top_lecture = 7,
            .part_count = part.count,
            .parts = {part.index},
            .findings = swarm.findings(),
            .lag = swarm.lag()};
  }

  Trace trace;
  std::list<Swarm> swarms;
};

TEST_F(SwarmTest, RoughTrafficKeepsEveryPromiseAndClientsSeeEveryStream) {
  start(2, 300);
  trace = make_workload({.name = "rough", .scale = 0.005, .until = 150s});
  const Swarm& swarm = launch({.end = 150s});
  world.run_for(160s);
  const Report report = make_report(measure(swarm, 160s), {});
  EXPECT_EQ(report["examples"], Report::array());
  EXPECT_EQ(report["refused"], 0);
  EXPECT_GT(report["continues_checked"], 0);
  EXPECT_GT(report["first_frame_from_buffer_ms"]["count"], 0);
  double sent = 0;
  for (const auto& [name, server] : servers) {
    // No client sees what a server had sent ahead when its stream closed.
    sent += server.stats().stream_seconds - server.stats().opened * to_seconds(stream_link::kLead);
  }
  EXPECT_NEAR(report["cross_check"]["from_stream_ids"].get<double>() / sent, 1, 0.01);
}

TEST_F(SwarmTest, PartsMergeWithoutCountingASharedStreamTwice) {
  start();
  use_trace("0,a,play,7,0\n0.2,b,play,7,0\n0.4,c,play,7,0\n");
  const Swarm& first = launch({.end = 60s, .share = {0, 2}});
  const Swarm& second = launch({.end = 60s, .share = {1, 2}});
  world.run_for(70s);
  const auto through_file = [](const Measurement& measurement) {
    std::stringstream file;
    write_measurement(measurement, file);
    return read_measurement(file);
  };
  Measurement direct = measure(first, 60s, {0, 2});
  Measurement filed = through_file(measure(second, 60s, {1, 2}));
  filed.add(through_file(direct));
  direct.add(measure(second, 60s, {1, 2}));

  const Report report = make_report(filed, {.from = 40s});
  EXPECT_EQ(report, make_report(direct, {.from = 40s}));
  EXPECT_EQ(report["first_frame_ms"]["count"], 3);
  EXPECT_NEAR(report["top_lecture"]["playing_viewers"], 3, 0.01);
  EXPECT_NEAR(report["streams_per_playing_viewer"], 1.0 / 3, 0.01);
  EXPECT_EQ(report["peak_streams"], 3);
}

TEST_F(SwarmTest, ThoseWhoStopLastAreJudgedUntilTheyDo) {
  start(1);
  use_trace("0,a,play,7,0\n0,b,play,7,0\n");
  const Swarm& swarm = launch({.end = 20s, .wind_down = 10s, .timeshift = 0s});
  world.run_for(23s);
  EXPECT_EQ(swarm.viewers(), 1);
  edge_host.freeze();
  world.run_for(650ms);
  edge_host.wake();
  world.run_for(5s);
  const Report report = make_report(measure(swarm, 20s), {});
  EXPECT_GT(report["violations"]["rate"], 0);
  for (const Report& example : report["examples"]) EXPECT_EQ(example["student"], "b");
}

TEST_F(SwarmTest, OnlyTheHarnessCanExcuseAStall) {
  start(1);
  use_trace("0,a,play,7,0\n");
  const Swarm& swarm = launch({.end = 40s, .timeshift = 0s});
  // Just before a message is due, or the last one's frames would cover much of the stall.
  const auto time_to_next_message = [&] {
    const std::uint64_t sent = edge->stats().frames_sent;
    Duration time{};
    for (; edge->stats().frames_sent == sent && time < 1s; time += 1ms) world.run_for(1ms);
    return time;
  };
  world.run_for(19s);
  Duration stall = 19s + time_to_next_message();
  const Duration between_messages = time_to_next_message();
  world.run_for(between_messages - 40ms);
  stall += 2 * between_messages - 40ms;
  edge_host.freeze();
  world.run_for(650ms);
  edge_host.wake();
  world.run_for(30s);
  Measurement run = measure(swarm, 40s);
  run.nodes["edge-1"] = {"edge", "edge"};

  std::ostringstream text;
  EXPECT_EQ(print_report(make_report(run, {}), false, text), 1);
  EXPECT_THAT(text.str(), HasSubstr("BROKEN"));
  const std::string fault = std::to_string(to_seconds(stall)) + ":freeze:edge-1";
  const Report excused = make_report(run, {.faults = {parse_fault(fault, run)}});
  EXPECT_EQ(print_report(excused, true, text), 0) << excused["examples"];
}

TEST_F(SwarmTest, ADeadClusterDelaysNoRowAndPassesNothing) {
  use_trace("0,a,play,7,0\n1,b,play,7,0\n2,a,seek,7,60\n");
  const Swarm& swarm = launch({.end = 2s});
  world.run_for(11s);
  const Report report = make_report(measure(swarm, 2s), {});
  EXPECT_GE(report["violations"]["start"], 3);
  EXPECT_EQ(report["generator"]["action_lag_ms"]["count"], 3);
  EXPECT_EQ(report["generator"]["action_lag_ms"]["max"], 0);
}

TEST_F(SwarmTest, AGeneratorThatCannotKeepUpSaysSo) {
  start();
  use_trace("0,a,play,7,0\n");
  const Swarm& swarm = launch({.end = 5s});
  for (int stall = 0; stall < 100; ++stall) {
    world.host("swarm0").freeze();
    world.run_for(60ms);
    world.host("swarm0").wake();
    world.run_for(40ms);
  }
  std::ostringstream text;
  print_report(make_report(measure(swarm, 5s), {}), false, text);
  EXPECT_THAT(text.str(), HasSubstr("OVERLOADED GENERATOR"));
}

TEST_F(SwarmTest, RecordsEveryEvent) {
  start();
  use_trace("0,\"a,b\",play,7,4\n1,\"a,b\",pause,7,\n");
  std::ostringstream record;
  launch({.end = 1s, .record = &record});
  world.run_for(5s);
  EXPECT_THAT(record.str(), ::testing::StartsWith("0,\"a,b\",play,7,100,100,\n"));
  for (const char* event : {",received,100,", ",shown,100,,,\n", "1000000,\"a,b\",pause,,,,\n",
                            ",saved,1,101,,\n", ",stop,"}) {
    EXPECT_THAT(record.str(), HasSubstr(event));
  }
}

}  // namespace
}  // namespace convoy::load
