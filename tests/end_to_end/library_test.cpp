// Stream servers and edges whose own copy of the media folder is bad.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <boost/algorithm/string/predicate.hpp>
#include <future>
#include <list>

#include "adapters/media/frame_file.h"
#include "adapters/media/media_folder.h"
#include "end_to_end/harness.h"

namespace convoy::end_to_end {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using testing::HasSubstr;

class Libraries : public ClusterTest {
 protected:
  static constexpr int kEarly = 12;
  static constexpr int kSeconds = 14;

  media::Lecture publish() {
    const media::MediaFolder folder(cluster_.config().library.folder);
    const media::Storage::Draft draft(folder);
    media::FrameFileWriter writer(draft.path(), 7);
    const Frame frames = 1500 * kFramesPerSecond;
    for (Frame frame = 0; frame < frames; ++frame) writer.append(std::to_string(frame));
    return folder.describe(folder.publish(
        draft,
        {.title = "Made up",
         .recording = {.frames = frames, .key_interval = 50, .renditions = {writer.finish()}}}));
  }

  void restart_with_own_copy(const std::string& node) {
    cluster_.stop(node);
    nodes_.emplace_back(
        std::vector<std::string>{"env", "CONVOY_LIBRARY_FOLDER=" + copy_.string(), CONVOY_PROGRAM,
                                 cluster_.config().nodes.at(node).role, "--config",
                                 cluster_.config_file(), "--name", node},
        cluster_.log_of(node));
    wait_until("it answers", [&] { return cluster_.probe().stats(node).has_value(); });
  }

  // Viewers too far apart to merge. Half of them start after 8 s.
  void expect_nobody_notices(LectureId lecture, const std::function<void()>& meanwhile) {
    std::string trace = "time,student,action,lecture,value\n";
    for (int viewer = 0; viewer < 2 * kEarly; ++viewer) {
      trace += fmt::format("{},s{},play,{},{}.5\n", viewer < kEarly ? 0 : 8, viewer, lecture,
                           60 * viewer);
    }
    auto run = std::async(std::launch::async, [&] {
      return operate({"load", "--trace", write("trace.csv", trace), "--until",
                      std::to_string(kSeconds), "--json"});
    });
    meanwhile();
    const json report = json::parse(run.get());
    EXPECT_EQ(report.at("refused"), 0);
    EXPECT_GT(report.at("frames_checked"), kEarly * (2 * kSeconds - 8 - 1) * kFramesPerSecond);
  }

  void spoil_one_copy_of_four(const std::function<void(const fs::path&)>& spoil) {
    const media::Lecture lecture = publish();
    fs::copy(cluster_.config().library.folder, copy_, fs::copy_options::recursive);
    start({.edges = 1, .stream_servers = 4});
    restart_with_own_copy("stream-4");
    wait_until("the edge uses it", [&] {
      return stat("stream-4", "edges") == 1 && stat("edge-1", "stream_servers") == 4;
    });
    expect_nobody_notices(lecture.id, [&] {
      wait_until("it sends", [&] { return stat("stream-4", "streams") > 0; });
      spoil(media::MediaFolder(copy_).path_of(lecture.id) /
            lecture.recording.standard().frames_file());
    });
    EXPECT_GT(stat("stream-4", "frames"), 0);
    EXPECT_LT(stat("stream-4", "frames"), stat("stream-3", "frames") / 2);
  }

