// What other users of a machine can read of a library.

#include <sys/stat.h>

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

}  // namespace
}  // namespace convoy::end_to_end
