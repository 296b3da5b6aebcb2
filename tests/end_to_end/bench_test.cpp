#include "adapters/media/disk_library.h"
#include "end_to_end/harness.h"

namespace convoy::end_to_end {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class Bench : public ProcessTest {
 protected:
  static constexpr int kViewers = 60;

  Outcome bench(std::vector<std::string> flags) {
    flags.insert(flags.begin(), {"bench", "--json", "--trace", trace_});
    return convoy(std::move(flags));
  }

  json clean_run(std::vector<std::string> flags) {
    const Outcome outcome = bench(std::move(flags));
    EXPECT_EQ(outcome.exit_code, 0) << outcome.output << outcome.errors;
    json report = json::parse(outcome.output);
    for (const char* promise : {"order", "rate", "start", "resume"}) {
      EXPECT_EQ(report.at("violations").at(promise), 0) << promise;
    }
    return report;
  }

  std::string library_with_lecture(int seconds) {
    const std::string video = folder_.path() / "talk.mp4";
    const std::string make =
        "ffmpeg -v error -f lavfi -i testsrc=s=320x180:d=" + std::to_string(seconds) + " " + video;
    EXPECT_EQ(std::system(make.c_str()), 0);
    const std::string config = write("convoy.toml", "[library]\nfolder = \"library\"\n");
    EXPECT_EQ(convoy({"lectures", "begin", "--config", config}).exit_code, 0);
    EXPECT_EQ(convoy({"ingest", video, "--config", config}).exit_code, 0);
    return folder_.path() / "library";
  }

  std::string trace_ = write("trace.csv", make_class_trace(kViewers, 19));
};

TEST_F(Bench, StreamsMergeOverTlsAndEveryRoleIsMeasured) {
  const json report = clean_run({"--tls", "--from", "14"});
  EXPECT_EQ(report.at("refused"), 0);
  EXPECT_LT(report.at("streams_per_playing_viewer"), 0.8);
  EXPECT_GT(report.at("frames_checked"), kViewers * kFramesPerSecond * 15);
  for (const char* role : {"stream", "edge", "store", "director", "etcd", "load"}) {
    EXPECT_GT(report.at("cluster").at("roles").at(role).at("peak_memory_bytes"), 0) << role;
  }
}

TEST_F(Bench, PlaysIngestedLecturesOfAnyLength) {
  const std::string library = library_with_lecture(6);
  trace_ = write("log.csv",
                 "time,student,action,lecture,value\n"
                 "2027-01-05T18:30:00Z,ana,play,100000,0\n"
                 "2027-01-05T18:30:01Z,bo,play,100000,2\n");
  EXPECT_THAT(bench({}).errors, HasSubstr("--library"));
  const json report = clean_run({"--library", library, "--until", "9"});
  EXPECT_EQ(report.at("frames_checked"), (6 + 4) * kFramesPerSecond);
  const json simulated = json::parse(
      convoy({"sim", "--trace", trace_, "--library", library, "--to", "10", "--json"}).output);
  EXPECT_NEAR(simulated.at("playing_viewers"), 1, 0.05);
}

TEST_F(Bench, KeepsToATrim) {
  const std::string library = library_with_lecture(10);
  const auto storage = media::open_storage({.folder = library});
  storage->change(100000, media::Storage::Draft(*storage), [](media::Lecture& lecture) {
    lecture.trim = {100, 200};
  });
  trace_ = write("log.csv",
                 "time,student,action,lecture,value\n"
                 "0,ana,play,100000,0\n0,bo,play,100000,\n0,cy,play,100000,5\n0,di,play,100000,5\n"
                 "1,cy,skip,100000,-5\n1,di,pause,100000,\n1,di,seek,100000,1\n"
                 "2,di,resume,100000,\n");
  EXPECT_GE(clean_run({"--library", library, "--until", "8"}).at("frames_checked"), 4 * 100);
  const json simulated = json::parse(
      convoy({"sim", "--trace", trace_, "--library", library, "--to", "10", "--json"}).output);
  EXPECT_NEAR(simulated.at("playing_viewers"), (4 + 4 + 5 + 5) / 10.0, 0.05);
}

TEST_F(Bench, WithoutMergingEachViewerCostsAStream) {
  const json report =
      clean_run({"--policy", "none", "--buffer", "0", "--from", "4", "--until", "9"});
  EXPECT_NEAR(report.at("streams_per_playing_viewer"), 1, 0.05);
}

TEST_F(Bench, TooFewSlotsMeanRefusalsAndNoBrokenPromise) {
  const json report = clean_run({"--slots", "20", "--policy", "none", "--until", "14"});
  EXPECT_GT(report.at("refused"), 0);
  EXPECT_LE(report.at("peak_streams"), 20);
}

TEST_F(Bench, ALowLimitOnOpenFilesSplitsTheLoad) {
  launcher_ = {"prlimit", "--nofile=400"};
  trace_ = write("crowd.csv", make_class_trace(240, 6));
  const json report = clean_run({});
  EXPECT_EQ(report.at("cluster").at("roles").at("load").at("processes"), 2);
  EXPECT_GT(report.at("frames_checked"), 240 * kFramesPerSecond * 4);
}

TEST_F(Bench, LosingTheOnlyEdgeFailsTheRun) {
  const Outcome outcome = bench({"--edges", "1", "--fault", "4:kill:edge", "--until", "10"});
  EXPECT_EQ(outcome.exit_code, 1) << outcome.errors;
  EXPECT_GT(json::parse(outcome.output).at("violations").at("resume"), 0);
  // It has kept its logs, and says where.
  const std::size_t named = outcome.errors.rfind(" /");
  std::filesystem::path logs = outcome.errors.substr(named + 1, outcome.errors.size() - named - 2);
  ASSERT_TRUE(std::filesystem::exists(logs / "edge-1.log"));
  std::filesystem::remove_all(logs.parent_path());
}

TEST_F(Bench, MistakesAreRefusedBeforeAnythingStarts) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> mistakes{
      {{"--fault", "5:melt:edge"}, "KIND is kill or freeze"},
      {{"--fault", "500:kill:edge"}, "before the fault"},
      {{"--fault", "5:kill:zone"}, "needs --zones"},
      {{"--from", "9", "--to", "3"}, "--from must lie before"},
      {{"--buffer", "-1"}, "--buffer"},
      {{"--policy", "magic"}, "magic"}};
  for (const auto& [flags, message] : mistakes) {
    const Outcome outcome = bench(flags);
    EXPECT_EQ(outcome.exit_code, 2);
    EXPECT_THAT(outcome.errors, HasSubstr(message));
    EXPECT_EQ(outcome.output, "");
  }
}

