#include "adapters/ingest/export.h"

#include "adapters/ingest/fixture.h"
#include "adapters/media/description.h"
#include "adapters/media/syncs.h"

namespace convoy::media {
namespace {

using ::testing::ElementsAre;

class ExportTest : public IngestTest {
 protected:
  std::vector<std::string> tracks(const std::string& entries) {
    std::vector<std::string> lines;
    ffprobe(file, {"-of", "csv=p=0", "-show_entries", entries},
            [&](std::string_view line) { lines.emplace_back(line); });
    return lines;
  }

  const fs::path file = scratch / "-out: 1.mp4";
};

TEST_F(ExportTest, HasEveryPictureTheSoundInStepAndTheCaptions) {
  write_file(scratch / "a.srt", "1\n00:00:01,000 --> 00:00:02,500\nif x < 3 & ñ\n");
  const fs::path source = make(
      "a.mkv", std::string(kPicture) + "-f lavfi -i sine=d=3,volume=0:enable='lt(t,2)' -c:a flac");
  const Lecture lecture =
      ingest(folder, {.file = source,
                      .captions = {{scratch / "a.srt", "pt-BR"}, {scratch / "a.srt", "de"}}})
          .lecture;
  export_mp4(folder, lecture.id, file);
  EXPECT_THAT(tracks("stream=codec_name:stream_tags=language"),
              ElementsAre("h264,und", "aac,und", "mov_text,por", "mov_text,deu"));
  EXPECT_EQ(read_file(make("out.gray", "-vf scale=2:2:flags=area -pix_fmt gray -f rawvideo", file)),
            decode_pictures(lecture));
  const std::string samples = read_file(make("out.u8", "-ac 1 -ar 8000 -f u8", file));
  const auto tone = std::ranges::find_if(samples, [](unsigned char level) { return level > 134; });
  EXPECT_NEAR((tone - samples.begin()) / 8000.0, 2, 0.04);
  EXPECT_NEAR(samples.size() / 8000.0, 3, 0.04);
  EXPECT_THAT(read_file(make("out.srt", "-map 0:s:1", file)),
              HasSubstr("00:00:01,000 --> 00:00:02,500\nif x < 3 & ñ"));
}

TEST_F(ExportTest, ChaptersAreKeptDescribedAndExported) {
  write_file(scratch / "marks.txt",
             ";FFMETADATA1\n[CHAPTER]\nTIMEBASE=1/10\nSTART=0\nEND=12\ntitle=Añil \\= 1\\; \\#2\n"
             "[CHAPTER]\nTIMEBASE=1/10\nSTART=12\nEND=30\ntitle=C:\\\\New <b>\n");
  const std::vector<Chapter> chapters{{0, "Añil = 1; #2"}, {30, "C:\\New <b>"}};
  Lecture lecture;
  for (const char* name : {"a.mkv", "a.mp3", "a.opus", "a.mp4"}) {
    lecture = folder.describe(add(make(name, "-f lavfi -i sine=d=3", scratch / "marks.txt")).id);
    EXPECT_EQ(lecture.chapters, chapters) << name;
  }
  EXPECT_EQ(describe(lecture).at("chapters").at(1).dump(), R"({"frame":30,"title":"C:\\New <b>"})");
  export_mp4(folder, lecture.id, file);
  EXPECT_EQ(add(file).chapters, chapters);
  EXPECT_THAT(amend(folder, lecture.id, {.title = "Edited"}).lecture.chapters, chapters);
  EXPECT_THAT(amend(folder, lecture.id, {.file = make("b.wav", "-f lavfi -i sine=d=1")}).warnings,
              ElementsAre(HasSubstr("chapters")));
}

TEST_F(ExportTest, AChapterMayBeginLateButNotAfterTheEnd) {
  write_file(scratch / "marks.txt",
             ";FFMETADATA1\n[CHAPTER]\nTIMEBASE=1/1\nSTART=1\nEND=2\ntitle=Late\n"
             "[CHAPTER]\nTIMEBASE=1/1\nSTART=9\nEND=10\ntitle=Never\n");
  const Lecture lecture = add_warned(make("a.mka", "-f lavfi -i sine=d=2", scratch / "marks.txt"),
                                     "1 of its 2 chapters");
  export_mp4(folder, lecture.id, file);
  EXPECT_THAT(add(file).chapters, ElementsAre(Chapter{0, ""}, Chapter{25, "Late"}));
}

TEST_F(ExportTest, KeepsTheTimeOfACaptionAfterALongSilence) {
  write_file(scratch / "a.srt",
             "1\n00:00:01,000 --> 00:00:02,000\nBegin\n\n2\n00:36:00,000 --> 00:36:01,000\nStop\n");
  const fs::path source = make("a.mp4", "-f lavfi -i color=s=32x32:r=1:d=2162");
  export_mp4(folder,
             ingest(folder, {.file = source, .captions = {{scratch / "a.srt", "en"}}}).lecture.id,
             file);
  EXPECT_THAT(read_file(make("out.srt", "-map 0:s:0", file)),
              HasSubstr("00:36:00,000 --> 00:36:01,000\nStop"));
}

TEST_F(ExportTest, ACueWithNoEndLastsAsLongAsTheLecture) {
  write_file(scratch / "a.smi", "<SAMI><BODY><SYNC Start=1000><P>Goodbye</BODY></SAMI>\n");
  const fs::path source = make("a.wav", "-f lavfi -i sine=d=3");
  export_mp4(folder, ingest(folder, {.file = source, .captions = {{scratch / "a.smi"}}}).lecture.id,
             file);
  EXPECT_NEAR(std::stod(tracks("format=duration").at(0)), 3, 0.1);
}

TEST_F(ExportTest, HoursOfSoundAreCountedExactly) {
  constexpr Frame kFrames = 4 * 3600 * kFramesPerSecond;
  const fs::path part = make("part.aac", "-f lavfi -i anullsrc=r=48000 -frames:a 75");
  std::string sound;
  for (const std::string bytes = read_file(part); sound.size() < 9100 * bytes.size();)
    sound += bytes;
  write_file(part, sound);
  const fs::path hours = make("hours.mp4", "-c copy -frames:a 675000", part);
  Lecture lecture{.recording = {.frames = kFrames, .sound = true, .renditions = {{}}}};
  EXPECT_NO_THROW(check_exported(lecture, hours));
  lecture.recording.frames += kFramesPerSecond;
  EXPECT_THROW(check_exported(lecture, hours), std::runtime_error);
}

TEST_F(ExportTest, TakesTheLargestPictureAndOlderLectures) {
  const fs::path old = OLD_LECTURES;
  export_mp4(MediaFolder(old / "format-1"), 100'000, file);
  EXPECT_THAT(tracks("stream=codec_name"), ElementsAre("h264", "aac", "mov_text"));
  fs::remove(file);
  export_mp4(MediaFolder(old / "format-2"), 100'001, file);
  EXPECT_THAT(tracks("stream=codec_name"), ElementsAre("aac"));
  fs::remove(file);
  const Lecture sharp =
      add(make("a.mp4", "-f lavfi -i color=white:s=1920x64:d=0.2,drawgrid=w=40:t=1"));
  export_mp4(folder, sharp.id, file);
  EXPECT_THAT(tracks("stream=width"), ElementsAre("1920"));
}

TEST_F(ExportTest, NeitherOverwritesNorLeavesAPartOfADamagedLecture) {
  const LectureId id = add(make("a.wav", "-f lavfi -i sine=d=1")).id;
  EXPECT_THROW(export_mp4(folder, id, scratch / "a.wav"), std::runtime_error);
  write_file(frames_path(id), std::string(fs::file_size(frames_path(id)), 'x'));
  EXPECT_THAT([&] { export_mp4(folder, id, file); },
              ::testing::ThrowsMessage<std::exception>(HasSubstr("damaged")));
  EXPECT_EQ(std::distance(fs::directory_iterator(scratch), {}), 2);
}

TEST_F(ExportTest, KeepsOverlappingCuesAndEverySign) {
  write_file(scratch / "a.vtt",
             "WEBVTT\n\n00:00.500 --> 00:01.500\n<i>Ana</i> asks\n\n00:00.500 --> 00:02.000\n"
             "Ben answers\n\n00:02.000 --> 00:03.000\n{a, b} in C:\\New &#233;{\\\n");
  const fs::path source = make("a.wav", "-f lavfi -i sine=d=3");
  export_mp4(folder, ingest(folder, {.file = source, .captions = {{scratch / "a.vtt"}}}).lecture.id,
             file);
  EXPECT_THAT(read_file(file), HasSubstr("{a, b} in C:\\New é{\\"));
  EXPECT_THAT(boost::erase_all_copy(read_file(make("out.srt", "-map 0:s", file)), "\r"),
              HasSubstr("00:00:00,500 --> 00:00:01,500\n<i>Ana</i> asks\nBen answers\n\n"
                        "2\n00:00:01,500 --> 00:00:02,000\nBen answers\n"));
}

TEST_F(ExportTest, WritesANamedCharacterAsThePlayerShowsIt) {
  write_file(scratch / "a.vtt",
             "WEBVTT\n\n00:00.500 --> 00:01.500\nCaf&eacute; &alpha; &lt; &apos;1&apos; R&Dx;\n");
  const fs::path source = make("a.wav", "-f lavfi -i sine=d=3");
  export_mp4(folder, ingest(folder, {.file = source, .captions = {{scratch / "a.vtt"}}}).lecture.id,
             file);
  EXPECT_THAT(read_file(file), HasSubstr("Café α < '1' R&Dx;"));
}

TEST_F(ExportTest, KnowsEveryKindOfNameThatHtmlHas) {
  write_file(scratch / "a.vtt",
             "WEBVTT\n\n00:00.500 --> 00:01.500\nx &leq; 1 &lstrok; &LeftRightArrow; &fjlig; "
             "&semi; it&#146;s &lbrace;a&rbrace; p = &param;\n");
  const fs::path source = make("a.wav", "-f lavfi -i sine=d=3");
  export_mp4(folder, ingest(folder, {.file = source, .captions = {{scratch / "a.vtt"}}}).lecture.id,
             file);
  EXPECT_THAT(read_file(file), HasSubstr("x ≤ 1 ł ↔ fj ; it’s {a} p = &param;"));
}

TEST_F(ExportTest, TheFileAndThenItsNameAreOnTheDiskWhenItReturns) {
  std::vector<std::pair<bool, bool>> synced;  // Whether it was a folder, and the file had its name.
  const SyncWatch watch([&](const fs::path& path) {
    synced.emplace_back(path == fs::canonical(scratch), fs::exists(file));
    return true;
  });
  export_mp4(MediaFolder(fs::path(OLD_LECTURES) / "format-2"), 100'001, file);
  EXPECT_THAT(synced, ElementsAre(std::pair(false, false), std::pair(true, true)));
}

}  // namespace
}  // namespace convoy::media
