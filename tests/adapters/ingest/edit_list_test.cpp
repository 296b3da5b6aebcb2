// MOV files whose edit lists cut, leave blanks and change the speed.

#include <cmath>

#include "adapters/ingest/fixture.h"

namespace convoy::media {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Seconds = std::vector<int>;

constexpr int kNothing = -1;

struct Edit {
  int from = kNothing;  // A second of the recording, or else it is a blank.
  int seconds = 0;
  double speed = 1;
};

std::string word(std::int64_t value) {
  std::string bytes;
  for (const int shift : {24, 16, 8, 0}) bytes += static_cast<char>(value >> shift);
  return bytes;
}

std::uint32_t word_at(const std::string& bytes, std::size_t at) {
  std::uint32_t value = 0;
  for (const char byte : bytes.substr(at, 4))
    value = value << 8U | static_cast<unsigned char>(byte);
  return value;
}

class EditListTest : public IngestTest {
 protected:
  // Of 20 s, whose brightness and pitch count the seconds. Its tables are at its end.
  fs::path edited(const std::vector<Edit>& edits, const std::string& options = "-g 300") {
    std::string bytes = read_file(
        make("whole.mov",
             "-f lavfi -i color=s=32x32:r=30:d=20,geq=lum='40+8*floor(T)':cb=128:cr=128 -f lavfi "
             "-i aevalsrc='0.5*sin(2*PI*t*(200+100*floor(t)))':s=16000:d=20 -sc_threshold 0 " +
                 options));
    const auto set = [&](std::size_t at, std::int64_t value) { bytes.replace(at, 4, word(value)); };
    std::int64_t length = 0;
    for (const Edit& edit : edits) length += std::int64_t{1000} * edit.seconds;
    const std::size_t movie = bytes.rfind("moov");
    set(bytes.find("mvhd", movie) + 20, length);
    for (std::size_t track = movie; (track = bytes.find("trak", track + 1)) != std::string::npos;) {
      set(bytes.find("tkhd", track) + 24, length);
      const std::size_t list = bytes.find("elst", track);
      const std::int64_t ticks = word_at(bytes, bytes.find("mdhd", track) + 16);
      std::string entries;
      for (const Edit& edit : edits) {
        entries += word(std::int64_t{1000} * edit.seconds);
        entries += word(edit.from == kNothing ? -1 : word_at(bytes, list + 16) + edit.from * ticks);
        entries += word(std::llround(edit.speed * 65536));
      }
      set(list + 8, std::ssize(edits));
      bytes.replace(list + 12, 12, entries);
      for (const std::size_t box : {movie, track, bytes.find("edts", track), list}) {
        set(box - 4, word_at(bytes, box - 4) + std::ssize(entries) - 12);
      }
    }
    write_file(scratch / "edited.mov", bytes);
    return scratch / "edited.mov";
  }

  // Finds which second of the recording is seen and heard in each half second of the lecture.
  void convert(const fs::path& file) {
    const Source source = survey(file, {}, scratch, warnings);
    const Rung rung = choose_ladder(source, warnings).front();
    const Transcoded files = transcode(source, {rung}, kKeyInterval, scratch, {}, warnings);
    const std::string levels =
        read_file(make("seen.yuv", "-vf scale=2:2 -f rawvideo", files.pictures[0]));
    const std::string samples = read_file(make("heard.u8", "-ac 1 -ar 8000 -f u8", files.sound));
    frames = source.frames;
    for (std::size_t quarter = 1; quarter * kFramesPerSecond / 4 < frames; quarter += 2) {
      const int level = static_cast<unsigned char>(levels.at(quarter * kFramesPerSecond / 4 * 6));
      seen.push_back(level < 30 ? kNothing : static_cast<int>(std::lround((level - 40) / 8.0)));
      heard.push_back(second_by_pitch(samples.substr(quarter * 2000 - 400, 800)));
    }
  }

  // Of a tenth of a second.
  static int second_by_pitch(const std::string& samples) {
    int waves = 0;
    bool high = false;
    for (const char sample : samples) {
      const int level = static_cast<unsigned char>(sample);
      if (level > 138 && !std::exchange(high, true)) ++waves;
      if (level < 118) high = false;
    }
    return waves == 0 ? kNothing : static_cast<int>(std::lround(waves / 10.0)) - 2;
  }

