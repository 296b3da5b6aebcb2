// What is taken as captions is stored in full, within limits, and is read back as it was.

#include "adapters/ingest/export.h"
#include "adapters/ingest/fixture.h"
#include "adapters/ingest/subtitle_script.h"
#include "adapters/ingest/text.h"
#include "adapters/ingest/trimmed_captions.h"
#include "adapters/ingest/unpacked.h"

namespace convoy::media {
namespace {

using ::testing::ThrowsMessage;

class StoredCaptions : public IngestTest {
 protected:
  Cues read(const std::string& bytes) {
    write_file(scratch / "given", bytes);
    Warnings ignored;
    return read_captions(scratch / "given", scratch, ignored);
  }
  // Of eight seconds.
  Lecture lecture_with(const std::string& captions) {
    write_file(scratch / "given", captions);
    return ingest(folder, {.file = make("a.wav", "-f lavfi -i sine=d=8"),
                           .captions = {{scratch / "given", "en"}}})
        .lecture;
  }
  // Unchecked, as release 0.5.0 may have stored them.
  Lecture old_lecture_with(const Cues& cues, const std::vector<std::string>& languages) {
    const LectureId id = lecture_with(to_webvtt({{0, 1000, "a"}})).id;
    const Storage::Draft draft(folder);
    return folder.change(id, draft, [&](Lecture& latest) {
      latest.captions.clear();
      for (const std::string& language : languages)
        latest.captions.push_back({language, write_captions(draft.path(), to_webvtt(cues))});
    });
  }
  static Cues overlapping_signs(std::int64_t count) {
    Cues cues;
    for (std::int64_t ms = 0; ms < count; ++ms) cues.push_back({ms, 8000, "{"});
    return cues;
  }
  Cues kept(const Lecture& lecture) { return kept_cues(folder, lecture, lecture.captions.at(0)); }

