#include "app/studio/sweep.h"

#include <gmock/gmock.h>

#include "app/studio/call.h"
#include "app/studio/lecture_edit.h"
#include "app/studio/uploads_fixture.h"

namespace convoy::studio {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::int64_t kNow = 1'800'000'000;
constexpr Duration kDay = 24h;
constexpr Duration kWeek = 7 * kDay;
constexpr Duration kStep = 2h;

class SweepTest : public UploadsTest {
 protected:
  // Its wall clock is so far ahead.
  Sweep studio(Duration error = {}) {
    return {folder, *objects, uploads, look, [this, error] {
              return uploads::Clocks{Time() + passed, kNow * 1s + passed + error};
            }};
  }

  void pass(Duration time, const std::vector<Sweep*>& studios) {
    for (const Duration end = passed + time;; passed += kStep) {
      for (Sweep* each : studios) each->run();
      if (passed >= end) return;
    }
  }
  void pass(Duration time) { pass(time, {&sweep}); }

  void undo(LectureId id) {
    folder.change(id, media::Storage::Draft(folder), [&](media::Lecture& lecture) {
      LectureEdit{.removed = false}.apply(lecture, "17", kNow + passed / 1s);
    });
  }

  LectureId removed(const std::string& upload = "", std::int64_t date = kNow) const {
    return publish(1, {.courses = {"17"}, .original = upload, .binned = date});
  }

