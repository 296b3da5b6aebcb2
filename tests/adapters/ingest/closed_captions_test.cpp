#include <bit>

#include "adapters/ingest/captions.h"
#include "adapters/ingest/fixture.h"
#include "adapters/ingest/pieces.h"

namespace convoy::media {
namespace {

using namespace std::string_literals;

class ClosedCaptionsTest : public IngestTest {
 protected:
  // These pairs of bytes go out from that second, one to a picture. It lasts twice as long.
  fs::path captioned(char kind, const std::string& pairs, std::size_t second = 2) {
    const std::string plain = read_file(
        make("plain.h264",
             fmt::format("-f lavfi -i testsrc2=s=32x32:r=30:d={} -bf 0 -threads 1", 2 * second)));
    std::string units;
    std::size_t picture = 0;
    for (std::size_t at = 0; at < plain.size(); ++at) {
      if (plain.compare(at, 3, "\0\0\1"s) == 0 && (plain[at + 3] & 0x1B) == 1) {
        const std::size_t pair = 2 * (picture++ - 30 * second);
        std::string data = pair < pairs.size() ? pairs.substr(pair, 2) : "\0\0"s;
        for (char& byte : data) {
          if (std::popcount(static_cast<unsigned char>(byte)) % 2 == 0) byte |= '\x80';
        }
        units += "\0\0\1\6\4\x0E\xB5\0\x31GA94\3\xC1\xFF"s + kind + data + "\xFF\x80";
      }
      units += plain[at];
    }
    write_file(scratch / "a.h264", units);
    return make("a.mp4", "-c copy", scratch / "a.h264");
  }

  // Loads a caption, shows it at the ninth pair, and clears it at the fortieth.
  const std::string words =
      "\x14\x20\x14\x2E\x14\x72Good day\0\0\x14\x2F"s + std::string(60, '\0') + "\x14\x2C";
};

TEST_F(ClosedCaptionsTest, BecomeCaptionsInStep) {
  const MediaFolder odd(scratch / "a b: 'c', [d];\\");
  for (const char field : {'\xFC', '\xFD'}) {
    const Ingested result = ingest(odd, {.file = captioned(field, words)});
    EXPECT_THAT(result.warnings, ::testing::IsEmpty());
    const Cues cues =
        parse_captions(odd.read(result.lecture.id, result.lecture.captions.at(0).file));
    ASSERT_EQ(cues.size(), 1);
    EXPECT_EQ(cues[0].text, "Good day");
    EXPECT_NEAR(cues[0].begin_ms, 2267, 70);
    EXPECT_NEAR(cues[0].end_ms, 3300, 70);
  }
}

TEST_F(ClosedCaptionsTest, CrossASeamBetweenPieces) {
  // The file has a key frame at 25 s, so the seam is at 26 s, within these words.
  const fs::path file = captioned('\xFC', std::string(50, '\0') + words, 25);
  Warnings warnings;
  ASSERT_EQ(cut_into_pieces(survey(file, {}, scratch, warnings), kKeyInterval).at(1).first, 650);
  const Lecture lecture = ingest(folder, {.file = file, .crew = Crew{.cores = 2}}).lecture;
  const Cues cues = parse_captions(folder.read(lecture.id, lecture.captions.at(0).file));
  ASSERT_EQ(cues.size(), 1);
  EXPECT_EQ(cues[0].text, "Good day");
  EXPECT_NEAR(cues[0].begin_ms, 26'100, 70);
  EXPECT_NEAR(cues[0].end_ms, 27'133, 70);
}

TEST_F(ClosedCaptionsTest, ChannelsDoNotMixAndTheLastWordsAreKept) {
  // Lines that roll up, in the first channel and the second, and are never cleared.
  const Lecture lecture = add_warned(
      captioned('\xFC', "\x14\x25\x14\x70Good\x1C\x25\x1C\x70Hola\x14\x25 day"), "CC2 is left out");
  const Cues cues = parse_captions(folder.read(lecture.id, lecture.captions.at(0).file));
  EXPECT_EQ(cues.back().text, "Good day");
  EXPECT_NEAR(cues.back().end_ms, 4000, 70);
}

TEST_F(ClosedCaptionsTest, WordsThatRollUpOrArePaintedShowNoEarlierThanTheyAreSent) {
  const std::string pause(36, '\0');
  // After a return, and after a clearing.
  for (const std::string& pairs : {"\x14\x25\x14\x70One.\x14\x2D" + pause + "Two.\x14\x2D",
                                   "\x14\x29\x14\x70One.\x14\x2C" + pause + "Two."}) {
    const Lecture lecture = add(captioned('\xFC', pairs));
    const Cues cues = parse_captions(folder.read(lecture.id, lecture.captions.at(0).file));
    ASSERT_EQ(cues.size(), 2);
    EXPECT_EQ(cues[0].text, "One.");
    EXPECT_NEAR(cues[0].begin_ms, 2067, 70);
    EXPECT_THAT(cues[1].text, ::testing::EndsWith("Two."));
    EXPECT_NEAR(cues[1].begin_ms, 2767, 70);
  }
}

TEST_F(ClosedCaptionsTest, ARecordingThatBeginsInMidLineKeepsTheRestOfIt) {
  const auto first_cue = [&](char field, const std::string& pairs) {
    const Lecture lecture = add(captioned(field, pairs));
    return parse_captions(folder.read(lecture.id, lecture.captions.at(0).file)).at(0);
  };
  EXPECT_EQ(first_cue('\xFC', "late").text, "late");
  EXPECT_EQ(first_cue('\xFC', "late\x1C\x25\x1C\x2D\x1C\x70Next").text, "late");
  // While a caption is loaded, to be shown later.
  const Cue loaded = first_cue('\xFC', "late\x14\x70Next" + std::string(20, '\0') + "\x14\x2F");
  EXPECT_EQ(loaded.text, "late\nNext");
  EXPECT_NEAR(loaded.begin_ms, 2500, 70);
  // The end of a programme's details is no caption.
  EXPECT_EQ(first_cue('\xFD', "News\x0F\x1D\x15\x25\x14\x70Next").text, "Next");
}

TEST_F(ClosedCaptionsTest, WhatTheTypistTakesBackIsNotShown) {
  // Each order is sent twice, and counts once.
  const std::string back = "\x14\x21\x14\x21";
  const Lecture lecture = add(captioned('\xFC', "\x14\x25\x14\x70It is 45" + back + back + "54"));
  EXPECT_EQ(parse_captions(folder.read(lecture.id, lecture.captions.at(0).file)).at(0).text,
            "It is 54");
}

TEST_F(ClosedCaptionsTest, SignsThatSpellATagOfWebVttStayText) {
  const Lecture lecture = add(captioned('\xFC', "\x14\x25\x14\x70x<b>y\x7F"));
  const Cues cues = parse_captions(folder.read(lecture.id, lecture.captions.at(0).file));
  EXPECT_EQ(cues.at(0).text, "x&lt;b&gt;y█");
}

TEST_F(ClosedCaptionsTest, PaddingIsNoneAndWhatCannotBeReadIsNamed) {
  EXPECT_TRUE(add(captioned('\xFC', "")).captions.empty());
  add_warned(captioned('\xFE', words), "CEA-708");
}

}  // namespace
}  // namespace convoy::media
