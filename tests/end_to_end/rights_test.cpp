// What other users of a machine can read of a library, and of nodes' folders.

#include <sys/stat.h>

#include "base/core/file.h"
#include "end_to_end/harness.h"

namespace convoy::end_to_end {
namespace {

namespace fs = std::filesystem;
using Rights = ClusterTest;

fs::perms rights(const fs::path& path, fs::perms whose) {
  return fs::status(path).permissions() & whose;
}

TEST_F(Rights, ALectureIsForItsOwnerAndGroupAlone) {
  ::umask(0022);
  const fs::path recording = folder_.path() / "recording.mp4";
  local::Process ffmpeg(
      {"ffmpeg", "-nostdin", "-f", "lavfi", "-i", "color=s=128x72", "-t", "1", recording},
      folder_.path() / "ffmpeg.log");
  ASSERT_EQ(ffmpeg.wait(), 0);
  const fs::path library = cluster_.config().library.folder;
  fs::permissions(library / "lectures", fs::perms{0755});
  start({.edges = 1, .stream_servers = 1});
  wait_until("a node has shut what an earlier release left open",
             [&] { return rights(library / "lectures", fs::perms::all) == fs::perms{0750}; });

  operate({"ingest", recording});
  int seen = 0;
  for (const fs::path& path : fs::recursive_directory_iterator(library / "lectures")) {
    EXPECT_EQ(rights(path, fs::perms::others_all), fs::perms::none) << path;
    EXPECT_EQ(rights(path, fs::perms::group_read), fs::perms::group_read) << path;
    ++seen;
  }
  EXPECT_GT(seen, 3);
}

TEST_F(Rights, ANodeShutsTheFilesThatAnEarlierReleaseLeftOpen) {
  start({.edges = 1, .stream_servers = 1});
  operate({"sign-out", "ada"});
  const fs::path data = cluster_.config().nodes.at("edge-1").data;
  wait_until("the edge has kept it", [&] { return fs::exists(data / "sign-outs"); });
  cluster_.stop("edge-1");
  write_file(data / "used-links", "");
  write_file(data / "used-links.new", "");
  for (const fs::path& path : fs::directory_iterator(data)) fs::permissions(path, fs::perms{0644});
  cluster_.start("edge-1");
  for (const char* name : {"sign-outs", "used-links", "used-links.new", "last-heard"})
    EXPECT_EQ(rights(data / name, fs::perms::others_all), fs::perms::none) << name;
}

}  // namespace
}  // namespace convoy::end_to_end
