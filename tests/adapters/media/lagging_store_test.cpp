// The scanner against a store whose every answer the test chooses.

#include <gmock/gmock.h>

#include <atomic>
#include <limits>

#include "adapters/media/bucket.h"
#include "adapters/media/catalogue.h"
#include "adapters/media/change_log.h"
#include "adapters/media/scratch.h"

namespace convoy::media {
namespace {

using ::testing::HasSubstr;
using ::testing::Optional;

constexpr LectureId kId = kFirstIngestedLecture;
constexpr int kAMinute = 30;  // In scans.

// A description is the number of its edits, which is its title and stamp too.
using Versions = std::map<LectureId, std::uint32_t>;

EditionNumber number_of(std::uint32_t version) { return EditionNumber{100} * (version + 1); }

class ScriptedStore : public Bucket {
 public:
  explicit ScriptedStore(const std::filesystem::path& folder)
      : Bucket(settings(folder), folder, User::kNode) {}

  std::string change_mark() const override { return damaged ? "damaged 1" : log.text(); }
  LibraryId identity(const std::string& /*mark*/) const override { return kUnnamedLibrary; }
  Summary summary() const override { return {}; }
  Removed removed() const override { return {}; }
  std::optional<EditionNumber> removal_of(LectureId id) const override {
    return gone.contains(id) ? std::optional<EditionNumber>(0) : std::nullopt;
  }

  Stamps stamps_in_steps(const std::string& /*mark*/) const override {
    Stamps stamps;
    for (const auto& [id, version] : listed) stamps[id] = std::to_string(version);
    return stamps;
  }

  std::pair<Lecture, std::optional<std::string>> describe_with_stamp(LectureId id) const override {
    if (away || allowance-- <= 0) throw s3::Unavailable("no answer");
    if (!given.contains(id)) throw NoSuchLecture(id, name());
    const std::uint32_t version = given.at(id);
    Lecture lecture{.id = id, .title = std::to_string(version), .edition = edition_of(version)};
    lecture.recording.renditions.emplace_back();
    if (closed == version) lecture.release = std::numeric_limits<std::int32_t>::max();
    if (damaged) throw Damaged("a bad block", lecture.title);
    for (std::uint32_t edit = 0; edit <= version; ++edit) {
      if (version - edit < kEditsKept) lecture.edits.push_back(number_of(edit));
    }
    return {lecture, lecture.title};
  }

  Edition edition_of(std::uint32_t version) const {
    if (unnumbered.contains(version)) return {};
    return {.number = number_of(version),
            .closed = closed && *closed <= version ? number_of(*closed) : 0,
            .removed = removal == version};
  }

  void write(LectureId id, std::uint32_t version) {
    listed[id] = given[id] = version;
    log.finish(1, id, edition_of(version));
  }

  ChangeLog log;
  Versions listed;
  Versions given;
  std::set<LectureId> gone;
  std::optional<std::uint32_t> closed;  // The version that is not released.
  std::optional<std::uint32_t> removal;
  std::set<std::uint32_t> unnumbered;  // Written by release 0.4.0.
  mutable std::atomic<int> allowance = std::numeric_limits<int>::max();  // Of reads.
  bool away = false;
  bool damaged = false;

 private:
  static s3::Settings settings(const std::filesystem::path& folder) {
    write_file(folder / "key", "id secret\n");
    return {"http://store.invalid/lectures", "region", folder / "key"};
  }
};

class LaggingStoreTest : public ScratchTest {
 protected:
  LaggingStoreTest() {
    store.write(kId, 0);
    store.write(kId + 1, 0);
  }

  std::string title_after(int scans) {
    while (--scans > 0) scanner.scan();
    const auto lecture = scanner.scan()->find(kId);
    return lecture ? lecture->title : "none";
  }

