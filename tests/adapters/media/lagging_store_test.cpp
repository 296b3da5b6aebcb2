// The scanner against a store whose every answer the test chooses.

#include <gtest/gtest-spi.h>

#include <atomic>
#include <limits>

#include "adapters/media/bucket.h"
#include "adapters/media/catalogue.h"
#include "adapters/media/change_log.h"
#include "adapters/media/scratch.h"

namespace convoy::media {
namespace {

constexpr LectureId kId = kFirstIngestedLecture;
constexpr int kAMinute = 30;  // In scans.

// A description is the number of its edits, which is its title and stamp too.
using Versions = std::map<LectureId, std::uint32_t>;

class ScriptedStore : public Bucket {
 public:
  explicit ScriptedStore(const std::filesystem::path& folder)
      : Bucket(settings(folder), folder, User::kNode) {}

  std::string change_mark() const override { return damaged ? "damaged 1" : log.text(); }
  Summary summary() const override { return {}; }
  Removed removed() const override { return {}; }
  bool confirms_removal(LectureId id) const override { return gone.contains(id); }

  Stamps stamps() const override {
    Stamps stamps;
    for (const auto& [id, version] : listed) stamps[id] = std::to_string(version);
    return stamps;
  }

  std::pair<Lecture, std::optional<std::string>> describe_with_stamp(LectureId id) const override {
    if (away || allowance-- <= 0) throw s3::Unavailable("no answer");
    if (!given.contains(id)) throw NoSuchLecture(id, name());
    Lecture lecture{.id = id, .title = std::to_string(given.at(id))};
    if (closed == given.at(id)) lecture.release = std::numeric_limits<std::int32_t>::max();
    if (damaged) throw Damaged("a bad block", lecture.title);
    for (std::uint32_t edit = 0; edit < given.at(id); ++edit) {
      if (given.at(id) - edit <= kEditsKept) lecture.edits.push_back(edit);
    }
    return {lecture, lecture.title};
  }

  void write(LectureId id, std::uint32_t version) {
    listed[id] = given[id] = version;
    log.finish(1, id, closed == version ? std::optional(version - 1) : std::nullopt);
  }

  ChangeLog log;
  Versions listed;
  Versions given;
  std::set<LectureId> gone;
  std::optional<std::uint32_t> closed;  // The version that is not released.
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

TEST_F(LaggingStoreTest, AnOlderAnswerUndoesNoChangeUnlessItLasts) {
  scanner.scan();
  store.write(kId, 1);
  ASSERT_EQ(title_after(1), "1");
  store.given[kId] = 0;
  for (int scan = 0; scan < 5; ++scan) EXPECT_EQ(title_after(1), "1");
  store.given.erase(kId);
  for (int scan = 0; scan < 5; ++scan) EXPECT_EQ(title_after(1), "1");
  store.given[kId] = 0;
  EXPECT_EQ(title_after(kAMinute), "0") << "it was restored by hand";
}

TEST_F(LaggingStoreTest, ARestoreKeepsALectureOpenIfBothDescriptionsDo) {
  const ChangeLog backup = store.log;
  store.write(kId, 1);
  ASSERT_EQ(title_after(kAMinute), "1");
  store.log = backup;
  store.listed[kId] = store.given[kId] = 0;
  for (int scan = 0; scan < kAMinute; ++scan) ASSERT_NE(title_after(1), "none");
  EXPECT_EQ(title_after(1), "0");
}

TEST_F(LaggingStoreTest, ARestoreOfAClosedDescriptionClosesTheLectureAtOnce) {
  store.closed = 0;
  store.write(kId, 1);
  ASSERT_EQ(title_after(kAMinute), "1");
  store.listed[kId] = store.given[kId] = 0;
  scanner.distrust_mark();
  EXPECT_EQ(title_after(1), "none");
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

using KnownBugOfALaggingStore = LaggingStoreTest;

// The node gets the same answers as in the test above.
TEST_F(KnownBugOfALaggingStore, AReadThatLagsByTwoHarmlessEditsClosesTheLecture) {
  store.write(kId, 1);
  ASSERT_EQ(title_after(kAMinute), "1");
  store.write(kId, 2);
  store.listed[kId] = store.given[kId] = 0;
  const std::string title = title_after(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(title, "1"), "none");
}

TEST_F(KnownBugOfALaggingStore, AClosingEditThatIsLoggedAfterItWasPushedOutClosesTheLecture) {
  ASSERT_EQ(title_after(kAMinute), "0");
  for (std::uint32_t version = 2; version <= kEditsKept + 1; ++version) store.write(kId, version);
  const std::string latest = std::to_string(kEditsKept + 1);
  ASSERT_EQ(title_after(kAMinute), latest);
  store.log.finish(1, kId, 0U);  // The edit that made version 1.
  const std::string title = title_after(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(title, latest), "none");
  EXPECT_EQ(title_after(kAMinute), latest);
}

TEST_F(LaggingStoreTest, ALectureIsRefusedWhileReadsLagBehindTheEditThatClosedIt) {
  ASSERT_EQ(title_after(kAMinute), "0");
  store.closed = 1;
  store.write(kId, 1);
  store.given[kId] = 0;
  for (int scan = 0; scan < 10; ++scan) ASSERT_EQ(title_after(1), "none");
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

TEST_F(KnownBugOfALaggingStore, ALectureStaysOpenWhileTheLogLagsBehindTheEditThatClosedIt) {
  ASSERT_EQ(title_after(kAMinute), "0");
  const ChangeLog before = store.log;
  store.closed = 1;
  store.write(kId, 1);
  store.log = before;
  const auto lecture = scanner.scan()->find(kId);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(lecture && lecture->released()), "released");
}

TEST_F(LaggingStoreTest, ThrottledRereadsAreNoOutageAndComeToAnEnd) {
  constexpr int kAllowance = 50;
  for (LectureId id = kId; id < kId + 200; ++id) store.write(id, 0);
  scanner.scan();
  store.given[kId + 199] = 1;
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
  CatalogueScanner started(store);
  started.scan();
  store.given[kId] = 0;
  for (int scan = 0; scan < 5; ++scan) EXPECT_FALSE(started.scan()->find(kId));
  store.gone.clear();
  for (int scan = 0; scan < 5; ++scan) EXPECT_EQ(title_after(1), "none");
}

TEST_F(LaggingStoreTest, AStartDuringALongLagOfReadsAndListingsHidesNoEdit) {
  store.log.finish(1, kId);
  ASSERT_EQ(title_after(kAMinute), "0");
  store.given[kId] = 1;
  EXPECT_EQ(title_after(kAMinute), "1");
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