  static Seconds halves_of(const std::vector<Edit>& edits) {
    Seconds halves;
    for (const Edit& edit : edits) {
      for (int half = 0; half < 2 * edit.seconds; ++half) {
        const int into = static_cast<int>((half + 0.5) / 2 * edit.speed);
        halves.push_back(edit.from == kNothing ? kNothing : edit.from + into);
      }
    }
    return halves;
  }

  void expect_as_listed(const std::vector<Edit>& edits, const std::string& options = "-g 300") {
    convert(edited(edits, options));
    EXPECT_EQ(seen, halves_of(edits));
    EXPECT_EQ(heard, seen);
    EXPECT_NEAR(frames, seen.size() * kFramesPerSecond / 2.0, 1);
    EXPECT_THAT(warnings, IsEmpty());
  }

  Warnings warnings;
  Frame frames = 0;
  Seconds seen;
  Seconds heard;
};

TEST_F(EditListTest, OneCutIsOrdinary) { expect_as_listed({{3, 4}}); }

TEST_F(EditListTest, PassagesFollowEachOtherWithNoDeadTail) {
  expect_as_listed({{2, 2}, {7, 1}, {11, 2}});
}

TEST_F(EditListTest, PassagesMayGoBackAndRepeat) {
  expect_as_listed({{12, 2}, {1, 2}, {12, 1}}, "-g 30 -c:a pcm_s16le");
}

TEST_F(EditListTest, ASlideThatBeganBeforeItsPassageIsShownInIt) {
  const std::vector<Edit> edits{{1, 1}, {6, 3}, {13, 1}, {5, 1}};
  convert(edited(edits, "-vf select='not(mod(n,120))' -fps_mode vfr"));
  EXPECT_THAT(seen, ElementsAre(0, 0, 4, 4, 4, 4, 8, 8, 12, 12, 4, 4));
  EXPECT_EQ(heard, halves_of(edits));
  EXPECT_THAT(warnings, IsEmpty());
}

constexpr const char* kSlideEvery4Seconds = "-vf select='not(mod(n,120))' -fps_mode vfr -bf 0";

TEST_F(EditListTest, TheOnlyCutMayBeginWithinASlide) {
  convert(edited({{6, 6}}, kSlideEvery4Seconds));
  EXPECT_THAT(seen, ElementsAre(4, 4, 4, 4, 8, 8, 8, 8, 8, 8, 8, 8));
  EXPECT_EQ(heard, halves_of({{6, 6}}));
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(EditListTest, TheOnlyCutMayEndWithinASlide) {
  convert(edited({{4, 5}}, kSlideEvery4Seconds));
  EXPECT_THAT(seen, ElementsAre(4, 4, 4, 4, 4, 4, 4, 4, 8, 8));
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(EditListTest, TheOnlyCutMayLieWithinOneSlide) {
  convert(edited({{9, 2}}, kSlideEvery4Seconds));
  EXPECT_THAT(seen, ElementsAre(8, 8, 8, 8));
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(EditListTest, ABlankIsBlackAndSilent) { expect_as_listed({{6, 2}, {kNothing, 2}, {16, 2}}); }

TEST_F(EditListTest, BlanksAtEitherEndAreLeftOut) {
  convert(edited({{kNothing, 2}, {6, 2}, {kNothing, 1}, {9, 1}, {kNothing, 5}}));
  EXPECT_EQ(seen, halves_of({{6, 2}, {kNothing, 1}, {9, 1}}));
  EXPECT_EQ(heard, seen);
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(EditListTest, TheSpeedChangesAndThePitchStays) {
  expect_as_listed({{1, 1}, {2, 2, 2}, {kNothing, 1}, {10, 4, 0.25}, {15, 2}});
}

TEST_F(EditListTest, TheOnlyEditMayBeFast) { expect_as_listed({{0, 10, 2}}); }

TEST_F(EditListTest, TheOnlyEditMayBeSlow) { expect_as_listed({{4, 6, 0.5}}); }

TEST_F(EditListTest, AHeldPictureIsSilent) {
  convert(edited({{1, 1}, {8, 2, 0}, {3, 1}}));
  EXPECT_THAT(seen, ElementsAre(1, 1, 8, 8, 8, 8, 3, 3));
  EXPECT_EQ(heard, halves_of({{1, 1}, {kNothing, 2}, {3, 1}}));
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(EditListTest, APartThatPlaysBackwardsIsRefused) {
  expect_refusal({.file = edited({{1, 2}, {8, 2, -1}})}, "picture plays a part backwards");
}

}  // namespace
}  // namespace convoy::media
