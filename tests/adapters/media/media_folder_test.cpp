#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <future>

#include "adapters/media/catalogue.h"
#include "adapters/media/scratch.h"
#include "adapters/media/syncs.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;
using MediaFolderTest = ScratchTest;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST_F(MediaFolderTest, NeverReusesAnId) {
  EXPECT_THAT(folder.list(), ElementsAre());
  EXPECT_EQ(publish(1), 100'000);
  EXPECT_EQ(publish(1), 100'001);
  folder.remove(100'001);
  EXPECT_EQ(publish(1), 100'002);
  EXPECT_THAT(folder.list(), ElementsAre(100'000, 100'002));
  EXPECT_THAT([&] { folder.remove(100'001); },
              ThrowsMessage<std::exception>(HasSubstr("no lecture 100001")));
}

TEST_F(MediaFolderTest, ConcurrentWritersEachGetTheirOwnLecture) {
  constexpr Frame kWriters = 12;
  std::vector<LectureId> ids(kWriters);
  {
    std::vector<std::jthread> writers;
    writers.reserve(kWriters);
    for (Frame writer = 0; writer < kWriters; ++writer) {
      writers.emplace_back([&, writer] { ids[writer] = publish(writer + 1); });
    }
  }
  EXPECT_THAT(folder.list(), ::testing::UnorderedElementsAreArray(ids));
  for (Frame writer = 0; writer < kWriters; ++writer) {
    EXPECT_EQ(folder.describe(ids[writer]).recording.frames, writer + 1);
  }
}

TEST_F(MediaFolderTest, ConcurrentEditsLoseNothing) {
  const LectureId id = publish(1, {.title = ""});
  {
    std::vector<std::jthread> editors(12);
    for (std::jthread& editor : editors) {
      editor = std::jthread([&] {
        folder.change(id, Storage::Draft(folder), [](Lecture& lecture) { lecture.title += 'x'; });
      });
    }
  }
  EXPECT_EQ(folder.describe(id).title, std::string(12, 'x'));
}

TEST_F(MediaFolderTest, AnEditorThatFreezesAtAnyStepHoldsNobodyUpAndLosesNothing) {
  for (int step = 0; step < 4; ++step) {
    const LectureId id = publish(1, {.title = ""});
    std::future<Lecture> other;
    const SyncWatch watch([&, left = step](const fs::path&) mutable {
      if (left-- != 0) return true;
      other = std::async(std::launch::async, [&] {
        return folder.change(id, Storage::Draft(folder),
                             [](Lecture& lecture) { lecture.title += 'x'; });
      });
      EXPECT_EQ(other.wait_for(30s), std::future_status::ready);
      return true;
    });
    const Storage::Draft draft(folder);
    write_file(draft.path() / "new.poster.jpg", "picture");
    folder.change(id, draft, [](Lecture& lecture) {
      lecture.title += 'x';
      lecture.recording.poster_file = "new.poster.jpg";
    });
    EXPECT_EQ(folder.describe(id).title, "xx");
    EXPECT_EQ(folder.read(id, "new.poster.jpg"), "picture");
  }
}

TEST_F(MediaFolderTest, NumbersEachChangeAndMarksThoseThatShutSomebodyOut) {
  const LectureId id = publish(1, {.courses = {"A", "B"}, .release = 100});
  const Storage::Draft draft(folder);
  // No clock has come so far.
  const EditionNumber generation = folder.begin_generation(EditionNumber{1} << 63, 0);
  const std::vector<std::pair<Storage::Edit, bool>> edits{
      {[](Lecture& lecture) { lecture.title = "Another"; }, false},
      {[](Lecture& lecture) { lecture.release = 200; }, true},
      {[](Lecture& lecture) { lecture.release = 0; }, false},
      {[](Lecture& lecture) {
         lecture.courses = {"B", "C"};
       },
       true},
      {[](Lecture& lecture) { lecture.courses.emplace_back("A"); }, false},
      {[&](Lecture& lecture) { lecture.recording = make_up(draft, 2); }, true},
      {[](Lecture& lecture) { lecture.own_listing("A").order = 1; }, false},
      {[](Lecture& lecture) { lecture.own_listing("A").release = 300; }, true},
      {[](Lecture& lecture) { lecture.downloads = true; }, false},
      {[](Lecture& lecture) { lecture.downloads = false; }, true},
      {[](Lecture& lecture) { lecture.trim.end = 1; }, true},
      {[](Lecture& lecture) { lecture.binned = 1; }, true}};
  Edition last = folder.describe(id).edition;
  EXPECT_GT(last.number, 0);
  for (const auto& [edit, closes] : edits) {
    const Edition next = folder.change(id, draft, edit).edition;
    EXPECT_GT(next.number, std::max(last.number, generation));
    EXPECT_EQ(next.closed, closes ? next.number : last.closed);
    EXPECT_EQ(folder.describe(id).edition, next);
    last = next;
  }
  EXPECT_GT(folder.remove(id).closed, last.number);
}

TEST_F(MediaFolderTest, ClearsAbandonedDraftsButNotLiveOnes) {
  const fs::path abandoned = scratch / "media" / "drafts" / "killed";
  fs::create_directories(abandoned);
  const MediaFolder::Draft live(folder);
  EXPECT_FALSE(fs::exists(abandoned));
  publish(1);
  EXPECT_TRUE(fs::exists(live.path()));
}

TEST_F(MediaFolderTest, RefusesAnAlteredDescriptionAndANewerFormat) {
  const LectureId id = publish(30);
  const fs::path file = folder.path_of(id) / "lecture.json";
  const std::string text = read_file(file);
  write_file(file, boost::replace_first_copy(text, "\"frames\": 30", "\"frames\": 20"));
  EXPECT_THAT([&] { folder.describe(id); }, ThrowsMessage<std::exception>(HasSubstr("checksum")));
  write_file(file, boost::replace_first_copy(text, "\"format\": 3", "\"format\": 4"));
  EXPECT_THAT([&] { folder.describe(id); }, ThrowsMessage<std::exception>(HasSubstr("format 4")));
}

// That release would pass over the field, and so serve what is closed or drop it at an edit.
TEST_F(MediaFolderTest, ATeachersDecisionIsKeptInAFormatThatRelease040Refuses) {
  const Lecture plain = folder.describe(publish(30, {.courses = {"A"}}));
  for (const Storage::Edit& decide :
       std::vector<Storage::Edit>{[](Lecture& lecture) { lecture.owner = "A"; },
                                  [](Lecture& lecture) { lecture.own_listing("A").order = 0.1; },
                                  [](Lecture& lecture) { lecture.trim.end = 20; },
                                  [](Lecture& lecture) { lecture.original = "upload"; },
                                  [](Lecture& lecture) { lecture.downloads = true; },
                                  [](Lecture& lecture) { lecture.binned = 1; }}) {
    Lecture lecture = plain;
    decide(lecture);
    EXPECT_THAT(encode(lecture), HasSubstr("\"format\": 3"));
    EXPECT_EQ(encode(decode_lecture(plain.id, encode(lecture))), encode(lecture));
  }
}

TEST_F(MediaFolderTest, AnOwnerThatStaysAmongTheCoursesStaysTheOwner) {
  Lecture lecture{.courses = {"A"}};
  lecture.set_courses({"B", "A"});
  EXPECT_EQ(lecture.owning_course(), "A");
  lecture.set_courses({"C", "B"});
  lecture.set_courses({"A", "B", "C"});
  EXPECT_EQ(lecture.owning_course(), "C");
}

// As when two runs of `lectures restored` hide it, and the other's generation began earlier.
TEST_F(MediaFolderTest, ALineageThatBeginsAnewKeepsItsLaterClosings) {
  const LectureId id = publish(1);
  const EditionNumber generation = number_after(folder.describe(id).edition.number);
  const Storage::Draft draft(folder);
  const Lecture hidden = folder.change(id, draft, [&](Lecture& lecture) {
    lecture.edition.number = generation;
    lecture.set_release(kUnscheduled);
  });
  const Lecture anew =
      folder.change(id, draft, [&](Lecture& lecture) { lecture.lineage = {generation}; });
  EXPECT_FALSE(anew.lacks(hidden.edition.closed));
}

TEST_F(MediaFolderTest, OnlyAnIdThatHasHadALectureShowsThatTheLecturesAreNotMounted) {
  const LectureId failed = folder.claim_id();
  EXPECT_TRUE(CatalogueScanner(folder).scan()->listed);
  EXPECT_GT(publish(1), failed);
  fs::rename(folder.local_folder() / "lectures", scratch / "unmounted");
  fs::create_directory(folder.local_folder() / "lectures");
  EXPECT_FALSE(CatalogueScanner(folder).scan()->listed);
}

TEST_F(MediaFolderTest, NoFlippedByteYieldsAWrongFrame) {
  const LectureId id = publish(30);
  const Lecture lecture = folder.describe(id);
  for (const fs::path& file : {index_path(id), frames_path(id)}) {
    const std::string whole = read_file(file);
    for (std::size_t at = 0; at<whole.size(); at += whole.size()> 100 ? 7 : 1) {
      std::string bytes = whole;
      bytes[at] ^= 0x10;
      write_file(file, bytes);
      int refused = 0;
      for (const Frame first : {0U, kBlockFrames}) {
        try {
          Frame frame = first;
          for (const auto& payload : block(lecture, first)) {
            ASSERT_EQ(payload, payload_of(frame++)) << file << " byte " << at;
          }
        } catch (const std::runtime_error&) {
          ++refused;
        }
      }
      ASSERT_GT(refused, 0) << file << " byte " << at;
    }
    write_file(file, whole);
  }
}

TEST_F(MediaFolderTest, RefusesTheFramesOfAnotherLecture) {
  const LectureId one = publish(30);
  const LectureId other = publish(30);
  fs::rename(frames_path(other), frames_path(one));
  EXPECT_THROW(block(folder.describe(one), 0), std::runtime_error);
}

TEST_F(MediaFolderTest, ChargesForTheBusiestTenSeconds) {
  const MediaFolder::Draft draft(folder);
  FrameFileWriter writer(draft.path(), 0);
  // With its 8-byte header, a busy frame makes 750 kbit/s: half a slot.
  for (Frame frame = 0; frame < 1500; ++frame) {
    writer.append(std::string(frame >= 500 && frame < 750 ? 3742 : 10, 'x'));
  }
  const Lecture lecture{.recording = {.renditions = {writer.finish()}}};
  EXPECT_EQ(lecture.info().millislots, 500);
}

TEST_F(MediaFolderTest, ACopyWithoutEmptyFoldersReusesNoId) {
  folder.remove(publish(1));
  fs::remove_all(scratch / "media" / "ids");
  EXPECT_EQ(publish(1), 100'001);
}

TEST_F(MediaFolderTest, NoPlainFailureIsReportedForAChangeThatNodesSee) {
  const auto replace = [&](LectureId id) {
    const Storage::Draft draft(folder);
    folder.change(id, draft, [&](Lecture& lecture) { lecture.recording = make_up(draft, 2); });
  };
  for (const auto& command : std::vector<std::function<void(LectureId)>>{
           [&](LectureId) { publish(1); }, replace, [&](LectureId id) { folder.remove(id); }}) {
    for (int failing = 0; failing < 10; ++failing) {
      const LectureId id = publish(1);
      const Storage::Stamps before = folder.stamps();
      int syncs = 0;
      const SyncWatch watch([&](const fs::path&) { return syncs++ != failing; });
      try {
        command(id);
      } catch (const std::exception& error) {
        if (folder.stamps() == before) continue;
        EXPECT_THAT(error.what(), HasSubstr("may or may not"));
      }
    }
  }
}

}  // namespace
}  // namespace convoy::media
