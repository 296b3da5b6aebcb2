#include "adapters/search/caption_index.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>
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
    EXPECT_TRUE(eventually(
        [&] { return (found = index_.search(words, lectures, preferred)).unread == unread; }));
    return found;
  }

  std::vector<Frame> seconds(const std::string& words, const Lectures& lectures) {
    std::vector<Frame> all;
    for (const auto& found : search(words, lectures).lectures) {
      for (const Moment& moment : found.moments) all.push_back(moment.frame / kFramesPerSecond);
    }
    return all;
  }

  std::string preferred;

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

TEST_F(CaptionIndexTest, AMomentOfSeveralTracksComesInTheStudentsLanguage) {
  const auto all = lecture(1, {"Newton"});
  for (const char* tag : {"es-MX", "es-ES"})
    all->captions.push_back({tag, all->captions.at(0).file});
  for (const auto& [wanted, given] : std::map<std::string, std::string>{
           {"", "en"}, {"fr", "en"}, {"es", "es-MX"}, {"es-ES", "es-ES"}}) {
    preferred = wanted;
    EXPECT_EQ(search("newton", {all}).lectures.at(0).moments.at(0).language, given);
  }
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

TEST_F(CaptionIndexTest, FollowsARecordingOfAnotherLength) {
  const auto whole = lecture(1, {"welcome", "to the", "exam"});
  const auto shorter = std::make_shared<media::Lecture>(*whole);
  shorter->recording.frames = 2 * kFramesPerSecond;
  EXPECT_THAT(seconds("exam", {shorter}), IsEmpty());
  EXPECT_THAT(seconds("exam", {whole}), ElementsAre(2));
  EXPECT_THAT(seconds("exam", {shorter}), IsEmpty());
}

TEST_F(CaptionIndexTest, TheCharactersOfAWordWithoutSpacesMustBeInARow) {
  const Lectures all{
      lecture(1, {"人数不多", "我们学习", "人数和学生", "学数", "现在讲DNA数学",
                  "ถ้ามีคำถามสามารถยกมือ การบ้าน", "นี่คือสมการแรก", "一二三四五六七八九十百千万亿兆"})};
  for (const auto& [words, second] : std::map<std::string, Frame>{
           {"数学", 4}, {"dna数学", 4}, {"数学 现在", 4}, {"习", 1}, {"สมการ", 6}, {"亿兆", 7}}) {
    EXPECT_THAT(seconds(words, all), ElementsAre(second)) << words;
  }
}

TEST_F(CaptionIndexTest, SuchAWordMayBeDividedByALineOrACue) {
  const Lectures all{lecture(1, {"矩阵的特\n征值", "现在 讲 数", "学的历史"})};
  EXPECT_THAT(seconds("特征值", all), ElementsAre(0));
  EXPECT_THAT(seconds("现在讲", all), ElementsAre(1));
  EXPECT_THAT(seconds("数学", all), ElementsAre(1));
  EXPECT_EQ(search("数学", all).lectures.at(0).moments.at(0).text, "现在 讲 数 学的历史");
}

TEST_F(CaptionIndexTest, PunctuationDividesSuchAWord) {
  const Lectures all{lecture(
      1, {"我们在其中。国家很大", "其中，", "国家", "其中", "「国家」", "其中 - 国家", "中+国"})};
  EXPECT_THAT(seconds("中国", all), IsEmpty());
  EXPECT_THAT(seconds("国家", all), ElementsAre(0, 2, 4, 5));
  EXPECT_THAT(seconds("在其中。国家很", all), ElementsAre(0));
}

TEST_F(CaptionIndexTest, ACompoundIsFoundWithOrWithoutItsPunctuation) {
  const Lectures all{lecture(1, {"by E-mail,", "an email", "1,000.", "1000", "a well known rule",
                                 "1.5 and 10-20", "the end.Next a=b"})};
  for (const char* words : {"email", "e-mail", "e‑mail"})
    EXPECT_THAT(seconds(words, all), ElementsAre(0, 1)) << words;
  for (const char* words : {"1000", "1,000"})
    EXPECT_THAT(seconds(words, all), ElementsAre(2, 3)) << words;
  EXPECT_THAT(seconds("mail", all), ElementsAre(0));
  EXPECT_THAT(seconds("well-known rule", all), ElementsAre(4));
  for (const char* words : {"15", "1020", "endnext", "ab", "e-book", "-", "=|"})
    EXPECT_THAT(seconds(words, all), IsEmpty()) << words;
}

TEST_F(CaptionIndexTest, SuchAWordMayFillAPassage) {
  // It begins in the last cue of a stretch's own.
  const Lectures all{lecture(
      1, {"a", "b", "c", "d", "e", "f", "g", "我们", "机器", "学习", "方", "法很", "好", "机器"})};
  EXPECT_THAT(seconds("机器学习方法", all), ElementsAre(8));
  EXPECT_THAT(seconds("们机器学习方法", all), ElementsAre(7));
  EXPECT_THAT(seconds("们机器学习方法很好", all), IsEmpty());
  EXPECT_THAT(seconds("机器方法", all), IsEmpty());
  EXPECT_EQ(search("机器学习方", all).lectures.at(0).moments.at(0).text, "机器 学习 方");
}

TEST_F(CaptionIndexTest, AVariationSelectorDividesNoWord) {
  const Lectures all{lecture(1, {"葛\U000E0100城市", "渡辺"})};
  EXPECT_THAT(seconds("葛城", all), ElementsAre(0));
  EXPECT_THAT(seconds("渡\uFE00辺", all), ElementsAre(1));
}

// Or else a search would read every stretch that has its characters.
TEST(Sought, AsksTheIndexOnceForEachRowOfUpToThreeCharacters) {
  EXPECT_EQ(Sought::in("的的的的学").at(0).pattern(), R"("的的学" "的的的" )");
  EXPECT_EQ(Sought::in("数学").at(0).pattern(), R"("数学" )");
  EXPECT_THAT(index_form(Terms().of("的学 生 a 的")), ::testing::EndsWith(" 的学生 学生 的学"));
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

TEST_F(CaptionIndexTest, WhatPeopleTypeForAnApostropheIsOne) {
  const Lectures all{lecture(1, {"O‘Brien"}), lecture(2, {"O´Brien"}), lecture(3, {"O`Brien"}),
                     lecture(4, {"OʼBrien"})};
  for (const char* words : {"O'Brien", "obrien", "brien", "O´Brien"})
    EXPECT_EQ(search(words, all).lectures.size(), 4) << words;
}

TEST_F(CaptionIndexTest, FindsWordsAtApostrophesAndAcrossRubyReadings) {
  const Lectures all{
      lecture(1, {"Ohm's law", "l’énergie", "<ruby>東<rt>とう</rt>京<rt.small>きょう</ruby>へ"})};
  for (const char* words : {"ohm", "ohms", "Ohm’s"})
    EXPECT_THAT(seconds(words, all), ElementsAre(0)) << words;
  for (const char* words : {"énergie", "ener", "l'energie"})
    EXPECT_THAT(seconds(words, all), ElementsAre(1)) << words;
  EXPECT_EQ(search("東京", all).lectures.at(0).moments.at(0).text, "東京へ");
}

TEST_F(CaptionIndexTest, EveryWordOfALongSearchCounts) {
  const std::string many = "a b c d e f g h i j k l m n o p";
  const Lectures all{lecture(1, {many, "so", "on"})};
  EXPECT_EQ(search(many + " on", all).lectures.at(0).moments.at(0).text, many + " … on");
  EXPECT_THAT(seconds(many + " z", all), IsEmpty());
  std::string longest;
  for (int number = 0; number < 280; ++number) longest += std::to_string(number) + ' ';
  EXPECT_THAT(seconds(longest, {lecture(2, {longest})}), ElementsAre(0));
}

using Words = std::vector<std::string>;

// The first cue of each run of up to five that has all the words, and needs both of its ends.
std::set<Frame> plain_scan(const Words& cues, const Words& sought) {
  const auto has_all = [&](std::size_t first, std::size_t end) {
    std::string text = " ";
    for (std::size_t at = first; at < end; ++at) text += cues[at] + ' ';
    return std::ranges::all_of(sought, [&](const std::string& word) {
      return text.find(' ' + word + (word.size() < 4 ? " " : "")) != std::string::npos;
    });
  };
  std::set<Frame> found;
  for (std::size_t first = 0; first < cues.size(); ++first) {
    for (std::size_t end = first + 1; end <= std::min(first + 5, cues.size()); ++end) {
      if (has_all(first, end) && !has_all(first + 1, end) && !has_all(first, end - 1))
        found.insert(static_cast<Frame>(first));
    }
  }
  return found;
}

TEST_F(CaptionIndexTest, AgreesWithAPlainScanOfRandomCaptions) {
  const Words vocabulary{"a",
                         "the",
                         "then",
                         "theory",
                         "map",
                         "maps",
                         "norm",
                         "normal",
                         "trace",
                         "internationa",
                         "international",
                         "internationalism",
                         "internationalization"};
  for (unsigned seed = 0; seed < 10; ++seed) {
    std::mt19937 random(seed);
    const auto word = [&] { return vocabulary[random() % vocabulary.size()]; };
    Lectures all;
    std::multimap<LectureId, Words> tracks;
    for (const LectureId id : {126, 127, 128}) {
      const auto one = lecture(id, {});
      for (const char* language : {"es", "pt"}) {
        Words cues(random() % 300, "um");
        for (std::string& cue : cues) {
          while (random() % (2 + seed) == 0) cue += ' ' + word();
        }
        one->captions.push_back({language, lecture(id, cues)->captions[0].file});
        tracks.emplace(id, cues);
      }
      all.push_back(one);
    }
    for (int turn = 0; turn < 30; ++turn) {
      Words sought(1 + turn % 3);
      std::string query;
      for (std::string& each : sought) query += (each = word()) + ' ';
      std::map<LectureId, std::set<Frame>> scanned;
      for (const auto& [id, cues] : tracks) scanned[id].merge(plain_scan(cues, sought));
      std::vector<Frame> expected;
      for (const auto& [id, its] : scanned)
        std::copy_n(its.begin(), std::min<std::size_t>(its.size(), 5),
                    std::back_inserter(expected));
      ASSERT_EQ(seconds(query, all), expected) << query << "with seed " << seed;
    }
  }
}

TEST_F(CaptionIndexTest, NoCourseWaitsForTheWholeOfAnothersLargeCaptions) {
  Words lines(3000, std::string(50, 'a'));
  for (std::string& line : lines) line = fmt::format("{0} {0} {0} {0} {0} {0} {0} {0}", line);
  lines.back() = "goodbye";
  const Lectures large{lecture(1, lines)};
  const Lectures small{lecture(2, {"hello"})};
  std::atomic<LectureId> reading = 0;
  std::atomic<LectureId> allowed = 0;
  CaptionIndex index([&](LectureId id, const std::string& file) {
    reading = id;
    EXPECT_TRUE(eventually([&] { return id <= allowed; }));
    return read_file(scratch / file);
  });
  index.search("", large);
  ASSERT_TRUE(eventually([&] { return reading == 1; }));
  index.search("", small);
  allowed = 1;
  ASSERT_TRUE(eventually([&] { return reading == 2; }));
  const Found meanwhile = index.search("aaaa", large);
  allowed = 2;
  EXPECT_EQ(meanwhile.unread, 1);
  EXPECT_THAT(meanwhile.lectures, IsEmpty());
  EXPECT_TRUE(eventually([&] { return index.search("goodbye", large).lectures.size() == 1; }));
  const Lectures corrected{lecture(1, {"hello"})};
  EXPECT_TRUE(eventually([&] { return index.search("hello", corrected).lectures.size() == 1; }));
  EXPECT_THAT(index.search("goodbye", corrected).lectures, IsEmpty());
}

}  // namespace
}  // namespace convoy::search
