#include "roles/edge/figures/viewing_log.h"

#include <gmock/gmock.h>

namespace convoy {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

class ViewingLogTest : public ::testing::Test {
 protected:
  ViewingLogTest() {
    viewer.link = 1;
    viewer.grant.courses = {"16", "17"};
    viewer.group = {.lecture = 100'000};
    viewer.lecture = {.frames = 90'000, .courses = {"17", "18"}};
    log.on_play(now, viewer, {.lecture = 100'000});
  }

  viewings::Batch take() { return log.take(now, 1000s); }

  // Frames, rewinds and leavers.
  std::map<int, std::tuple<int, int, int>> take_spans() {
    std::map<int, std::tuple<int, int, int>> spans;
    const viewings::Batch batch = take();
    EXPECT_EQ(batch.figures().at(0).course(), "17");
    for (const auto& [index, span] : batch.figures(0).spans())
      spans[static_cast<int>(index)] = {span.frames(), span.rewinds(), span.leavers()};
    return spans;
  }

  Time now{1h};
  Viewer viewer;
  ViewingLog log;
};

TEST_F(ViewingLogTest, CountsFramesAndRewindsAndALeaverOnlyOnceTheyHaveGone) {
  log.on_seen(now, viewer, {.runs = {100, 300, 298, 310, 0, 10}});
  EXPECT_THAT(take_spans(), ElementsAre(Pair(0, FieldsAre(35, 1, 0)), Pair(1, FieldsAre(125, 0, 0)),
                                        Pair(2, FieldsAre(62, 0, 0))));
  log.on_seen(now, viewer, {.after = 10, .runs = {500, 625}});
  EXPECT_THAT(take_spans(), ElementsAre(Pair(4, FieldsAre(125, 0, 0))));
  log.on_close(viewer.link);
  EXPECT_THAT(take_spans(), ElementsAre(Pair(4, FieldsAre(0, 0, 1))));
  EXPECT_THAT(take().figures(), IsEmpty());
}

TEST_F(ViewingLogTest, OneWhoComesBackIsNoLeaverAndOneWhoFinishesCountsOnce) {
  log.on_seen(now, viewer, {.after = 10, .runs = {89'990, 90'000}});
  EXPECT_THAT(take_spans(),
              ElementsAre(Pair(0, FieldsAre(0, 0, -1)), Pair(719, FieldsAre(10, 0, 1))));
  log.on_close(viewer.link);
  EXPECT_THAT(take().figures(), IsEmpty());
}

TEST_F(ViewingLogTest, ASpanThatIsTrimmedCountsByWhatIsLeftOfIt) {
  viewer.lecture.first = 100;
  viewer.lecture.frames = 300;
  log.on_seen(now, viewer, {.runs = {100, 275}});
  const viewings::Batch batch = take();
  std::map<int, std::pair<int, double>> parts;
  for (const auto& [index, span] : batch.figures(0).spans())
    parts[static_cast<int>(index)] = {span.frames_of_part(), span.times_of_part()};
  EXPECT_THAT(parts,
              ElementsAre(Pair(0, Pair(25, 1)), Pair(1, Pair(0, 0)), Pair(2, Pair(25, 0.5))));
}

TEST_F(ViewingLogTest, CountsNothingThatCannotHaveBeenShown) {
  log.on_seen(now, viewer, {.runs = {0, 90'000, 50, 40, 95'000, 96'000, 89'990, ~Frame{0}}});
  EXPECT_THAT(take_spans(), ElementsAre(Pair(719, FieldsAre(10, 0, 1))));
}

TEST_F(ViewingLogTest, AStudentCountsOnceAndOnlyInTheSpansThatTheyWatch) {
  log.on_seen(now, viewer, {.runs = {0, 200, 130, 200}});
  ++viewer.grant.proof.student;
  log.on_seen(now, viewer, {.runs = {0, 10}});
  const viewings::Batch batch = take();
  EXPECT_EQ(batch.figures(0).spans().at(0).students_size(), 2);
  EXPECT_THAT(
      batch.figures(0).spans().at(1).students(),
      ElementsAre(viewings::mark_of(viewer.grant.proof.student - 1, viewer.group->lecture)));
}

TEST_F(ViewingLogTest, ATeacherHasASummaryButIsInNoFigure) {
  viewer.grant.teacher = true;
  log.on_seen(now, viewer, {.runs = {0, 10}});
  const viewings::Batch batch = take();
  EXPECT_THAT(batch.figures(), IsEmpty());
  EXPECT_EQ(batch.rows_size(), 1);
}

TEST_F(ViewingLogTest, AMadeUpStudentIsInNoFigure) {
  viewer.grant.made_up = true;
  log.on_seen(now, viewer, {.runs = {0, 10}});
  EXPECT_THAT(take().figures(), IsEmpty());
}

TEST_F(ViewingLogTest, FiguresNameTheRecordingAndTheOwnerOfTheirTime) {
  viewer.grant.courses.clear();
  for (const char* owner : {"17", "18", "18"}) {
    viewer.lecture.owner = owner;
    ++viewer.lecture.untrimmed_recording;
    log.on_seen(now, viewer, {.runs = {0, 10}});
  }
  std::vector<std::pair<std::string, std::uint32_t>> names;
  for (const viewings::Batch batch = take(); const auto& figures : batch.figures())
    names.emplace_back(figures.course(), figures.recording());
  EXPECT_THAT(names, ElementsAre(Pair("17", 1), Pair("18", 2), Pair("18", 3)));
}

TEST_F(ViewingLogTest, ARowIsSentAgainForTroubleAndAtTheEndButNotForEachSave) {
  log.on_seen(now, viewer, {.runs = {0, 1}, .starts = {90ms}});
  now += 1min;
  EXPECT_EQ(take().rows().at(0).began_ms(), 940'000);
  log.on_seen(now, viewer, {.after = 1, .runs = {1, 126}});
  EXPECT_THAT(take().rows(), IsEmpty());
  now += 1min;
  EXPECT_EQ(take().rows_size(), 1);
  log.on_seen(now, viewer, {.freezes = {2s}});
  EXPECT_EQ(take().rows().at(0).frozen_ms(), 2000);
  log.on_told(now, viewer, wire::Refused{.cause = wire::Cause::kNoStreamServer});
  EXPECT_EQ(take().rows().at(0).refusals().at("no_stream_server"), 1);
  log.on_play(now, viewer, {.lecture = 100'000, .waited = 21s});
  EXPECT_EQ(take().rows().at(0).longest_wait_ms(), 21'000);
  log.on_seen(now, viewer, {.after = 126, .runs = {126, 130}});
  log.on_close(viewer.link);
  EXPECT_EQ(take().rows().at(0).frames().at(0), 130);
}

TEST_F(ViewingLogTest, RowsThatNoStudioTakesAreBounded) {
  for (viewer.link = 2; viewer.link < ViewingLog::kMostRows + 5; ++viewer.link) {
    log.on_play(now, viewer, {.waited = 2s});
  }
  EXPECT_EQ(take().rows_size(), ViewingLog::kMostRows);
  EXPECT_EQ(log.dropped_rows(), 3);
}

}  // namespace
}  // namespace convoy
