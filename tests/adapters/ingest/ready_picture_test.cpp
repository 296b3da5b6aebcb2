#include "adapters/ingest/ready_picture.h"

#include "adapters/ingest/export.h"
#include "adapters/ingest/fixture.h"

namespace convoy::media {
namespace {

constexpr const char* kOwnSettings =
    "-f lavfi -i testsrc2=s=160x90:r=25:d=3 -threads 1 -preset veryfast -x264-params "
    "keyint=50:min-keyint=50:scenecut=0:bframes=0:repeat-headers=1:crf=24:vbv-maxrate=1280:"
    "vbv-bufsize=1280:colorprim=bt709:transfer=bt709:colormatrix=smpte170m";

class ReadyPictureTest : public IngestTest {
 protected:
  bool is_ready(const fs::path& file, int ceiling_kbit_s = 1280, Frame key_interval = 50) {
    Warnings warnings;
    const Source source = survey(file, {}, scratch, warnings);
    return find_ready_picture(source, {{source.picture->shown, ceiling_kbit_s}}, key_interval,
                              scratch)
        .has_value();
  }
};

TEST_F(ReadyPictureTest, AnExportComesBackWithTheSamePictures) {
  const Lecture first = add(ordinary("a.mp4"));
  export_mp4(folder, first.id, scratch / "exported.mp4");
  const Lecture second = add(scratch / "exported.mp4");
  const std::vector<Parts> before = stored_frames(first);
  const std::vector<Parts> after = stored_frames(second);
  ASSERT_EQ(after.size(), before.size());
  constexpr std::size_t kStartCodeBytes = 4;
  // The first has lost the encoder's signature.
  for (std::size_t frame = 1; frame < after.size(); ++frame) {
    const std::size_t slice = before[frame].picture.rfind(std::string("\0\0\1", 3));
    ASSERT_TRUE(
        after[frame].picture.ends_with(before[frame].picture.substr(slice + kStartCodeBytes)))
        << frame;
  }
  EXPECT_EQ(second.recording.standard().picture_codec, first.recording.standard().picture_codec);
  EXPECT_EQ(decode_pictures(second, kKeyInterval), decode_pictures(first, kKeyInterval));
  EXPECT_EQ(decode_pictures(second), decode_pictures(first));
}

TEST_F(ReadyPictureTest, OneThatDiffersInAnyWayIsNot) {
  const fs::path own = make("own.mp4", kOwnSettings);
  EXPECT_TRUE(is_ready(own));
  EXPECT_FALSE(is_ready(own, 1280, 40));
  EXPECT_FALSE(is_ready(make("turned.mp4", "-c copy -metadata:s:v rotate=180", own)));
  EXPECT_FALSE(is_ready(make("uneven.mp4", "-c copy -bsf:v setts=ts=TS+eq(N\\,9)*200", own)));
  EXPECT_FALSE(is_ready(make("range.mp4", kOwnSettings + std::string(":fullrange=on"))));
  EXPECT_FALSE(
      is_ready(make("large.mp4", kOwnSettings + std::string(" -vf noise=alls=99:allf=t")), 600));
}

TEST_F(ReadyPictureTest, ADamagedOneIsEncodedAgain) {
  const fs::path file = make("own.mp4", kOwnSettings);
  std::string bytes = read_file(file);
  write_file(file, bytes.replace(bytes.find("x264 - core") + 1500, 200, 200, '\x55'));
  ASSERT_TRUE(is_ready(file));
  const Ingested result = ingest(folder, {.file = file, .threads = 1});
  EXPECT_THAT(result.warnings, ::testing::ElementsAre(HasSubstr("damaged")));
  EXPECT_EQ(decode_pictures(result.lecture).size(), 4 * 75);
}

}  // namespace
}  // namespace convoy::media
