#include "tools/load/report.h"

#include <gtest/gtest.h>

#include <sstream>

#include "tools/load/audience.h"
#include "tools/load/stream_census.h"

namespace convoy::load {
namespace {

// For ten minutes 2,000 viewers watch lecture 7, with 4 splits a second. The clients see 400
// streams, and the bound is 528.
Measurement steady_run(double streams_sent) {
  Measurement run{.end = 600s, .top_lecture = 7, .parts = {0}};
  run.findings.frames_received = 1;
  run.findings.usage.payload_bytes.add(0s, 128);
  check::Usage& usage = run.findings.usage;
  usage.playing.spread(0s, 600s, 2000 * 600e6);
  usage.groups[{7}].playing = usage.playing;
  usage.groups[{7}].starts.spread(0s, 600s, 4 * 600);
  for (StreamId stream = 1; stream <= 400; ++stream) usage.add_sighting(stream, {{7}, 0s, 600s});
  run.servers = {.servers = 1, .servers_heard = 1};
  const double seconds = streams_sent * 600;
  add_between({}, {600s, 0, seconds, seconds, seconds * 25 * 128, seconds * 25 * 140}, run.servers);
  return run;
}

TEST(Report, ThreeCountsOfStreamsAgree) {
  const Report report = make_report(steady_run(400), {.from = 100s, .to = 200s});
  EXPECT_EQ(report["streams_per_playing_viewer"], 0.2);
  EXPECT_EQ(report["top_lecture"]["playing_viewers"], 2000);
  EXPECT_EQ(report["cross_check"]["from_bytes"], 40'000);
  EXPECT_EQ(report["cross_check"]["agrees"], true);
  EXPECT_EQ(report["violations"]["fraction"], 0);
  EXPECT_GT(report["fraction"]["steady_windows"], 0);
  EXPECT_EQ(report["minutes"].size(), 10);
}

TEST(Report, StreamsThatNoClientSawStillCount) {
  const Report report = make_report(steady_run(550), {});
  EXPECT_EQ(report["streams_per_playing_viewer"], 0.275);
  EXPECT_EQ(report["cross_check"]["agrees"], false);
  EXPECT_GT(report["violations"]["fraction"], 0);
}

TEST(Report, StreamsFromMemoryCountForAllButTheOriginStreams) {
  Measurement run = steady_run(200);
  add_between({},
              {.time = 600s,
               .stream_seconds = 350 * 600,
               .lecture_stream_seconds = 350 * 600,
               .memory_seconds = 350 * 600},
              run.servers);
  const Report report = make_report(run, {});
  EXPECT_EQ(report["streams_per_playing_viewer"], 0.275);
  EXPECT_EQ(report["origin_streams_per_playing_viewer"], 0.1);
  EXPECT_EQ(report["cross_check"]["from_bytes"], 550 * 600);
  EXPECT_GT(report["violations"]["fraction"], 0);
}

TEST(Report, AServerThatNeverAnsweredCannotFlatterTheCount) {
  Measurement run = steady_run(200);
  run.servers.servers = 2;
  const Report report = make_report(run, {});
  EXPECT_EQ(report["streams_counted_by"], "clients");
  EXPECT_EQ(report["streams_per_playing_viewer"], 0.2);
}

TEST(Report, FaultsTakeRunTimeOrUnixTime) {
  Measurement run{.start_unix_micros = 1'800'000'000'000'000};
  run.nodes["edge-3"] = {"edge", "host:7400"};
  const check::Fault fault = parse_fault("1800000012.5:kill:edge-3", run);
  EXPECT_EQ(fault.at, 12500ms);
  EXPECT_EQ(fault.address, "host:7400");
  EXPECT_EQ(parse_fault("12.5:cut:stream-1", run).at, 12500ms);
  EXPECT_THROW(parse_fault("kill:edge-3", run), std::invalid_argument);
}

TEST(Report, AZonesFaultIsOneOfEachOfItsNodes) {
  Measurement run;
  run.nodes["edge-1"] = {.role = "edge", .address = "a:1", .zone = "north"};
  run.nodes["edge-2"] = {.role = "edge", .address = "b:1", .zone = "south"};
  run.nodes["stream-1"] = {.role = "stream", .zone = "north"};
  const std::vector<check::Fault> faults = parse_faults("5:cut:north", run);
  ASSERT_EQ(faults.size(), 2);
  EXPECT_EQ(faults[0].address, "a:1");
  EXPECT_EQ(faults[1].node, "stream-1");
  EXPECT_EQ(parse_faults("5:cut:edge-2", run).size(), 1);
}

TEST(Report, GivesWhatCrossedBetweenZonesOnlyIfEveryEdgeAnswered) {
  Measurement run = steady_run(400);
  run.edges = {.servers = 1, .servers_heard = 1};
  add_between({}, {.time = 600s, .crossing_stream_seconds = 6000, .crossing_bytes = 60'000},
              run.edges);
  EXPECT_EQ(make_report(run, {.to = 60s})["between_zones"],
            (Report{{"streams", 10}, {"bytes", 6000}}));
  run.edges.servers = 2;
  EXPECT_TRUE(make_report(run, {})["between_zones"].is_null());
}

TEST(Census, ARestartedServerCountsFromZero) {
  ServerCounts counts;
  add_between({.time = 1s, .stream_seconds = 900, .message_bytes = 9000},
              {.time = 3s, .stream_seconds = 10, .message_bytes = 100}, counts);
  EXPECT_EQ(counts.streams.seconds, (std::vector<std::int64_t>{0, 5'000'000, 5'000'000}));
}

TEST(Measurement, RefusesRepeatedForeignAndDamagedParts) {
  Measurement run{.part_count = 2, .parts = {0}};
  EXPECT_THROW(run.add(Measurement(run)), std::runtime_error);
  EXPECT_THROW(run.add({.start_unix_micros = 1, .part_count = 2, .parts = {1}}),
               std::runtime_error);
  std::ostringstream file;
  write_measurement(run, file);
  for (const std::string& text : {file.str().substr(0, 200), std::string("{}")}) {
    std::istringstream input(text);
    EXPECT_THROW(read_measurement(input), std::runtime_error);
  }
}

TEST(Audience, ViewersWhoFinishOrStopMakeRoom) {
  std::istringstream input(
      "time,student,action,lecture,value\n0,a,play,1,3590\n0,b,play,1,0\n0,c,play,2,3590\n"
      "5,c,pause,2,\n10,b,stop,1,\n20,d,play,1,0\n20,e,play,3,0\n");
  const AudienceForecast forecast = forecast_audience(read_trace(input), 30s);
  EXPECT_EQ(forecast.peak_viewers, 3);
  EXPECT_EQ(forecast.top_lecture, 1);
}

}  // namespace
}  // namespace convoy::load
