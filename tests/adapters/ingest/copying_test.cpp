#include "adapters/ingest/copying.h"

#include "adapters/ingest/fixture.h"
#include "adapters/ingest/stored_frames.h"
#include "adapters/ingest/trimmed_captions.h"
#include "adapters/media/hollow_files.h"

namespace convoy::media {
namespace {

using ::testing::ElementsAre;
using ::testing::Not;

const std::string kGray =
    "-vf scale=2:2:flags=area -pix_fmt gray -fps_mode passthrough -f rawvideo";

class CopyingTest : public IngestTest {
 protected:
  // Eight seconds of noisy pictures, with a tone from the third second on.
  Lecture ingest_talk() {
    write_file(scratch / "a.vtt",
               "WEBVTT\n\n00:00.500 --> 00:01.000\nsecret\n\n00:03.000 --> 00:04.000\nkept\n\n"
               "00:07.000 --> 00:07.500\nsecret\n");
    const fs::path source = make("a.mkv",
                                 "-f lavfi -i testsrc2=s=640x360:r=25:d=8,noise=alls=20:allf=t -f "
                                 "lavfi -i sine=d=8,volume=0:enable='lt(t,3)' -c:a flac -preset 0");
    return ingest(folder,
                  {.file = source, .downloads = true, .captions = {{scratch / "a.vtt", "en"}}})
        .lecture;
  }

  Lecture trimmed(const Lecture& lecture, Trim trim) {
    const Storage::Draft draft(folder);
    return folder.change(lecture.id, draft, [&](Lecture& latest) {
      latest.trim = trim;
      latest.chapters = {{0, "secret"}, {40, "One"}, {100, "Two"}, {180, "secret"}};
      fit_captions_to_trim(latest, folder, draft);
    });
  }

  // Makes the copies, and rebuilds each of them in the scratch folder.
  Lecture copied(const Lecture& before) {
    EXPECT_TRUE(update_copies(folder, before));
    Lecture lecture = folder.describe(before.id);
    EXPECT_FALSE(copies_are_due(lecture));
    for (const auto& [name, file] : lecture.copies.parts) {
      std::string whole;
      while (whole.size() < file.bytes)
        whole += read_piece(reader_of(folder, lecture.id), lecture, file, whole.size());
      write_file(scratch / name, whole);
    }
    return lecture;
  }

