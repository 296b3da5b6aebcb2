// What happens between the steps of an upload, and a week later. tests/library has real studios.

#include <gmock/gmock.h>

#include "adapters/media/scratch.h"
#include "adapters/media/syncs.h"
#include "app/studio/call.h"
#include "app/studio/converter.h"
#include "app/studio/lecture_edit.h"
#include "app/studio/sweep.h"

namespace convoy::studio {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using uploads::Upload;
using State = Upload::State;

class UploadsTest : public media::ScratchTest {
 protected:
  UploadsTest() { folder.create(); }

  std::string begin(std::uint64_t length) const { return uploads.create({.length = length}).id; }

  std::string stored(State state, LectureId lecture = 0) const {
    std::string id = begin(2);
    uploads.append(id, 0, "a");
    uploads.change(id, [&](Upload& upload) {
      upload.state = state;
      upload.lecture = lecture;
      return true;
    });
    return id;
  }

  std::string original(const std::string& id) const {
    fs::remove(scratch / "copy");
    uploads.copy_original(id, scratch / "copy");
    return read_file(scratch / "copy");
  }

  const std::unique_ptr<const uploads::Objects> objects = uploads::open_objects({}, folder);
  const uploads::Uploads uploads{*objects};
  const std::int64_t now = std::time(nullptr);
};

TEST_F(UploadsTest, APartIsOnTheDiskBeforeItsRecordAndBothBeforeTheAnswer) {
  const std::string id = begin(3);
  std::vector<std::string> synced;
  const media::SyncWatch watch([&](const fs::path& path) {
    synced.push_back(path.filename());
    return true;
  });
  uploads.append(id, 0, "abc");
  EXPECT_THAT(synced,
              ElementsAre("object", id, "originals", "media", "object", "uploads", "media"));
}

TEST_F(UploadsTest, GoesOnAfterAFailureAtAnyStepWithPartsOfAnotherSize) {
  const std::string whole = "abcdefgh";
  for (const std::size_t size : {2, 8}) {
    for (int step = 0; step < 7; ++step) {
      const std::string id = begin(whole.size());
      {
        const media::SyncWatch watch([left = step](const fs::path&) mutable { return left-- > 0; });
        EXPECT_ANY_THROW(uploads.append(id, 0, "abc"));
      }
      int conflicts = 0;
      for (std::uint64_t offset = 0; (offset = uploads.find(id).value().offset) < whole.size();) {
        try {
          uploads.append(id, offset, whole.substr(offset, size));
        } catch (const uploads::WrongOffset&) {
          ASSERT_LT(conflicts++, size < 3 ? 1 : 0);
        }
      }
      EXPECT_EQ(original(id), whole);
      EXPECT_EQ(uploads.find(id).value().state, State::kWaiting);
    }
  }
}

TEST_F(UploadsTest, WritersTakeAFrozenOnesTurnAwayAndLoseNoChange) {
  const std::string id = begin(1);
  const fs::path frozen = folder.local_folder() / "writers.turn" / "frozen";
  fs::create_directories(frozen);
  write_file(frozen / "object", "late");
  std::vector<std::jthread> writers;
  while (writers.size() < 4) {
    writers.emplace_back([&] {
      for (int i = 0; i < 25; ++i)
        uploads.change(id, [](Upload& upload) { return ++upload.beat > 0; });
    });
  }
  writers.clear();
  EXPECT_EQ(uploads.find(id).value().beat, 100U);
  EXPECT_FALSE(fs::exists(frozen));
}

TEST_F(UploadsTest, ALateRequestChangesNothing) {
  const std::string id = begin(4);
  uploads.append(id, 0, "abcd");
  EXPECT_THROW(uploads.append(id, 0, "xy"), uploads::WrongOffset);
  EXPECT_EQ(original(id), "abcd");
}

// Its original is not whole, so a second conversion would fail.
TEST_F(UploadsTest, OneThatWasPublishedBeforeItsStudioDiedIsNotConvertedAgain) {
  const LectureId removed = publish(1);
  folder.remove(removed);
  const std::vector ids{stored(State::kWaiting, publish(1)), stored(State::kWaiting, removed)};
  const Converter converter("a", {}, folder, uploads);
  for (const std::string& id : ids) {
    ASSERT_TRUE(eventually([&] { return !uploads.find(id).value().pending(); }));
    EXPECT_EQ(uploads.find(id).value().state, State::kDone);
  }
  EXPECT_EQ(folder.list().size(), 1);
}

TEST_F(UploadsTest, OnlyWhatWasDiscardedOrLeftUnfinishedLosesItsOriginal) {
  const std::string discarded = stored(State::kDiscarded);
  const std::string unfinished = stored(State::kReceiving);
  const std::vector kept{stored(State::kWaiting), stored(State::kFailed),
                         stored(State::kDone, 100'000), stored(State::kDiscarded, 100'001)};
  sweep_uploads(folder, uploads, now + kSecondsToUndo);
  EXPECT_EQ(original(discarded), "");
  EXPECT_EQ(original(unfinished), "a");
  sweep_uploads(folder, uploads, now + 2 * kSecondsToUndo);
  EXPECT_EQ(original(unfinished), "");
  for (const std::string& id : kept) EXPECT_EQ(original(id), "a");
  EXPECT_EQ(uploads.list().size(), 2);
}

TEST_F(UploadsTest, OneThatFailedAsItWasPublishedKeepsItsOriginalOnlyIfItIsALecture) {
  const std::vector ids{stored(State::kDiscarded, publish(1)), stored(State::kDiscarded, 100'001)};
  for (const std::string& id : ids) {
    uploads.change(id, [](Upload& upload) {
      upload.problem = "the server could not store it";
      return true;
    });
  }
  sweep_uploads(folder, uploads, now + kSecondsToUndo);
  EXPECT_EQ(original(ids[1]), "a");
  sweep_uploads(folder, uploads, now + 2 * kSecondsToUndo);
  EXPECT_EQ(original(ids[0]), "a");
  EXPECT_EQ(original(ids[1]), "");
  EXPECT_EQ(uploads.list().size(), 0);
}

TEST_F(UploadsTest, ARemovedLectureAndItsOriginalGoWhenThatCanNoLongerBeUndone) {
  const std::string upload = stored(State::kDone);
  const LectureId id = publish(1, {.courses = {"17"}, .original = upload, .binned = now});
  const auto undo = [&](std::int64_t time) {
    media::Lecture lecture = folder.describe(id);
    LectureEdit{.removed = false}.apply(lecture, "17", time);
  };
  const auto catalogue = media::CatalogueScanner(folder).scan();
  sweep_lectures(folder, *catalogue, uploads, now + kSecondsToUndo - 1);
  EXPECT_NO_THROW(undo(now + kSecondsToUndo - 1));
  EXPECT_THROW(undo(now + kSecondsToUndo), Refusal);
  EXPECT_EQ(original(upload), "a");
  sweep_lectures(folder, *catalogue, uploads, now + kSecondsToUndo + 1);
  EXPECT_THAT(folder.list(), ElementsAre());
  EXPECT_EQ(original(upload), "");
}

TEST_F(UploadsTest, ASweepThatHasNotHeardOfAnUndoDeletesNothing) {
  const LectureId id = publish(1, {.binned = now});
  const auto old = media::CatalogueScanner(folder).scan();
  folder.change(id, media::Storage::Draft(folder),
                [](media::Lecture& lecture) { lecture.binned = 0; });
  sweep_lectures(folder, *old, uploads, now + 2 * kSecondsToUndo);
  EXPECT_EQ(folder.describe(id).binned, 0);
}

}  // namespace
}  // namespace convoy::studio
