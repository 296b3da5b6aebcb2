// What happens between the steps of an upload. tests/library has real studios.

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "adapters/media/syncs.h"
#include "app/studio/converter.h"
#include "app/studio/uploads_fixture.h"
#include "app/studio/workshop.h"

namespace convoy::studio {
namespace {

using testing::ElementsAre;

TEST_F(UploadsTest, OtherUsersCanReadNoOriginalAndNoSummary) {
  const mode_t mask = ::umask(0022);
  uploads.append(begin(3), 0, "abc");
  objects->put_if("viewings/new/a", "a summary", std::nullopt);
  ::umask(mask);
  for (const char* name : {"uploads", "originals", "viewings"}) {
    EXPECT_EQ(fs::status(folder.local_folder() / name).permissions(), fs::perms{0750}) << name;
  }
}

TEST_F(UploadsTest, NorCanTheyWhileItIsWrittenOrConverted) {
  const mode_t mask = ::umask(0022);
  const Workshop workshop(folder, 1);
  std::vector<fs::perms> modes{fs::status(workshop.input().parent_path()).permissions()};
  const media::SyncWatch watch([&](const fs::path& path) {
    if (path.filename() == "object") modes.push_back(fs::status(path.parent_path()).permissions());
    return true;
  });
  begin(3);
  ::umask(mask);
  EXPECT_THAT(modes, ElementsAre(fs::perms{0750}, fs::perms{0750}));
}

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

TEST_F(UploadsTest, APartThatWasStoredDamagedAndNeverConfirmedIsReplaced) {
  const std::string id = begin(4);
  objects->put_if("originals/" + id + "/0000000000000", "aXc", std::nullopt);
  uploads.append(id, 0, "abcd");
  EXPECT_EQ(original(id), "abcd");
  EXPECT_NO_THROW(uploads.read_original(uploads.find(id).value(), [](const auto&...) {}));
}

TEST_F(UploadsTest, AnOriginalThatHasChangedOrLacksAPartIsNotTakenForWhole) {
  const std::string id = begin(4);
  uploads.append(id, 0, "ab");
  uploads.append(id, 2, "cd");
  Upload upload = uploads.find(id).value();
  const auto read = [&] { uploads.read_original(upload, [](const auto&...) {}); };
  const fs::path parts = folder.local_folder() / "originals" / id;
  write_file(parts / "0000000000000", "aX");
  EXPECT_THROW(read(), uploads::DamagedOriginal);
  upload.checksum.reset();  // As an earlier release wrote it.
  EXPECT_NO_THROW(read());
  fs::remove(parts / "0000000000002");
  EXPECT_THROW(read(), uploads::MissingPart);
}

// Its original is not whole, so a second conversion would fail.
TEST_F(UploadsTest, OneThatWasPublishedBeforeItsStudioDiedIsNotConvertedAgain) {
  const LectureId removed = publish(1);
  folder.remove(removed);
  const std::vector ids{stored(State::kWaiting, publish(1)), stored(State::kWaiting, removed)};
  const Converter converter("a", {}, folder, uploads, shelves);
  for (const std::string& id : ids) {
    ASSERT_TRUE(eventually([&] { return !uploads.find(id).value().pending(); }));
    EXPECT_EQ(uploads.find(id).value().state, State::kDone);
  }
  EXPECT_EQ(folder.list().size(), 1);
}

TEST_F(UploadsTest, ARecordThatIsOlderThanItsLectureMakesNoSecondOne) {
  const std::string id = stored(State::kWaiting);
  const LectureId lecture = publish(1, {.original = id});
  const Converter converter("a", {}, folder, uploads, shelves);
  ASSERT_TRUE(eventually([&] { return !uploads.find(id).value().pending(); }));
  EXPECT_EQ(uploads.find(id).value().state, State::kDone);
  EXPECT_EQ(uploads.find(id).value().lecture, lecture);
}

TEST_F(UploadsTest, BytesThatComeAfterADiscardAreNotStored) {
  const std::string id = stored(State::kDiscarded);
  EXPECT_THROW(uploads.append(id, 1, "b"), uploads::WrongOffset);
  uploads.delete_record(id);
  EXPECT_THROW(uploads.append(id, 1, "b"), uploads::WrongOffset);
  EXPECT_EQ(original(id), "a");
}

TEST_F(UploadsTest, AnUnreadableRecordHidesNoOther) {
  begin(1);
  fs::create_symlink("loop", folder.local_folder() / "uploads/loop");
  EXPECT_EQ(uploads.list().size(), 1);
}

}  // namespace
}  // namespace convoy::studio