  static std::string ttml(const std::string& body, const std::string& head = "") {
    return R"(<tt xmlns="http://www.w3.org/ns/ttml" xmlns:tts="http://www.w3.org/ns/ttml#styling">)"
           "<head>" +
           head + "</head><body><div>" + body + "</div></body></tt>";
  }
};

TEST_F(StoredCaptions, WordsThatLookLikeTimesStayWordsThroughATrim) {
  const Lecture lecture = lecture_with(ttml(R"(<p begin="3s" end="4s">1:21.046 vs 1:21.187</p>)"
                                            R"(<p begin="4s" end="5s">1:02.5 → 1:10.0 lap</p>)"));
  const Storage::Draft draft(folder);
  const Lecture trimmed = folder.change(lecture.id, draft, [&](Lecture& latest) {
    latest.trim = {50, 200};
    fit_captions_to_trim(latest, folder, draft);
  });
  EXPECT_EQ(to_webvtt(kept(trimmed)),
            to_webvtt({{1000, 2000, "1:21.046 vs 1:21.187"}, {2000, 3000, "1:02.5 → 1:10.0 lap"}}));
}

TEST_F(StoredCaptions, ACopyHasNothingPastTheLecturesEnd) {
  const Lecture lecture =
      lecture_with(to_webvtt({{7000, 9000, "last"}, {600'000, 602'000, "late"}}));
  EXPECT_EQ(to_webvtt(kept(lecture)), to_webvtt({{7000, 8000, "last"}}));
}

TEST_F(StoredCaptions, TooMuchTextAtOnceIsRefused) {
  const std::string most(16 << 10, 'a');
  Warnings ignored;
  EXPECT_NO_THROW(check_captions({{0, 1000, most}, {1000, 2000, most}}, 200, "en", ignored));
  EXPECT_THAT(
      [&] {
        check_captions({{0, 2000, most}, {1000, 2000, "b"}}, 200, "en", ignored);
      },
      ThrowsMessage<std::runtime_error>(HasSubstr("at 0:01")));
}

TEST_F(StoredCaptions, OverlapsThatMultiplyTheTextAreRefusedAlsoIfTheyAreStoredAlready) {
  Cues cues{{0, 1'000'000, std::string(10'000, 'a')}};
  for (std::int64_t ms = 0; ms < 100'000; ms += 100) cues.push_back({ms, ms + 50, "b"});
  Warnings ignored;
  EXPECT_THROW(check_captions(cues, 90'000, "en", ignored), std::runtime_error);
  EXPECT_THROW(to_subtitle_script(cues), std::runtime_error);
}

TEST_F(StoredCaptions, ARepeatedCueCountsWithItsEscapesAndItsSeparator) {
  EXPECT_THROW(check_caption_size(overlapping_signs(5780)), std::runtime_error);
}

TEST_F(StoredCaptions, TheOverlapsOfAllTracksCountTogether) {
  const Cues cues = overlapping_signs(1500);
  const LectureId id = lecture_with(to_webvtt(cues)).id;
  EXPECT_THAT(
      [&] {
        amend(folder, id, {.captions = {{scratch / "given", "de"}}});
      },
      ThrowsMessage<std::runtime_error>(HasSubstr("16 MiB together")));
}

TEST_F(StoredCaptions, OverlapsThatAreStoredBeyondTheLimitKeepNoOtherLanguageOut) {
  const LectureId id = old_lecture_with(overlapping_signs(1500), {"en", "de"}).id;
  write_file(scratch / "given", to_webvtt({{0, 1000, "Hola"}}));
  EXPECT_EQ(amend(folder, id, {.captions = {{scratch / "given", "es"}}}).lecture.captions.size(),
            3);
}

TEST_F(StoredCaptions, NoCopyIsMadeOfStoredTracksThatOverlapTooMuchTogether) {
  const Lecture lecture = old_lecture_with(overlapping_signs(1500), {"en", "de"});
  const Unpacked unpacked{lecture, scratch};
  EXPECT_THAT([&] { unpacked.write_texts(folder); },
              ThrowsMessage<std::runtime_error>(HasSubstr("language de")));
}

TEST_F(StoredCaptions, ALongCueThatIsStoredAlreadyIsExported) {
  const std::string transcript(18'000, 'a');
  export_mp4(folder, old_lecture_with({{0, 5000, transcript}}, {"en"}).id, scratch / "out.mp4");
  EXPECT_NE(read_file(scratch / "out.mp4").find(transcript), std::string::npos);
}

TEST_F(StoredCaptions, ATrackIsRemovedByItsStoredNameThoughThatIsNoTag) {
  const std::string name = "zh-x-lvariant-hk";
  const LectureId id = old_lecture_with({{0, 1000, "a"}}, {name, "en"}).id;
  EXPECT_TRUE(amend(folder, id, {.removed_languages = {name, "EN"}}).lecture.captions.empty());
}

TEST_F(StoredCaptions, ALostTrackKeepsNoOtherOut) {
  const Lecture lecture = lecture_with(to_webvtt({{0, 1000, "a"}}));
  std::filesystem::remove(folder.path_of(lecture.id) / lecture.captions.at(0).file);
  const Ingested both = amend(folder, lecture.id, {.captions = {{scratch / "given", "de"}}});
  EXPECT_EQ(both.lecture.captions.size(), 2);
}

TEST_F(StoredCaptions, TimecodeThatDropsNoNumbersRunsSlow) {
  const auto begin_of = [&](const std::string& mark) {
    return read("Scenarist_SCC V1.0\n\n00:59:58" + mark +
                "00\t9420 9420 9470 9470 c1c2\n\n01:00:00" + mark + "00\t942f 942f\n\n01:00:02" +
                mark + "00\t942c 942c\n")
        .at(0)
        .begin_ms;
  };
  EXPECT_NEAR(begin_of(";"), 3'600'000, 70);
  EXPECT_NEAR(begin_of(":"), 3'603'600, 70);
}

TEST_F(StoredCaptions, ARubyReadingIsNoPartOfTheSentence) {
  const Cues cues = read(ttml(
      R"(<p begin="1s" end="3s"><span tts:ruby="container"><span tts:ruby="base">光</span>)"
      R"(<span tts:ruby="delimiter">[</span><span style="reading">ひかり</span></span>は波です</p>)",
      R"(<styling><style xml:id="reading" tts:ruby="text"/></styling>)"));
  EXPECT_EQ(cues.at(0).text, "<ruby>光<rt>ひかり</rt></ruby>は波です");
}

TEST_F(StoredCaptions, AFormulaStaysInAFileThatHasStyling) {
  const Cues cues = read("00:01.000 --> 00:02.000\n{\\an8}\\SI{3}{\\radian}\n{\\radian}\n");
  EXPECT_EQ(cues.at(0).text, "\\SI{3}{\\radian}\n{\\radian}");
}

TEST_F(StoredCaptions, SloppyTimesBelowACueAreNotShownAsWords) {
  EXPECT_THAT([&] { read("WEBVTT\n\n00:00.000 --> 00:01.000\nFirst\n00:02 --> 00:03 Second\n"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("line 5")));
}

TEST(Languages, TheFormInWhichOneIsStoredNamesItToo) {
  for (const char* tag : {"en-US-posix", "ca-ES-valencia", "pt_br", "iw"})
    EXPECT_EQ(checked_language(checked_language(tag)), checked_language(tag));
}

}  // namespace
}  // namespace convoy::media