  std::vector<std::string> probe(const std::string& name, const std::string& entries) {
    std::vector<std::string> lines;
    ffprobe(scratch / name, {"-of", "csv=p=0", "-show_entries", entries},
            [&](std::string_view line) { lines.emplace_back(line); });
    return lines;
  }
};

TEST_F(CopyingTest, TheyHaveExactlyWhatTheTrimLeaves) {
  const Lecture lecture = copied(trimmed(ingest_talk(), {50, 163}));
  const auto kept = [&](Rendition rendition) {
    return decode_pictures(lecture, 50, rendition).substr(0, std::size_t{113} * 4);
  };
  EXPECT_EQ(read_file(make("out.gray", kGray, scratch / kMp4Copy)), kept(0));
  for (const Rendition each : {0, 1, 2}) {
    const std::string options = fmt::format("-map 0:v:{} {}", each, kGray);
    EXPECT_EQ(read_file(make("out.gray", options, scratch / kHlsCopy)), kept(each));
  }
  for (const char* name : {kMp4Copy, kHlsCopy}) {
    const std::string sound = read_file(make("out.u8", "-ac 1 -ar 8000 -f u8", scratch / name));
    const auto tone = std::ranges::find_if(sound, [](unsigned char level) { return level > 134; });
    EXPECT_NEAR((tone - sound.begin()) / 8000.0, 1, 0.06) << name;
    EXPECT_NEAR(sound.size() / 8000.0, 113 / 25.0, 0.06) << name;
  }
  EXPECT_THAT(probe("sound.ts", "stream=codec_name,profile"), ::testing::Contains("aac,LC"));
  const std::string seek = fmt::format("-ss 3.9 -i {} -map 0:v:0 ", (scratch / kHlsCopy).string());
  const std::string end = read_file(make("out.gray", seek + kGray));
  EXPECT_TRUE(!end.empty() && kept(0).ends_with(end));
  EXPECT_THAT(probe(kMp4Copy, "stream=codec_name"),
              ElementsAre("h264", "aac", "mov_text", "bin_data"));
  EXPECT_THAT(probe(kMp4Copy, "chapter=start_time:chapter_tags"),
              ElementsAre("0.000000,One", "2.000000,Two"));
  EXPECT_THAT(read_file(make("out.srt", "-map 0:s:0", scratch / kMp4Copy)),
              HasSubstr("00:00:01,000 --> 00:00:02,000\nkept"));
  EXPECT_THAT(read_file(scratch / "captions-en.vtt"), HasSubstr("00:02.000\nkept"));
  for (const auto& [name, file] : lecture.copies.parts)
    EXPECT_EQ(read_file(scratch / name).find("secret"), std::string::npos) << name;
}

TEST_F(CopyingTest, TheyStoreNoPictureAgainAndFollowEachEdit) {
  Lecture lecture = copied(ingest_talk());
  const fs::path first = folder.path_of(lecture.id) / lecture.copies.file;
  EXPECT_LT(fs::file_size(first), lecture.recording.standard().bytes * 3 / 4);
  EXPECT_FALSE(copies_are_due(amend(folder, lecture.id, {.title = "Edited"}).lecture));

  lecture = amend(folder, lecture.id, {.captions = {{scratch / "a.vtt", "es"}}}).lecture;
  EXPECT_FALSE(lecture.has_copies());
  EXPECT_TRUE(copies_are_due(lecture));
  const Lecture shorter = trimmed(lecture, {100, 110});
  EXPECT_FALSE(shorter.has_copies());
  update_copies(folder, lecture);
  EXPECT_FALSE(folder.describe(lecture.id).has_copies()) << "those were begun before the trim";
  EXPECT_TRUE(copied(shorter).has_copies()) << "though no cue is left";
  EXPECT_FALSE(fs::exists(first));

  lecture = amend(folder, lecture.id, {.downloads = false}).lecture;
  EXPECT_FALSE(lecture.has_copies());
  EXPECT_THAT(copied(lecture).files(), Not(::testing::Contains(HasSubstr("copies"))));
}

TEST_F(CopyingTest, ALectureMayLackThePictureOrTheSound) {
  for (const std::string input : {kPicture, kSound}) {
    copied(ingest(folder, {.file = make("a.mkv", input + "-t 3"), .downloads = true}).lecture);
    const bool seen = input == kPicture;
    for (const char* name : {kMp4Copy, kHlsCopy}) {
      const fs::path played = make("out", seen ? kGray : "-ac 1 -ar 8000 -f u8", scratch / name);
      EXPECT_NEAR(fs::file_size(played) / (seen ? 100.0 : 8000.0), 3, 0.06) << name;
    }
  }
}

TEST_F(CopyingTest, HlsThatWasNotWrittenWholeIsNotKept) {
  const Lecture lecture =
      ingest(folder, {.file = make("a.mkv", kSound + std::string("-t 9")), .downloads = true})
          .lecture;
  for (const char* name : {"sound.ts", "sound.m3u8"}) {
    const Storage::Draft work(folder);
    const auto mux = [&] {
      mux_copies({lecture, work.path()});
      fs::resize_file(work.path() / name, fs::file_size(work.path() / name) - 5);
    };
    EXPECT_THROW(update_copies(folder, lecture, work.path(), mux, {}), std::runtime_error) << name;
    EXPECT_TRUE(copies_are_due(folder.describe(lecture.id))) << name;
  }
}

}  // namespace
}  // namespace convoy::media
