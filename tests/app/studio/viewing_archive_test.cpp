#include "app/studio/viewing_archive.h"

#include <gmock/gmock.h>

#include "adapters/media/scratch.h"
#include "app/studio/figure_table.h"
#include "app/studio/viewing_desk.h"

namespace convoy::studio {
namespace {

namespace fs = std::filesystem;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::int64_t kNow = 1'800'000'000;
constexpr std::int64_t kDay = 86'400;
constexpr LectureId kLecture = 100'000;
constexpr std::uint32_t kSalt = 7;

// Calls `before_write` before each change.
struct WatchedObjects : uploads::Objects {
  explicit WatchedObjects(const media::Storage& storage)
      : real(uploads::open_objects({}, storage)) {}

  std::optional<Object> get(const std::string& key) const override {
    return key == lagging ? std::nullopt : real->get(key);
  }
  std::map<std::string, std::string> list(const std::string& folder) const override {
    return real->list(folder);
  }
  std::vector<std::string> names(const std::string& folder) const override {
    return real->names(folder);
  }
  bool put_if(const std::string& key, std::string_view bytes,
              const std::optional<std::string>& tag) const override {
    before_write();
    return real->put_if(key, bytes, tag);
  }
  void remove(const std::string& key) const override {
    before_write();
    real->remove(key);
  }
  void remove_all(const std::string& folder) const override { real->remove_all(folder); }

  std::unique_ptr<const Objects> real;
  std::string lagging;
  std::function<void()> before_write = [] {};
};

class ViewingArchiveTest : public media::ScratchTest {
 protected:
  ViewingArchiveTest() { folder.create(); }

  // The student has watched the first five seconds, on a connection that began then.
  viewings::Batch batch(std::uint64_t student, const std::string& course = "17",
                        std::int64_t began = kNow) {
    viewings::Batch made;
    made.set_sender(1);
    made.set_sequence(++sequence);
    viewings::Row& row = *made.add_rows();
    row.set_id(student + began);
    row.set_revision(sequence);
    row.set_student(student);
    row.set_began_ms(began * 1000);
    row.set_edge("edge of " + std::to_string(student));
    viewings::Figures& figures = *made.add_figures();
    figures.set_lecture(kLecture);
    figures.set_course(course);
    figures.set_recording(course.empty() ? 0 : kSalt);
    (*figures.mutable_spans())[0].set_frames(125);
    (*figures.mutable_spans())[0].set_leavers(1);
    count_student((*figures.mutable_spans())[0], viewings::mark_of(student, kLecture));
    return made;
  }

  void receive(const viewings::Batch& sent) const { archive.receive(sent, kNow); }

  nlohmann::json table(const std::string& course) const {
    archive.file_batches(kNow);
    return figure_table(archive.disclose_figures(kLecture, lecture, course), lecture, course);
  }

  void pass(Duration time, const std::function<void()>& hourly) {
    for (hourly(); time > 0s; time -= 2h) {
      clocks = {clocks.monotonic + 2h, clocks.wall + 2h};
      hourly();
    }
  }

  // Of the first five seconds.
  std::vector<std::uint32_t> marks() const {
    auto students = archive.figures_of(kLecture).totals().at(0).spans().at(0).students();
    return {students.begin(), students.end()};
  }

  bool any_file_holds(const std::string& text) const {
    return std::ranges::any_of(
        fs::recursive_directory_iterator(folder.local_folder()), [&](const auto& file) {
          return file.is_regular_file() && read_file(file).find(text) != std::string::npos;
        });
  }

