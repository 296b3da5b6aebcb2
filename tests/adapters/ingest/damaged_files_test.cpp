// Unfinished copies, and files that only look like them.

#include "adapters/ingest/fixture.h"

namespace convoy::media {
namespace {

using namespace std::string_literals;

TEST_F(IngestTest, RefusesTruncatedFiles) {
  const std::array<std::array<const char*, 3>, 7> cases{{
      {"index-last.mp4", "", "not a whole video"},
      {"index-first.mp4", "-movflags faststart ", "cut short"},
      {"a.mkv", "", "cut short"},
      {"a.flv", "", "cut short"},
      {"a.mp3", "", "cut short"},
      {"a.wmv", "", "cut short"},
      {"a.wma", "-vn ", "cut short"},
  }};
  for (const auto& [name, options, reason] : cases) {
    SCOPED_TRACE(name);
    const fs::path file = ordinary(name, options);
    fs::resize_file(file, fs::file_size(file) / 2);
    expect_refusal({.file = file}, reason);
  }
}

TEST_F(IngestTest, AnAviFileWhoseEndIsStillZerosIsNotHalvedUnnoticed) {
  const fs::path file = make("a.avi", "-f lavfi -i testsrc2=s=96x64:d=6 -c:v mjpeg");
  const auto size = fs::file_size(file);
  fs::resize_file(file, size + 2048);
  EXPECT_EQ(add(file).recording.frames, 150);
  fs::resize_file(file, size / 2);
  fs::resize_file(file, size);
  add_warned(file, "breaks off");
}

TEST_F(IngestTest, AnAviFileThatIsCutBetweenTwoChunksIsRefused) {
  const fs::path file = make("a.avi", "-f lavfi -i testsrc2=s=96x64:d=6 -c:v mjpeg");
  fs::resize_file(file, read_file(file).find("00dc", fs::file_size(file) / 2));
  expect_refusal({.file = file}, "cut short");
}

TEST_F(IngestTest, ZerosInPlaceOfAnAviFilesChunksDrawAWarning) {
  const fs::path file = make("a.avi", "-f lavfi -i sine=d=1,apad=whole_dur=6 -c:a pcm_s16le");
  EXPECT_EQ(add(file).recording.frames, 150) << "silence is zeros too";
  std::string bytes = read_file(file);
  const std::size_t third = bytes.size() / 3;
  write_file(file, bytes.replace(third, third, third, '\0'));
  add_warned(file, "breaks off");
}

constexpr const char* kFragments =
    "-f lavfi -i testsrc2=s=320x180:d=6 -pix_fmt yuv420p -g 5 -movflags frag_keyframe+empty_moov";

void zero_from(const fs::path& file, std::uint64_t at) {
  const auto size = fs::file_size(file);
  fs::resize_file(file, at);
  fs::resize_file(file, size);
}

TEST_F(IngestTest, ZerosInPlaceOfAnMp4FilesFragmentsDrawAWarning) {
  const fs::path file = make("a.mp4", kFragments);
  const auto size = fs::file_size(file);
  fs::resize_file(file, 2 * size);
  EXPECT_EQ(add(file).recording.frames, 150) << "zeros after the index are padding";
  zero_from(file, read_file(file).find("moof", size / 2) - 4);
  add_warned(file, "of the file is not read");
}

TEST_F(IngestTest, CuesPastTheEndOfAFragmentedMp4FileDrawAWarning) {
  write_file(scratch / "a.srt",
             "1\n00:00:01,000 --> 00:00:02,000\nshown\n\n"
             "2\n00:00:30,000 --> 00:00:32,000\nlate\n");
  const std::string words = kPicture + ("-i " + (scratch / "a.srt").string()) + " -c:s mov_text";
  add_warned(make("whole.mp4", words), "never show");
  add_warned(make("fragments.mp4", words + " -g 30 -movflags frag_keyframe+empty_moov"),
             "never show");
}

TEST_F(IngestTest, ZerosInAnAviFileThatWasWrittenToAPipeDrawAWarning) {
  std::string bytes = read_file(make("a.avi", std::string(kPicture) + "-c:v mjpeg -seekable 0"));
  const std::size_t third = bytes.size() / 3;
  const std::size_t from = bytes.find("00dc", third);
  std::fill_n(&bytes[from], bytes.find("00dc", 2 * third) - from, '\0');
  write_file(scratch / "zeros.avi", bytes);
  add_warned(scratch / "zeros.avi", "breaks off");
}

TEST_F(IngestTest, AFewZerosInPlaceOfTheLastFragmentDrawAWarning) {
  const fs::path file = make("a.mp4", kFragments);
  zero_from(file, read_file(file).rfind("moof") - 4);
  EXPECT_EQ(add_warned(file, "breaks off").recording.frames, 145);
}

TEST_F(IngestTest, AFewPicturesThatAnotherProgramGaveOneTimeAreRefused) {
  const std::string take = read_file(
      make("a.mkv",
           "-f lavfi -i testsrc2=s=96x54:r=30:d=21 -vf select='not(mod(n,150))' -fps_mode vfr"));
  write_file(scratch / "joined.mkv", take + take);
  expect_refusal({.file = make("copied.mkv", "-c copy", scratch / "joined.mkv")}, "end to end");
}

TEST_F(IngestTest, AFileThatIsALittleShorterThanItSaysIsRefused) {
  for (const char* name : {"a.avi", "a.wav", "a.w64", "a.caf", "a.aiff", "a.mkv", "a.flv", "a.mxf",
                           "a.mp4", "a.flac", "a.mp3"}) {
    SCOPED_TRACE(name);
    const fs::path file = ordinary(
        name, "-r 25 -ar 44100 -movflags faststart "s + (name == "a.mxf"s ? "-ar 48000 " : ""));
    fs::resize_file(file, fs::file_size(file) * 85 / 100);
    expect_refusal({.file = file}, "cut short");
  }
}

TEST_F(IngestTest, ACutWithinAPacketOfAFileThatStatesNoLengthIsDamage) {
  for (const auto& [name, options] :
       {std::pair("a.ts", ""), std::pair("a.ogv", ""), std::pair("a.mpg", ""),
        std::pair("a.vob", ""), std::pair("a.ac3", ""), std::pair("a.dv", "-t 0.2 -target pal-dv "),
        std::pair("a.flv", "-seekable 0 -flvflags no_duration_filesize "),
        std::pair("a.mxf", "-r 25 -ar 48000 -seekable 0 ")}) {
    const fs::path file = ordinary(name, options);
    fs::resize_file(file, fs::file_size(file) * 9 / 10 + 1);
    Warnings warnings;
    EXPECT_TRUE(survey(file, {}, scratch, warnings).damaged) << name;
  }
}

TEST_F(IngestTest, ASizeThatARecorderMadeUpIsNoCut) {
  std::string bytes = read_file(make("a.wav", "-f lavfi -i sine=d=1"));
  // As arecord, SoX and GStreamer leave it.
  for (const std::string& size : {"\0\0\0\x80"s, "\0\xF0\xFF\x7F"s, "\0\0\xFF\x7F"s, "\0\0\0\0"s}) {
    write_file(scratch / "a.wav", bytes.replace(bytes.find("data") + 4, 4, size));
    EXPECT_EQ(add(scratch / "a.wav").recording.frames, 25);
  }
}

TEST_F(IngestTest, AWavFileWhoseSizeCountsItsHeaderIsNoCut) {
  std::string bytes = read_file(make("a.wav", "-f lavfi -i sine=d=1"));
  for (const std::size_t size : {bytes.size(), bytes.size() - 8}) {
    const std::size_t field = bytes.find("data") + 4;
    for (std::size_t at = 0; at < 4; ++at) bytes[field + at] = static_cast<char>(size >> (8 * at));
    write_file(scratch / "a.wav", bytes);
    EXPECT_EQ(add(scratch / "a.wav").recording.frames, 25);
  }
}

TEST_F(IngestTest, AnId3TagAfterTheRecordingIsNoDamage) {
  for (const char* name : {"a.avi", "a.ts"}) {
    const fs::path file = ordinary(name);
    write_file(file, read_file(file) + "TAGWeek 1" + std::string(119, '\0'));
    add(file);
  }
}

TEST_F(IngestTest, StuffingWithinLargePacketsIsNoDamage) {
  add(make("a.mpg",
           "-f lavfi -i color=s=96x64:d=1 -b:v 3M -minrate 3M -maxrate 3M -bufsize 1M "
           "-c:v mpeg2video -packetsize 16384"));
}

TEST_F(IngestTest, ABlockOfZerosIsDamageWhereNoSilenceCouldBe) {
  for (const char* name : {"a.aac", "a.ac3", "a.wma", "a.ogg", "a.mpg"}) {
    SCOPED_TRACE(name);
    Warnings warnings;
    const auto damaged = [&](const fs::path& file) {
      return survey(file, {}, scratch, warnings).damaged;
    };
    EXPECT_FALSE(damaged(make(name, "-f lavfi -i anullsrc=d=1")));
    const fs::path file = make(name, "-f lavfi -i anoisesrc=d=4");
    std::string bytes = read_file(file);
    write_file(file, bytes.replace(bytes.size() / 2, 8192, 8192, '\0'));
    EXPECT_TRUE(damaged(file));
  }
}

TEST_F(IngestTest, ZerosInUncompressedSoundAreNamed) {
  const std::array<std::array<std::string, 2>, 5> cases{{{"a.wav", "pcm_s16le"},
                                                         {"a.w64", "pcm_u8"},
                                                         {"a.aiff", "pcm_s24be"},
                                                         {"a.caf", "pcm_alaw"},
                                                         {"a.mov", "pcm_s16le"}}};
  const auto warnings_of = [&](const fs::path& file) {
    Warnings warnings;
    survey(file, {}, scratch, warnings);
    return warnings;
  };
  const auto names = [](const char* span) {
    return ::testing::ElementsAre(::testing::HasSubstr("zeros from "s + span));
  };
  for (const auto& [name, codec] : cases) {
    SCOPED_TRACE(name);
    const fs::path file =
        make(name, "-f lavfi -i sine=d=7.5,adelay=2000,apad=whole_dur=10 -c:a " + codec);
    EXPECT_EQ(warnings_of(file), Warnings()) << "a late start and a moment's padding";
    const std::string whole = read_file(file);
    const std::size_t third = whole.size() / 3;
    write_file(file, std::string(whole).replace(third, third, third, '\0'));
    EXPECT_THAT(warnings_of(file), names("0:03 to 0:06"));
    const std::size_t tenth = whole.size() / 10;
    write_file(file, std::string(whole)
                         .replace(tenth * 7 / 2, tenth, tenth, '\0')
                         .replace(tenth * 13 / 2, tenth, tenth, '\0'));
    EXPECT_THAT(warnings_of(file),
                ::testing::ElementsAre(::testing::ContainsRegex("zeros .* one more place")));
    if (name == "a.mov") continue;  // Its tables come last.
    write_file(file, whole);
    zero_from(file, 2 * third);
    EXPECT_THAT(warnings_of(file), names("0:06"));
  }
}

TEST_F(IngestTest, KeepsAFileThatIsDamagedInTheMiddleAndSaysSo) {
  const fs::path file = ordinary("a.mp4");
  std::string bytes = read_file(file);
  bytes.replace(bytes.size() / 2, 4000, 4000, '\x55');
  write_file(file, bytes);
  const Ingested result = ingest(folder, {.file = file});
  EXPECT_NEAR(result.lecture.recording.frames, 75, 1);
  EXPECT_THAT(result.warnings, ::testing::Contains(::testing::ContainsRegex("damaged|decoded")));
}

}  // namespace
}  // namespace convoy::media
