#include "adapters/search/caption_index.h"

#include <gmock/gmock.h>

#include <random>

#include "adapters/ingest/captions.h"
#include "adapters/media/scratch.h"

namespace convoy::search {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class CaptionIndexTest : public media::ScratchTest {
 protected:
  // With a line each second.
  std::shared_ptr<media::Lecture> lecture(LectureId id, const std::vector<std::string>& lines) {
    media::Cues cues;
    cues.reserve(lines.size());
    for (const std::string& line : lines)
      cues.push_back({1000 * std::ssize(cues), 1000 * std::ssize(cues) + 900, line});
    const std::string file = std::to_string(++files_);
    write_file(scratch / file, media::to_webvtt(cues));
    return std::make_shared<media::Lecture>(
        media::Lecture{.id = id, .recording = {.frames = 90'000}, .captions = {{"en", file}}});
  }

  Found search(const std::string& words, const Lectures& lectures, std::size_t unread = 0) {
    Found found;
    EXPECT_TRUE(
        eventually([&] { return (found = index_.search(words, lectures)).unread == unread; }));
    return found;
  }

  std::vector<Frame> seconds(const std::string& words, const Lectures& lectures) {
    std::vector<Frame> all;
    for (const auto& found : search(words, lectures).lectures) {
      for (const Moment& moment : found.moments) all.push_back(moment.frame / kFramesPerSecond);
    }
    return all;
  }

 private:
  int files_ = 0;
  CaptionIndex index_{
      [this](LectureId, const std::string& file) { return read_file(scratch / file); }};
};

TEST_F(CaptionIndexTest, ATrackThatATrimHasEmptiedHidesNoOther) {
  const auto both = lecture(1, {"vector"});
  both->captions.push_back({"es", lecture(1, {})->captions.at(0).file});
  EXPECT_THAT(seconds("vector", {both}), ElementsAre(0));
}

TEST_F(CaptionIndexTest, FindsWordsAsStudentsTypeThem) {
  const Lectures all{lecture(1, {"The <i>Eigenvalues</i>,", "ecuación", "don’t", "矩阵的特征值",
                                 "electromagnetically", "theory &amp; NEAR"})};
  for (const auto& [words, second] : std::map<std::string, Frame>{{"EIGENVALUES", 0},
                                                                  {"eigen", 0},
                                                                  {"the", 0},
                                                                  {"ecuacion", 1},
                                                                  {"don't", 2},
                                                                  {"特征值", 3},
                                                                  {"electromagn", 4},
                                                                  {"electromagnetic", 4},
                                                                  {"\"theory* NEAR(", 5}}) {
    EXPECT_THAT(seconds(words, all), ElementsAre(second)) << words;
  }
  for (const char* words : {"values", "eig", "i", "amp", "", "\"*", "\xFF"})
    EXPECT_THAT(seconds(words, all), IsEmpty()) << words;
  EXPECT_EQ(search("theory", all).lectures.at(0).moments.at(0).text, "theory & NEAR");
}

TEST_F(CaptionIndexTest, FindsAPhraseAcrossAnyTwoCuesOnce) {
  for (Frame at = 0; at < 11; ++at) {
    std::vector<std::string> lines(12, "and so on");
    lines[at] = "a linear";
    lines[at + 1] = "map";
    const Lectures all{lecture(at, lines)};
    EXPECT_THAT(seconds("linear map", all), ElementsAre(at));
    EXPECT_THAT(seconds("linear", all), ElementsAre(at));
    EXPECT_EQ(search("linear map", all).lectures.at(0).moments.at(0).text, "a linear map");
  }
}

TEST_F(CaptionIndexTest, ForgetsCaptionsThatWereReplacedAndNamesTheLanguage) {
  EXPECT_THAT(seconds("secret", {lecture(1, {"a secret", "hello"})}), ElementsAre(0));
  const auto edited = lecture(1, {"well", "then", "hello"});
  edited->captions.push_back({"es", lecture(1, {"hola"})->captions[0].file});
  EXPECT_THAT(seconds("secret", {edited}), IsEmpty());
  EXPECT_THAT(seconds("hello", {edited}), ElementsAre(2));
  EXPECT_EQ(search("hola", {edited}).lectures.at(0).moments.at(0).language, "es");
}

TEST_F(CaptionIndexTest, CountsCaptionsThatCannotBeReadAndSearchesTheRest) {
  const auto damaged = lecture(1, {"hello"});
  damaged->captions[0].file = "missing";
  EXPECT_EQ(search("hello", {damaged, lecture(2, {"hello"})}, 1).lectures.at(0).lecture->id, 2);
}

TEST_F(CaptionIndexTest, FindsExactlyTheAskedLecturesThatHaveTheWord) {
  Lectures all;
  for (LectureId id = 0; id < 300; ++id) {
    all.push_back(lecture(id, std::vector<std::string>(1 + id % 40, id % 3 == 0 ? "hit" : "miss")));
  }
  const Found most = search("hit", all);
  EXPECT_TRUE(most.more);
  EXPECT_EQ(most.lectures.size(), kMostLectures);
  EXPECT_EQ(most.lectures.at(13).moments.size(), kMostMomentsOfALecture);
  for (unsigned seed = 0; seed < 40; ++seed) {
    Lectures asked;
    std::ranges::sample(all, std::back_inserter(asked), seed, std::mt19937(seed));
    Lectures found;
    for (const auto& one : search("hit", asked).lectures) found.push_back(one.lecture);
    std::erase_if(asked, [](const auto& one) { return one->id % 3 != 0; });
    EXPECT_EQ(found, asked) << seed;
  }
}

}  // namespace
}  // namespace convoy::search