  std::uint32_t sequence = 0;
  WatchedObjects objects{folder};
  const ViewingArchive archive{objects, 14};
  const ViewingArchive other_studio{*objects.real, 14};
  media::Lecture lecture{.courses = {"17", "18"},
                         .recording = {.frames = 130, .renditions = {{.salt = kSalt}}}};
  uploads::Clocks clocks{.wall = kNow * 1s};
  ViewingExpiry expiry{objects, 14, [this] { return clocks; }};
};

TEST_F(ViewingArchiveTest, ACourseSeesOnlyItsOwnTotalsAndOnlyOfFiveStudents) {
  for (const int student : {1, 2, 3, 4, 4, 1}) receive(batch(student));
  receive(batch(5, "18"));
  EXPECT_EQ(table("17").dump(), R"({"hidden":true,"spans":[]})");
  receive(batch(6, ""));
  EXPECT_EQ(as_csv(table("17")), "from_s,to_s,watched,rewound,left\n0,5,7.000,0,7\n5,5.2,,,\n");
  EXPECT_EQ(table("18").at("hidden"), true);
  EXPECT_THAT(archive.figures_of(kLecture).totals().at(0).disclosed().at(0).students(), IsEmpty());
  for (const int student : {1, 2, 3, 4, 7}) receive(batch(student));
  archive.file_batches(kNow);
  EXPECT_THAT(marks(), IsEmpty());
}

TEST_F(ViewingArchiveTest, ATrimMakesNoDipAndNoPeak) {
  for (const int student : {1, 2, 3, 4, 5}) {
    receive(batch(student));
    viewings::Batch trimmed = batch(student);
    viewings::Span& span = (*trimmed.mutable_figures(0)->mutable_spans())[0];
    span.set_frames(25);
    span.set_frames_of_part(25);
    span.set_times_of_part(1);
    receive(trimmed);
  }
  EXPECT_EQ(table("17").at("spans").at(0).at("watched"), 10);
  EXPECT_EQ(table("17").at("watched_s"), 30);
}

TEST_F(ViewingArchiveTest, ASpanIsBlankUntilFiveStudentsHaveWatchedThatSpan) {
  const auto watch_the_end = [&](int student) {
    viewings::Batch whole = batch(student);
    auto& spans = *whole.mutable_figures(0)->mutable_spans();
    spans[1] = viewings::Span(spans.at(0));
    receive(whole);
    return table("17").at("spans").at(1);
  };
  for (const int student : {1, 2, 3, 4, 5}) receive(batch(student));
  for (const int student : {1, 1, 1, 1, 1, 2, 3, 4}) {
    EXPECT_EQ(watch_the_end(student).dump(),
              R"({"from_s":5,"left":null,"rewound":null,"to_s":5.2,"watched":null})");
  }
  EXPECT_EQ(watch_the_end(5).at("left"), 9);
}

TEST_F(ViewingArchiveTest, ABatchCountsOnceThroughARepeatARivalOrACrashAtAnyStep) {
  std::uint64_t students = 0;
  for (const bool crashes : {true, false}) {
    for (int step = 0; step < 5; ++step) {
      receive(batch(++students));
      const viewings::Batch last = batch(++students);
      receive(last);
      int left = step;
      objects.before_write = [&] {
        if (left-- != 0) return;
        if (crashes) throw std::runtime_error("crashed");
        other_studio.file_batches(kNow);
      };
      if (crashes) {
        EXPECT_ANY_THROW(archive.file_batches(kNow));
      }
      archive.file_batches(kNow);
      objects.before_write = [] {};
      receive(last);
      archive.file_batches(kNow);
    }
  }
  EXPECT_EQ(table("17").at("spans").at(0).at("watched"), students);
  while (students > 0) EXPECT_THAT(archive.rows_of(students--), SizeIs(1));
}

TEST_F(ViewingArchiveTest, TheLatestRevisionOfARowIsFoundBeforeItIsFiled) {
  receive(batch(1));
  archive.file_batches(kNow);
  receive(batch(1));
  EXPECT_THAT(archive.rows_of(1), ElementsAre(testing::Property(&viewings::Row::revision, 2)));
}

TEST_F(ViewingArchiveTest, AnErasureCoversWhatIsFiledWaitingOrStillAtAnEdge) {
  for (const int student : {1, 65}) receive(batch(student, "17", kNow - kDay));
  archive.file_batches(kNow);
  receive(batch(1));
  // It comes while a studio is filing what it has read before.
  objects.before_write = [&, first = true]() mutable {
    if (!std::exchange(first, false)) return;
    other_studio.erase(1, kNow);
    EXPECT_FALSE(any_file_holds("edge of 1"));
  };
  archive.file_batches(kNow);
  EXPECT_THAT(marks(), SizeIs(1));
  receive(batch(1));
  EXPECT_THAT(archive.rows_of(1), IsEmpty());
  archive.file_batches(kNow);
  EXPECT_FALSE(any_file_holds("edge of 1"));
  EXPECT_THAT(archive.rows_of(65), SizeIs(1));
  receive(batch(1, "17", kNow + 2));
  EXPECT_THAT(archive.rows_of(1), SizeIs(1));
}

TEST_F(ViewingArchiveTest, AnErasureTakesTheStudentsMarkOutOfTheFigures) {
  const std::vector<std::uint32_t> other{viewings::mark_of(2, kLecture)};
  for (const int student : {1, 2}) receive(batch(student));
  archive.file_batches(kNow);
  archive.erase(1, kNow);
  EXPECT_EQ(marks(), other);
  receive(batch(1));
  archive.file_batches(kNow);
  EXPECT_EQ(marks(), other);
  for (const int student : {3, 4, 5, 6}) receive(batch(student));
  EXPECT_EQ(table("17").at("spans").at(0).at("watched"), 7);
}

TEST_F(ViewingArchiveTest, AnErasureLeavesTheMarkOfAnotherStudentWhoseShortMarkIsTheSame) {
  const std::uint32_t mark = viewings::mark_of(1, kLecture);
  std::uint64_t other = 2;
  while (((viewings::mark_of(other, kLecture) ^ mark) & 0xffff) != 0) ++other;
  receive(batch(1));
  archive.file_batches(kNow);
  archive.erase(other, kNow);
  EXPECT_EQ(marks(), std::vector{mark});
}

TEST(Figures, AShortMarkOfAnEarlierReleaseIsStillItsStudents) {
  const std::uint32_t mark = viewings::mark_of(1, 100'000);
  viewings::Figures figures;
  viewings::Span& span = (*figures.mutable_spans())[0];
  span.add_students(mark & 0xffff);
  count_student(span, mark);
  EXPECT_EQ(span.students_size(), 1);
  EXPECT_TRUE(forget_students(figures, {mark}));
}

TEST_F(ViewingArchiveTest, SummariesExpireWhenTheirDaysHaveReallyPassed) {
  receive(batch(1));
  archive.file_batches(kNow + 400 * kDay);
  archive.erase(2, kNow);
  expiry.forget_summaries();
  clocks.wall += 400 * 24h;
  expiry.forget_summaries();
  clocks.wall = kNow * 1s;
  pass(14 * 24h, [&] { expiry.forget_summaries(); });
  EXPECT_THAT(archive.rows_of(1), SizeIs(1));
  pass(2h, [&] { expiry.forget_summaries(); });
  EXPECT_THAT(archive.rows_of(1), IsEmpty());
  pass(22h, [&] { expiry.forget_summaries(); });
  EXPECT_FALSE(any_file_holds("edge of 1") || any_file_holds("erased"));
}

TEST_F(ViewingArchiveTest, FiguresGoAWeekAfterTheirLectureUnlessItWasPutBack) {
  viewings::Batch both = batch(1);
  both.add_figures()->set_lecture(kLecture + 1);
  receive(both);
  archive.file_batches(kNow);
  const media::Catalogue catalogue{.lectures = {{kLecture, std::make_shared<media::Lecture>()}},
                                   .listed = true};
  const auto forget = [&] {
    expiry.forget_lectures({{"a", kLecture}, {"b", kLecture + 1}}, catalogue);
  };
  pass(7 * 24h - 2h, forget);
  EXPECT_THAT(objects.names("figures/"), SizeIs(2));
  pass(2h, forget);
  EXPECT_THAT(objects.names("figures/"), testing::ElementsAre("100000"));
}

TEST_F(ViewingArchiveTest, ABatchThatAReadMissesCountsLaterAndOnce) {
  for (const int student : {1, 2, 3, 4, 5, 6}) receive(batch(student));
  objects.lagging = "viewings/new/" + objects.names("viewings/new/").front();
  const std::string repeat = objects.real->get(objects.lagging).value().bytes;
  EXPECT_EQ(table("17").at("spans").at(0).at("watched"), 5);
  const std::string key = std::exchange(objects.lagging, "");
  for (const int student : {2, 3, 4, 5}) receive(batch(student));
  EXPECT_EQ(table("17").at("spans").at(0).at("watched"), 10);
  EXPECT_THAT(archive.rows_of(1), SizeIs(1));
  objects.put_if(key, repeat, std::nullopt);
  for (const int student : {2, 3, 4, 5, 6}) receive(batch(student));
  EXPECT_EQ(table("17").at("spans").at(0).at("watched"), 15);
}

TEST_F(ViewingArchiveTest, UnreadableFiguresHoldUpNothingElseAndLoseNothing) {
  const fs::path bad = folder.local_folder() / "figures/100000";
  fs::create_directories(bad.parent_path());
  fs::create_symlink(bad, bad);
  for (const int student : {1, 2, 3, 4, 5, 6}) {
    viewings::Batch both = batch(student);
    both.add_figures()->set_lecture(kLecture + 1);
    receive(both);
  }
  EXPECT_ANY_THROW(archive.file_batches(kNow));
  EXPECT_THAT(objects.names("figures/"), SizeIs(2));
  EXPECT_ANY_THROW(archive.erase(1, kNow));
  fs::remove(bad);
  EXPECT_FALSE(any_file_holds("edge of 1"));
  EXPECT_EQ(table("17").at("spans").at(0).at("watched"), 6);
  EXPECT_THAT(objects.names("viewings/new/"), IsEmpty());
}

TEST_F(ViewingArchiveTest, AnErasureCoversWhatAFastClockHasDated) {
  receive(batch(1, "17", kNow + 120));
  archive.file_batches(kNow);
  for (const int student : {1, 2}) archive.erase(student, kNow);
  receive(batch(1, "17", kNow + 120));
  viewings::Batch unsent = batch(2, "17", kNow + 115);
  unsent.set_sent_ms((kNow + 120) * 1000);
  receive(unsent);
  archive.file_batches(kNow);
  EXPECT_FALSE(any_file_holds("edge of"));
}

TEST_F(ViewingArchiveTest, AStudiosSlowClockChangesNoSummary) {
  viewings::Batch sent = batch(1);
  sent.set_sent_ms(kNow * 1000);
  archive.receive(sent, kNow - 30 * kDay);
  EXPECT_THAT(archive.rows_of(1),
              ElementsAre(testing::Property(&viewings::Row::began_ms, kNow * 1000)));
}

TEST_F(ViewingArchiveTest, AnErasureReachesWhatAMoveToABucketLeftInTheFolder) {
  struct Moved : media::MediaFolder {
    using MediaFolder::MediaFolder;
    bool remote() const override { return true; }
  };
  receive(batch(1));
  const Moved moved(folder.local_folder());
  const media::MediaFolder bucket(scratch / "bucket");
  bucket.create();
  const WatchedObjects its_objects(bucket);
  Shelves shelves(moved);
  viewings::Question question;
  question.add_erase(1);
  EXPECT_EQ(ViewingDesk(moved, its_objects, shelves, 14).answer(question).error(), "");
  EXPECT_FALSE(any_file_holds("edge of 1"));
}

TEST_F(ViewingArchiveTest, ARepeatedErasureAlsoCoversWhatEdgesSendLater) {
  archive.repeat({{1, {.time = kNow + 5}}});
  for (const int student : {1, 2}) receive(batch(student));
  archive.file_batches(kNow + 9);
  EXPECT_FALSE(any_file_holds("edge of 1"));
  EXPECT_THAT(marks(), SizeIs(1));
  receive(batch(1, "17", kNow + 9));
  EXPECT_THAT(archive.rows_of(1), SizeIs(1));
}

TEST_F(ViewingArchiveTest, ErasuresAreRepeatedAfterACopy) {
  archive.erase(1, kNow);
  objects.put_if("viewings/01/500000", batch(1).SerializeAsString(), std::nullopt);
  viewings::Batch order;
  order.set_repeat_erasures(true);
  receive(order);
  archive.file_batches(kNow);
  EXPECT_FALSE(any_file_holds("edge of 1"));
}

TEST_F(ViewingArchiveTest, FiguresStayWithTheirRecordingAndCourseEvenThoseOfRelease050) {
  for (const int student : {1, 2, 3}) receive(batch(student));
  for (const int student : {4, 5}) receive(batch(student, ""));
  const nlohmann::json before = table("17");
  EXPECT_EQ(before.at("hidden"), false);
  archive.attribute_figures({.lectures = {{kLecture, std::make_shared<media::Lecture>(lecture)}}});
  lecture.owner = "18";
  lecture.trim = {0, 100};
  EXPECT_EQ(table("17"), before);
  EXPECT_EQ(table("18").at("hidden"), true);
  ++lecture.recording.renditions[0].salt;
  EXPECT_EQ(table("17").at("hidden"), true);
}

TEST_F(ViewingArchiveTest, FiguresOfRelease050StayWithTheRecordingOfALectureInTheBin) {
  for (const int student : {1, 2, 3, 4, 5}) receive(batch(student, ""));
  archive.file_batches(kNow);
  archive.attribute_figures({.binned = {{kLecture, std::make_shared<media::Lecture>(lecture)}}});
  EXPECT_EQ(table("17").at("hidden"), false);
  ++lecture.recording.renditions[0].salt;
  EXPECT_EQ(table("17").at("hidden"), true);
}

TEST_F(ViewingArchiveTest, AnOldSummaryIsShownForAsLongAsItIsStored) {
  receive(batch(1, "17", kNow - 20 * kDay));
  archive.file_batches(kNow);
  pass(15 * 24h, [&] {
    expiry.forget_summaries();
    EXPECT_NE(archive.rows_of(1).empty(), any_file_holds("edge of 1"));
  });
  EXPECT_FALSE(any_file_holds("edge of 1"));
}

// journal/bugs/upgrade-keeps-expired-summaries.md. It should be gone after its fourteenth day.
TEST_F(ViewingArchiveTest, KnownBugASummaryThatNoStudioHasCountedBeginsItsDaysAgain) {
  receive(batch(1, "17", kNow - 13 * kDay));
  archive.file_batches(kNow - 13 * kDay);
  pass(3 * 24h, [&] { expiry.forget_summaries(); });
  EXPECT_THAT(archive.rows_of(1), SizeIs(1)) << "the bug no longer shows";
}

TEST_F(ViewingArchiveTest, AnErasureOfWhatAFastClockHasDatedSparesLaterViewings) {
  receive(batch(1, "17", kNow + 20 * kDay));
  archive.erase(1, kNow);
  for (const std::int64_t began : {kNow + 20 * kDay, kNow + 5}) receive(batch(1, "17", began));
  archive.file_batches(kNow + 5);
  EXPECT_THAT(archive.rows_of(1),
              ElementsAre(testing::Property(&viewings::Row::began_ms, (kNow + 5) * 1000)));
}

TEST_F(ViewingArchiveTest, ADamagedBatchHoldsUpNoOther) {
  objects.put_if("viewings/new/0", "\xff", std::nullopt);
  receive(batch(1));
  archive.file_batches(kNow);
  EXPECT_THAT(objects.names("viewings/new/"), IsEmpty());
  EXPECT_THAT(archive.rows_of(1), SizeIs(1));
}

TEST_F(ViewingArchiveTest, TwoReadingsOfTheFiguresDifferByFiveStudentsOrNone) {
  for (const int student : {1, 2, 3, 4, 5, 6}) {
    receive(batch(student));
    archive.file_batches(kNow);
  }
  const nlohmann::json before = table("17");
  EXPECT_EQ(before.at("spans").at(0).at("watched"), 6) << "a first reading holds nobody back";
  for (const int student : {7, 7, 7, 7, 7, 8, 9, 1}) {
    receive(batch(student));
    EXPECT_EQ(table("17"), before);
  }
  receive(batch(10));
  EXPECT_EQ(table("17").at("spans").at(0).at("watched"), 15);
}

TEST_F(ViewingArchiveTest, ALibraryThatTakesNoWritesShowsTheFiguresThatWereSeenBefore) {
  const auto watch_then_refuse_writes = [&] {
    for (const int student : {1, 2, 3, 4, 5}) receive(batch(student));
    archive.file_batches(kNow);
    objects.before_write = [] { throw std::runtime_error("read-only"); };
  };
  const auto read = [&] {
    return figure_table(archive.disclose_figures(kLecture, lecture, "17"), lecture, "17");
  };
  watch_then_refuse_writes();
  EXPECT_THROW(read(), std::runtime_error) << "it must not say that too few have watched";
  objects.before_write = [] {};
  const nlohmann::json before = read();
  watch_then_refuse_writes();
  EXPECT_EQ(read(), before);
  objects.before_write = [] {};
  EXPECT_EQ(read().at("spans").at(0).at("watched"), 10);
}

}  // namespace
}  // namespace convoy::studio