  const fs::path copy_ = folder_.path() / "copy";
  std::list<local::Process> nodes_;
};

TEST_F(Libraries, StreamsLeaveADamagedFile) {
  spoil_one_copy_of_four(
      [](auto& file) { write_file(file, std::string(fs::file_size(file), 'x')); });
  EXPECT_THAT(read_file(cluster_.log_of("stream-4")), HasSubstr("cannot play lecture 100000"));
}

TEST_F(Libraries, StreamsLeaveAMissingFile) {
  spoil_one_copy_of_four([](auto& file) { fs::remove(file); });
}

TEST_F(Libraries, StreamsLeaveAHungFile) {
  // Opening a pipe that nobody writes to never returns.
  spoil_one_copy_of_four([&](auto& file) {
    ASSERT_EQ(::mkfifo((copy_ / "pipe").c_str(), 0600), 0);
    fs::rename(copy_ / "pipe", file);
  });
}

TEST_F(Libraries, AServerWithAHungFileStillExits) {
  const media::Lecture lecture = publish();
  const fs::path file = media::MediaFolder(cluster_.config().library.folder).path_of(lecture.id) /
                        lecture.recording.standard().frames_file();
  fs::remove(file);
  ASSERT_EQ(::mkfifo(file.c_str(), 0600), 0);
  start({.edges = 1, .stream_servers = 1});
  const auto trace = write("trace.csv", "time,student,action,lecture,value\n0,a,play,100000,0");
  convoy({"load", "--config", cluster_.config_file(), "--trace", trace, "--until", "1"});
  ASSERT_GT(stat("stream-1", "opened"), 0);
  auto exit_code = std::async(std::launch::async, [&] { return cluster_.stop("stream-1"); });
  EXPECT_EQ(exit_code.wait_for(20s), std::future_status::ready);
  const File release(file, O_RDWR);
  EXPECT_EQ(exit_code.get(), 0);
}

TEST_F(Libraries, NodesWithoutTheirFolderSaySoAndOthersServeTheirViewers) {
  const media::Lecture lecture = publish();
  start({.edges = 2, .stream_servers = 2});
  const auto first = write("first.csv", "time,student,action,lecture,value\n0,a,play,100000,0");
  operate({"load", "--trace", first, "--until", "1"});
  const std::string owner = stat("edge-1", "admitted") > 0 ? "edge-1" : "edge-2";
  for (const std::string& node : {owner, std::string("stream-2")}) {
    restart_with_own_copy(node);
    const std::string complaint = "not ready: cannot read the lectures in " + copy_.string();
    wait_until("it says why",
               [&] { return boost::contains(read_file(cluster_.log_of(node)), complaint); });
    EXPECT_FALSE(cluster_.probe().is_ready(node));
  }
  expect_nobody_notices(lecture.id, [] {});
  EXPECT_GT(stat(owner, "refused"), 0);
  fs::copy(cluster_.config().library.folder, copy_, fs::copy_options::recursive);
  wait_until("they are ready", [&] {
    return cluster_.probe().is_ready(owner) && cluster_.probe().is_ready("stream-2");
  });
}

TEST_F(Libraries, AClosingReachesAnEdgeWithAnOldCopyAndNamesOneThatIsFrozen) {
  publish();
  fs::copy(cluster_.config().library.folder, copy_, fs::copy_options::recursive);
  start({.edges = 2, .stream_servers = 1});
  cluster_.inject("edge-2", SIGSTOP);
  const auto closing = convoy({"lectures", "edit", "100000", "--release", "2999-01-01T00:00Z",
                               "--config", cluster_.config_file()});
  cluster_.inject("edge-2", SIGCONT);
  EXPECT_EQ(closing.exit_code, 1);
  EXPECT_THAT(closing.errors, HasSubstr("until they read it: edge-2\n"));
  restart_with_own_copy("edge-1");
  wait_until("it knows that its copy is old", [&] {
    return boost::contains(operate({"status"}), "lacks the newest edition of lecture 100000");
  });
  operate({"lectures", "remove", "100000"});
}

// The folder was written by the program of release 0.2.0.
TEST_F(Libraries, ALectureOfFormat1Plays) {
  fs::copy(FORMAT_1_FOLDER, cluster_.config().library.folder, fs::copy_options::recursive);
  start({.edges = 1, .stream_servers = 1});
  const auto trace = write("trace.csv",
                           "time,student,action,lecture,value\n"
                           "0,ana,play,100000,0\n0,bo,play,100000,1\n");
  const json report = json::parse(operate({"load", "--trace", trace, "--until", "4", "--json"}));
  EXPECT_EQ(report.at("frames_checked"), 60 + 35);
}

}  // namespace
}  // namespace convoy::end_to_end