  ScriptedStore store{scratch};
  CatalogueScanner scanner{store};
};

TEST_F(LaggingStoreTest, AnOlderAnswerUndoesNoChangeHoweverLongItLasts) {
  scanner.scan();
  store.write(kId, 1);
  ASSERT_EQ(title_after(1), "1");
  store.log.begin(2, kId);  // So that it is read at every scan.
  store.given[kId] = 0;
  for (int scan = 0; scan < kAMinute; ++scan) EXPECT_EQ(title_after(1), "1");
  store.given.erase(kId);
  for (int scan = 0; scan < kAMinute; ++scan) EXPECT_EQ(title_after(1), "1");
  EXPECT_THAT(scanner.scan()->complaint(), Optional(HasSubstr("convoy lectures restored")));
  store.given[kId] = 1;
  EXPECT_FALSE(scanner.scan()->complaint());
}

TEST_F(LaggingStoreTest, ARestoreKeepsALectureOpenAndCountsFromItsNewGeneration) {
  const ChangeLog backup = store.log;
  store.write(kId, 1);
  store.write(kId + 2, 1);
  ASSERT_EQ(title_after(kAMinute), "1");
  store.log = backup;
  store.listed = store.given = {{kId, 0}, {kId + 1, 0}};
  for (int scan = 0; scan < kAMinute; ++scan) ASSERT_EQ(title_after(1), "1");
  EXPECT_FALSE(scanner.scan()->find(kId + 2)) << "neither a listing nor a read has it";
  store.log.generation = number_of(2);
  EXPECT_EQ(title_after(1), "0");
  EXPECT_FALSE(scanner.scan()->unsure_of(kId + 2));
  EXPECT_FALSE(scanner.scan()->complaint());
}

TEST_F(LaggingStoreTest, ARestoreOfAClosedDescriptionClosesTheLectureAtOnce) {
  store.closed = 0;
  store.write(kId, 1);
  ASSERT_EQ(title_after(kAMinute), "1");
  store.listed[kId] = store.given[kId] = 0;
  scanner.learn({.generation = number_of(2)});
  EXPECT_FALSE(scanner.scan()->lectures.at(kId)->released());
}

TEST_F(LaggingStoreTest, ARestoreBringsBackARemovedLectureEvenIfItsGenerationArrivesFirst) {
  scanner.scan();
  store.removal = 2;
  store.write(kId, 2);
  store.write(kId + 1, 1);
  ASSERT_EQ(title_after(1), "none");
  scanner.learn({.generation = number_of(3)});
  scanner.scan();
  store.listed = store.given = {{kId, 0}, {kId + 1, 0}};
  scanner.distrust_mark();
  EXPECT_EQ(title_after(1), "0");
  EXPECT_EQ(scanner.scan()->lectures.at(kId + 1)->title, "0");
}

TEST_F(LaggingStoreTest, AReadThatLagsBehindARestoreKeepsNoLectureRemoved) {
  scanner.learn({.lectures = {{kId, {number_of(1), number_of(1), true}}}});
  ASSERT_EQ(title_after(1), "none");
  store.given.erase(kId);
  store.gone.insert(kId);
  scanner.learn({.generation = number_of(2)});
  ASSERT_EQ(title_after(kAMinute), "none");
  store.given[kId] = 0;
  EXPECT_EQ(title_after(1), "0");
}

TEST_F(LaggingStoreTest, AReadThatLagsByTwoEditsOpensNoLectureThatTheSecondClosed) {
  store.write(kId, 1);
  ASSERT_EQ(title_after(kAMinute), "1");
  store.closed = 2;
  store.write(kId, 2);
  store.listed[kId] = store.given[kId] = 0;
  EXPECT_EQ(title_after(1), "none");
  scanner.distrust_mark();
  EXPECT_EQ(title_after(5), "none");
  store.listed[kId] = store.given[kId] = 2;
  EXPECT_EQ(title_after(1), "2");
}

TEST_F(LaggingStoreTest, AReadThatLagsByTwoHarmlessEditsLeavesTheLectureOpen) {
  store.write(kId, 1);
  ASSERT_EQ(title_after(kAMinute), "1");
  store.write(kId, 2);
  store.listed[kId] = store.given[kId] = 0;
  for (int scan = 0; scan < kAMinute; ++scan) ASSERT_EQ(title_after(1), "1");
  store.given[kId] = 2;
  EXPECT_EQ(title_after(1), "2");
}

TEST_F(LaggingStoreTest, AClosingEditThatIsLoggedAfterManyOthersLeavesTheLectureOpen) {
  ASSERT_EQ(title_after(kAMinute), "0");
  store.closed = 1;
  for (std::uint32_t version = 2; version <= kEditsKept + 1; ++version) store.write(kId, version);
  const std::string latest = std::to_string(kEditsKept + 1);
  ASSERT_EQ(title_after(kAMinute), latest);
  store.log.finish(1, kId, store.edition_of(1));
  for (int scan = 0; scan < kAMinute; ++scan) ASSERT_EQ(title_after(1), latest);
}

TEST_F(LaggingStoreTest, ALectureIsRefusedWhileReadsLagBehindTheEditThatClosedIt) {
  ASSERT_EQ(title_after(kAMinute), "0");
  store.closed = 1;
  store.write(kId, 1);
  store.given[kId] = 0;
  for (int scan = 0; scan < kAMinute; ++scan) ASSERT_EQ(title_after(1), "none");
  store.given[kId] = 1;
  EXPECT_EQ(title_after(1), "1");
  store.write(kId, 2);
  store.given[kId] = 1;
  EXPECT_EQ(title_after(1), "1") << "that edit closed nothing";
}

TEST_F(LaggingStoreTest, AClosingEditIsNotAwaitedOnceLaterOnesHavePushedItOut) {
  ASSERT_EQ(title_after(kAMinute), "0");
  store.closed = 1;
  for (std::uint32_t version = 1; version <= 20; ++version) store.write(kId, version);
  EXPECT_EQ(title_after(1), "20");
  store.closed = 21;
  store.write(kId, 21);
  store.given[kId] = 20;
  EXPECT_EQ(title_after(1), "none") << "this one lags";
}

// The store gives the very answers of one with no edit, so the word must come from the cluster.
TEST_F(LaggingStoreTest, ALectureClosesWhileTheLogLagsBehindTheEditThatClosedIt) {
  ASSERT_EQ(title_after(kAMinute), "0");
  const ChangeLog before = store.log;
  store.closed = 1;
  store.write(kId, 1);
  store.log = before;
  store.listed[kId] = store.given[kId] = 0;
  CatalogueScanner started(store);
  for (CatalogueScanner* node : {&scanner, &started}) {
    node->learn({.lectures = {{kId, store.edition_of(1)}}});
    for (int scan = 0; scan < kAMinute; ++scan) ASSERT_TRUE(node->scan()->unsure_of(kId));
  }
  store.given[kId] = 1;
  EXPECT_FALSE(scanner.scan()->lectures.at(kId)->released());
}

TEST_F(LaggingStoreTest, AClosingCountsWhileTheStoreIsAway) {
  scanner.scan();
  store.away = store.damaged = true;
  store.closed = 1;
  scanner.learn({.lectures = {{kId, store.edition_of(1)}}});
  EXPECT_EQ(title_after(1), "none");
  EXPECT_TRUE(scanner.scan()->find(kId + 1));
}

TEST_F(LaggingStoreTest, ADescriptionWithNoNumberIsServedOnlyWhileNoClosingIsKnown) {
  store.unnumbered = {kEditsKept};
  store.write(kId, kEditsKept);
  store.log = {};
  ASSERT_EQ(title_after(1), std::to_string(kEditsKept));
  scanner.learn({.closings = {{kId, number_of(0)}}});
  EXPECT_EQ(title_after(1), "none");
  EXPECT_TRUE(scanner.scan()->complaint());
}

TEST_F(LaggingStoreTest, ALectureWithNoNumberOutlastsReadsThatLackIt) {
  store.unnumbered = {0};
  scanner.scan();
  store.write(kId + 2, 0);
  store.given.erase(kId + 2);
  EXPECT_TRUE(scanner.scan()->unsure_of(kId + 2));
  store.given[kId + 2] = 0;
  EXPECT_TRUE(scanner.scan()->find(kId + 2));
  store.log.begin(2, kId + 2);
  store.given.erase(kId + 2);
  EXPECT_TRUE(scanner.scan()->find(kId + 2));
}

TEST_F(LaggingStoreTest, UnderAnyLagNoNodeGoesBackOrServesWhatItKnowsToBeClosed) {
  constexpr std::uint32_t kLast = 12;
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    std::mt19937 random(seed);
    ScriptedStore lagging(scratch);
    lagging.closed = 1 + random() % (kLast - 1);
    if (seed % 2 == 0) lagging.removal = kLast;
    CatalogueScanner node(lagging);
    std::vector<ChangeLog> logs;
    int served = -1;
    for (std::uint32_t version = 0; version <= kLast; ++version) {
      if (!logs.empty()) lagging.log = logs.back();
      lagging.write(kId, version);
      logs.push_back(lagging.log);
      if (lagging.closed == version || lagging.removal == version) {
        node.learn({.lectures = {{kId, lagging.edition_of(version)}}});
      }
      for (int scan = 0; scan < 3; ++scan) {
        const auto any = [&] { return static_cast<std::uint32_t>(random() % (version + 1)); };
        lagging.log = logs[any()];
        lagging.listed[kId] = any();
        lagging.given[kId] = any();
        if (random() % 5 == 0) lagging.given.clear();
        const auto lecture = node.scan()->find(kId);
        if (!lecture) continue;
        const int now = std::stoi(lecture->title);
        ASSERT_GE(now, std::exchange(served, now)) << seed;
        ASSERT_TRUE(version < lagging.closed || now >= lagging.closed) << seed;
        ASSERT_NE(version, lagging.removal) << seed;
      }
    }
    lagging.log = logs.back();
    lagging.listed[kId] = lagging.given[kId] = kLast;
    const auto settled = node.scan();
    EXPECT_FALSE(settled->complaint()) << seed;
    EXPECT_EQ(settled->find(kId) ? settled->find(kId)->title : "", lagging.removal ? "" : "12");
  }
}

TEST_F(LaggingStoreTest, ThrottledRereadsAreNoOutageAndComeToAnEnd) {
  constexpr int kAllowance = 50;
  Editions told;
  for (LectureId id = kId; id < kId + 200; ++id) {
    store.write(id, 0);
    store.listed[id] = 1;
    told.lectures[id] = store.edition_of(1);
  }
  scanner.learn(told);
  ASSERT_EQ(scanner.scan()->behind.size(), 200);
  store.given = store.listed;
  for (int scan = 0; scan < kAMinute; ++scan) {
    store.allowance = kAllowance;
    ASSERT_FALSE(scanner.scan()->trouble);
  }
  EXPECT_EQ(store.allowance, kAllowance);
  EXPECT_EQ(scanner.scan()->lectures.at(kId + 199)->title, "1");
}

TEST_F(LaggingStoreTest, AnOlderAnswerBringsNoRemovedLectureBack) {
  scanner.scan();
  store.log.finish(1, kId);
  store.given.erase(kId);
  store.listed.erase(kId);
  store.gone.insert(kId);
  ASSERT_EQ(title_after(1), "none");
  store.log.begin(2, kId);  // So that it is read at every scan.
  CatalogueScanner started(store);
  started.scan();
  store.given[kId] = 0;
  for (int scan = 0; scan < 5; ++scan) EXPECT_FALSE(started.scan()->find(kId));
  store.gone.clear();
  for (int scan = 0; scan < 5; ++scan) EXPECT_EQ(title_after(1), "none");
}

TEST_F(LaggingStoreTest, AStartDuringALongLagOfReadsAndListingsHidesNoEdit) {
  store.log.finish(1, kId, store.edition_of(1));
  ASSERT_EQ(title_after(kAMinute), "0");
  store.given[kId] = 1;
  EXPECT_EQ(title_after(1), "1");
}

TEST_F(LaggingStoreTest, AReadThatLagsBehindAListingIsRepeatedWithoutALog) {
  store.log = {};
  store.listed[kId] = 1;
  scanner.scan();
  store.given[kId] = 1;
  EXPECT_EQ(title_after(2), "1");
}

TEST_F(LaggingStoreTest, AFailureAfterAListingHidesNoEdit) {
  store.log = {};
  title_after(kAMinute);
  store.listed[kId] = store.given[kId] = 1;
  store.away = true;
  scanner.distrust_mark();
  EXPECT_EQ(title_after(1), "none");
  store.away = false;
  EXPECT_EQ(title_after(1), "1");
}

TEST_F(LaggingStoreTest, AnAbandonedWriteIsNoChangeWhenAnotherLectureHasOne) {
  store.log.begin(2, kId);
  scanner.scan();
  store.write(kId + 1, 1);
  store.away = true;
  EXPECT_EQ(title_after(2), "0");
  EXPECT_TRUE(scanner.scan()->unreadable.contains(kId + 1));
}

TEST_F(LaggingStoreTest, AStoreThatGivesNoObjectIsAwayAndAStartWaitsForIt) {
  title_after(kAMinute);
  store.damaged = true;
  for (int scan = 0; scan < kAMinute; ++scan) ASSERT_TRUE(scanner.scan()->trouble);
  EXPECT_EQ(title_after(1), "0");
  CatalogueScanner started(store);
  EXPECT_FALSE(started.scan()->listed);
  store.damaged = false;
  EXPECT_FALSE(scanner.scan()->trouble);
  EXPECT_TRUE(started.scan()->find(kId));
}

}  // namespace
}  // namespace convoy::media
