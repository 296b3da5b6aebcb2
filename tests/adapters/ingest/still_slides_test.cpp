// Screen recordings, which have no picture while a slide stands.

#include <sys/resource.h>

#include "adapters/ingest/fixture.h"

namespace convoy::media {
namespace {

long peak_mib(int whose) {
  rusage usage{};
  ::getrusage(whose, &usage);
  return usage.ru_maxrss >> 10;
}

struct Still {
  const char* name;
  const char* file;
  const char* inputs;   // After the picture.
  const char* options;  // After its filters.
  std::size_t cores = 1;
};

class StillSlideTest : public IngestTest, public ::testing::WithParamInterface<Still> {};

// The repeats of one slide would take 200 MiB.
TEST_P(StillSlideTest, TakesNoMemoryForItsLength) {
  const Still& still = GetParam();
  const fs::path file =
      make(still.file, fmt::format("-f lavfi -i color=s=416x236:r=25:d=1 {}-preset ultrafast "
                                   "-threads 1 -fps_mode passthrough {}",
                                   still.inputs, still.options));
  const long before = peak_mib(RUSAGE_CHILDREN);
  Warnings warnings;
  Source source = survey(file, {}, scratch, warnings, {still.cores, std::uint64_t{1} << 40U});
  source.threads = 1;
  ASSERT_GE(source.frames, 55 * kFramesPerSecond);
  transcode(source, {{{400, 224}, 200}}, kKeyInterval, scratch, {}, warnings);
  // Until a child runs its program, it holds what this process does.
  EXPECT_LT(peak_mib(RUSAGE_CHILDREN), std::max(before, peak_mib(RUSAGE_SELF)) + 80);
}

constexpr const char* kInTheMiddle = "-vf setpts='PTS+gte(N,12)*55/TB'";

INSTANTIATE_TEST_SUITE_P(
    Anywhere, StillSlideTest,
    ::testing::Values(Still{"Whole", "a.mkv", "", kInTheMiddle},
                      Still{"InAPiece", "a.mp4", "",
                            "-g 4 -vf setpts='PTS+(gte(N,12)*55+gte(N,20)*11)/TB'", 2},
                      Still{"AfterTheSoundHasEnded", "a.ts", "-f lavfi -i sine=d=0.2 -c:v libx264 ",
                            kInTheMiddle},
                      Still{"AtTheEnd", "a.mkv", "", "-r 1/55 -vf fps=1/55:eof_action=pass"}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace convoy::media