  Duration passed{};
  std::shared_ptr<const media::Catalogue> outdated;
  const uploads::Look look = [this] {
    return outdated ? outdated : media::CatalogueScanner(folder).scan();
  };
  const uploads::Deletions command{folder, *objects, look};
  Sweep sweep = studio();
};

TEST_F(SweepTest, PiecesStayOnlyWhileTheirUploadMayNeedThem) {
  const std::set needed{stored(State::kWaiting), stored(State::kConverting)};
  std::set all{stored(State::kDone, 100'000), stored(State::kFailed), stored(State::kDiscarded),
               std::string(32, 'a')};
  all.insert(needed.begin(), needed.end());
  for (const std::string& id : all) uploads.pieces_of(id).put("0", "pictures");
  sweep.run();
  EXPECT_EQ(uploads.with_pieces(), needed);
}

TEST_F(SweepTest, OnlyWhatWasDiscardedOrLeftUnfinishedLosesItsOriginal) {
  const std::string discarded = stored(State::kDiscarded);
  const std::string unfinished = stored(State::kReceiving);
  const std::vector kept{stored(State::kWaiting), stored(State::kFailed),
                         stored(State::kDone, 100'000), stored(State::kDiscarded, 100'001)};
  sweep.run();
  EXPECT_EQ(original(discarded), "");
  objects->put_if("originals/" + discarded + "/0000000000000", "late", std::nullopt);
  pass(kWeek - kStep);
  EXPECT_EQ(original(unfinished), "a");
  pass(2 * kStep);
  EXPECT_EQ(original(unfinished) + original(discarded), "");
  pass(kWeek);
  for (const std::string& id : kept) EXPECT_EQ(original(id), "a");
  EXPECT_EQ(uploads.list().size(), 2);
}

TEST_F(SweepTest, ADeletionIsNotOverWhileReadsStillShowItsLecture) {
  const std::string upload = stored(State::kDone);
  const LectureId id = publish(1, {.original = upload});
  outdated = look();
  command.begin(id);
  EXPECT_FALSE(command.finish(id));
  outdated = nullptr;
  sweep.run();
  EXPECT_EQ(original(upload), "");
}

TEST_F(SweepTest, OneThatFailedAsItWasPublishedKeepsItsOriginalOnlyIfItIsALecture) {
  const std::vector ids{stored(State::kDiscarded, 100'000), stored(State::kDiscarded, 100'001)};
  publish(1, {.original = ids[0]});
  for (const std::string& id : ids) {
    uploads.change(id, [](Upload& upload) {
      upload.problem = "the server could not store it";
      return true;
    });
  }
  pass(kWeek - kStep);
  EXPECT_EQ(original(ids[1]), "a");
  pass(kStep);
  EXPECT_EQ(original(ids[0]), "a");
  EXPECT_EQ(original(ids[1]), "");
  EXPECT_EQ(uploads.list().size(), 0);
}

TEST_F(SweepTest, ARemovedLectureAndItsOriginalGoAfterAWeekWhateverAnyClockSays) {
  const std::string upload = stored(State::kDone, 100'000);
  const std::string unfinished = stored(State::kReceiving);
  const std::vector ids{removed(upload), removed("", kNow - 30 * kDay / 1s),
                        removed("", kNow + 30 * kDay / 1s)};
  Sweep fast = studio(8 * kDay);
  Sweep faster = studio(400 * kDay);
  pass(kDay);
  pass(kDay, {&fast});
  pass(5 * kDay - kStep, {&faster, &fast, &sweep});
  EXPECT_EQ(folder.list(), ids);
  EXPECT_EQ(original(upload) + original(unfinished), "aa");
  pass(kStep);
  EXPECT_THAT(folder.list(), IsEmpty());
  EXPECT_EQ(original(upload), "");
}

TEST_F(SweepTest, MendingASlowClockShortensNoWeek) {
  const LectureId id = removed("", kNow - 30 * kDay / 1s);
  Sweep slow = studio(-30 * kDay);
  pass(kDay, {&slow});
  pass(6 * kDay - kStep);
  EXPECT_THAT(folder.list(), ElementsAre(id));
  pass(kStep);
  EXPECT_THAT(folder.list(), IsEmpty());
}

TEST_F(SweepTest, ARestoreGivesAnotherWeekToUndoARemoval) {
  const std::vector ids{removed(), removed()};
  pass(6 * kDay);
  folder.begin_generation(0, 0);
  pass(6 * kDay);
  undo(ids[0]);
  pass(kDay);
  EXPECT_THAT(folder.list(), ElementsAre(ids[0]));
}

TEST_F(SweepTest, ADeletionThatHasBegunCannotBeUndone) {
  EXPECT_THROW(undo(removed("", kBeyondUndo)), Refusal);
  sweep.run();
  EXPECT_THAT(folder.list(), IsEmpty());
}

TEST_F(SweepTest, ASweepThatHasNotHeardOfAnUndoDeletesNothing) {
  const LectureId id = removed();
  outdated = look();
  undo(id);
  pass(kWeek + kStep);
  EXPECT_EQ(folder.describe(id).binned, 0);
}

TEST_F(SweepTest, ItFinishesACommandsRemovalUnlessTheLectureWasPutBack) {
  const std::vector ids{stored(State::kDone, 100'000), stored(State::kDone, 100'001)};
  command.begin(publish(1, {.original = ids[0]}));
  const LectureId back = publish(1, {.original = ids[1]});
  fs::copy(folder.path_of(back), scratch / "backup");
  command.begin(back);
  fs::rename(scratch / "backup", folder.path_of(back));
  sweep.run();
  EXPECT_EQ(original(ids[0]), "");
  pass(kWeek);
  EXPECT_EQ(original(ids[1]), "a");
  EXPECT_THAT(command.unfinished(), IsEmpty());
}

TEST_F(SweepTest, AnOriginalStaysWhileAnyLectureHasItOrMayHaveIt) {
  const std::string upload = stored(State::kDiscarded);
  const std::vector twins{publish(1, {.original = upload}), publish(1, {.original = upload})};
  const fs::path description = folder.path_of(twins[0]) / "lecture.json";
  fs::rename(description, scratch / "away");
  command.begin(twins[1]);
  sweep.run();
  fs::rename(scratch / "away", description);
  sweep.run();
  EXPECT_EQ(original(upload), "a");
  command.begin(twins[0]);
  EXPECT_TRUE(command.finish(twins[0]));
  EXPECT_EQ(original(upload), "");
}

TEST_F(SweepTest, ItFinishesTheCancellationOfAnUploadThatWasBeingPublished) {
  for (const bool appeared : {false, true}) {
    const std::string id = begin(1);
    uploads.append(id, 0, "a");
    const LectureId lecture = appeared ? publish(1, {.original = id}) : folder.claim_id();
    uploads.change(id, [&](Upload& upload) {
      upload.state = State::kDiscarded;
      upload.lecture = lecture;
      upload.problem = uploads::kWithdrawn;
      return true;
    });
    Sweep(folder, *objects, uploads, [this] { return shelves.look(); }).run();
    EXPECT_ANY_THROW(publish(1, {.id = lecture}));
    EXPECT_TRUE(folder.list().empty());
    EXPECT_EQ(original(id), "");
  }
}

}  // namespace
}  // namespace convoy::studio