class BenchFault : public Bench,
                   public testing::WithParamInterface<std::tuple<std::string, std::string>> {};

TEST_P(BenchFault, BreaksNoPromise) {
  const auto [kind, role] = GetParam();
  const json report = clean_run({"--fault", "5.5:" + kind + ":" + role});
  EXPECT_EQ(report.at("refused"), 0);
  const bool carries_frames = role == "stream" || role == "edge";
  EXPECT_EQ(report.at("recovery_ms").at("viewers") > 0, carries_frames) << report;
}

INSTANTIATE_TEST_SUITE_P(
    Each, BenchFault,
    testing::Combine(testing::Values("kill", "freeze"),
                     testing::Values("stream", "edge", "store", "director", "etcd")),
    [](const auto& test) { return std::get<0>(test.param) + "_" + std::get<1>(test.param); });

TEST_F(Bench, AKilledZoneTakesEveryRoleWithItAndBreaksNoPromise) {
  const json report = clean_run({"--zones", "3", "--fault", "5.5:kill:zone"});
  std::set<std::string> roles;
  for (const json& fault : report.at("run").at("faults")) roles.insert(fault.at("role"));
  EXPECT_THAT(roles, testing::ElementsAre("director", "edge", "etcd", "store", "stream"));
  EXPECT_GT(report.at("recovery_ms").at("viewers"), 0);
}

TEST_F(Bench, ListedStudentsUseTheirOwnZoneUntilItIsCutOff) {
  const json report = clean_run({"--tls", "--zones", "3", "--students", "2,1,1", "--round-trip",
                                 "10", "--fault", "7.5:cut:zone", "--to", "7"});
  EXPECT_GT(report.at("in_own_zone").at("frames"), 0.8);
  EXPECT_NEAR(report.at("failures").at(0).at("viewers"), kViewers / 2.0, kViewers / 6.0);
}

}  // namespace
}  // namespace convoy::end_to_end
