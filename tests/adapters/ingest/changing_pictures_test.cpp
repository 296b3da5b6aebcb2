// Pictures that are turned, or change their size, orientation or colours on the way.

#include "adapters/ingest/fixture.h"

namespace convoy::media {
namespace {

using ::testing::DoubleNear;
using ::testing::Pointwise;
using Corners = std::vector<double>;  // Red, green and blue of each.

constexpr const char* kOrdinary =
    ",scale=out_color_matrix=bt709,format=yuv420p -color_trc bt709 -color_primaries bt709 "
    "-colorspace bt709";
constexpr const char* kOldMatrix = ",format=yuv420p -colorspace smpte170m";
constexpr const char* kHdr =
    ",format=gbrpf32le,zscale=tin=iec61966-2-1:pin=709:min=gbr:rin=pc:t=smpte2084:p=2020:"
    "m=2020_ncl:r=tv:npl=203,format=yuv420p10le -color_trc smpte2084 -color_primaries bt2020 "
    "-colorspace bt2020nc";

class ChangingPicturesTest : public IngestTest {
 protected:
  static constexpr Frame kPartFrames = 10;

  // H.264 with a colour in each quarter.
  std::string part(const std::string& size, const std::string& options = kOrdinary) {
    return read_file(make(
        "part.h264",
        fmt::format("-f lavfi -i color=white:s={}:r=25:d=0.4 -bf 0 -vf drawbox=0:0:iw/2:ih/2:red:"
                    "fill,drawbox=iw/2:0:iw/2:ih/2:green:fill,drawbox=0:ih/2:iw/2:ih/2:blue:fill{}",
                    size, options)));
  }

  fs::path in_mp4(const std::string& parts) {
    write_file(scratch / "parts.h264", parts);
    return make("parts.mp4", "-r 25 -i " + (scratch / "parts.h264").string() + " -c copy");
  }

  // With the first two columns of the track's matrix.
  fs::path turned(const fs::path& file, std::array<int, 4> matrix) {
    constexpr std::size_t kMatrixAt = 44;
    std::string bytes = read_file(file);
    for (std::size_t at = 0; at < matrix.size(); ++at) {
      const std::size_t place = bytes.rfind("tkhd") + kMatrixAt + at / 2 * 12 + at % 2 * 4;
      bytes[place] = static_cast<char>(matrix[at] < 0 ? -1 : 0);
      bytes[place + 1] = static_cast<char>(matrix[at]);
    }
    write_file(scratch / "turned.mp4", bytes);
    return scratch / "turned.mp4";
  }

  // Of each picture, as FFmpeg shows it.
  std::vector<Corners> corners_in(const fs::path& file) {
    const std::string bytes = read_file(
        make("seen.rgb",
             "-vf scale=flags=accurate_rnd,format=rgb24,scale=8:8:flags=area -f rawvideo", file));
    constexpr std::size_t kPictureBytes = 192;
    std::vector<Corners> pictures(bytes.size() / kPictureBytes);
    for (std::size_t at = 0; at < pictures.size(); ++at) {
      for (const std::size_t pixel : {9, 14, 49, 54}) {
        for (const char level : bytes.substr(at * kPictureBytes + 3 * pixel, 3)) {
          pictures[at].push_back(static_cast<unsigned char>(level));
        }
      }
    }
    return pictures;
  }

  std::vector<Corners> converted(const fs::path& file) {
    warnings.clear();
    const Source source = survey(file, {}, scratch, warnings);
    size = source.picture->shown;
    const Rung rung = choose_ladder(source, warnings).front();
    return corners_in(transcode(source, {rung}, kKeyInterval, scratch, {}, warnings).pictures[0]);
  }

  void expect_parts(const fs::path& file, const std::vector<Corners>& parts) {
    const std::vector<Corners> seen = converted(file);
    EXPECT_EQ(warnings, Warnings());
    ASSERT_EQ(seen.size(), parts.size() * kPartFrames);
    for (std::size_t frame = 0; frame < seen.size(); ++frame) {
      ASSERT_THAT(seen[frame], Pointwise(DoubleNear(12), parts[frame / kPartFrames])) << frame;
    }
  }

  Warnings warnings;
  Size size;
};

class TurnedPicturesTest : public ChangingPicturesTest,
                           public ::testing::WithParamInterface<std::array<int, 4>> {};

TEST_P(TurnedPicturesTest, StayWholeWhenTheirSizeChanges) {
  const fs::path file =
      turned(in_mp4(part("128x64") + part("64x32") + part("256x128")), GetParam());
  const Corners shown = corners_in(file).front();
  expect_parts(file, {shown, shown, shown});
  EXPECT_EQ(size.width, GetParam()[0] == 0 ? 128 : 256);
}

INSTANTIATE_TEST_SUITE_P(EveryWay, TurnedPicturesTest,
                         ::testing::Values(std::array{0, 1, -1, 0}, std::array{0, -1, 1, 0},
                                           std::array{0, 1, 1, 0}, std::array{0, -1, -1, 0},
                                           std::array{-1, 0, 0, -1}, std::array{-1, 0, 0, 1},
                                           std::array{1, 0, 0, -1}));

TEST_F(ChangingPicturesTest, AnOrientationLastsFromItsKeyFrameToTheNext) {
  const std::string level = part("64x64");
  const std::string turn = " -bsf:v h264_metadata=display_orientation=insert:rotate=90";
  write_file(scratch / "level.h264", level);
  const std::string sideways =
      read_file(make("sideways.h264", "-c copy" + turn, scratch / "level.h264"));
  const Corners upright = corners_in(scratch / "level.h264").front();
  const Corners turned = corners_in(scratch / "sideways.h264").front();
  ASSERT_NE(upright, turned);
  expect_parts(in_mp4(level + sideways + level), {upright, turned, upright});
}

TEST_F(ChangingPicturesTest, EachPartHasTheColoursThatItWouldHaveAlone) {
  const std::string ordinary = part("64x64");
  const std::string hdr = part("64x64", kHdr);
  const Corners plain = converted(in_mp4(ordinary)).front();
  const Corners mapped = converted(in_mp4(hdr)).front();
  EXPECT_GT(mapped.back(), 200);
  expect_parts(in_mp4(ordinary + hdr + part("64x64", kOldMatrix)), {plain, mapped, plain});
  expect_parts(in_mp4(hdr + ordinary + hdr), {mapped, plain, mapped});
}

TEST_F(ChangingPicturesTest, EightKindsOfColourAreKeptAndMoreAreRefused) {
  const std::string hdr = part("32x32", kHdr);
  const Corners mapped = converted(in_mp4(hdr)).front();
  std::string parts;
  for (const std::string primaries : {"bt709", "smpte431", "smpte432", "bt2020"}) {
    for (const std::string matrix : {"bt709", "smpte240m"}) {
      const std::string each = part("32x32", fmt::format("{} -color_primaries {} -colorspace {}",
                                                         kOrdinary, primaries, matrix));
      if (primaries == "bt2020" && matrix != "bt709") {
        EXPECT_THAT(converted(in_mp4(parts + hdr)).back(), Pointwise(DoubleNear(12), mapped));
        EXPECT_EQ(warnings, Warnings());
      }
      parts += each + each;
    }
  }
  expect_refusal({.file = in_mp4(parts + hdr)}, "change in more than 8 ways");
}

}  // namespace
}  // namespace convoy::media
