#include "protocol/routing/load_report.h"

#include <gtest/gtest.h>

#include "base/core/random.h"
#include "protocol/routing/control_link.h"

namespace convoy {
namespace {

constexpr Frame kFrames = 90'000;

std::vector<StreamSample> scattered(int count, LectureId lectures) {
  Random random(1);
  std::vector<StreamSample> streams;
  streams.reserve(count);
  for (int index = 0; index < count; ++index) {
    streams.push_back({.group = {static_cast<LectureId>(random_below(random, lectures))},
                       .lecture_frames = kFrames,
                       .position = static_cast<double>(random_below(random, kFrames)),
                       .viewers = 1});
  }
  return streams;
}

TEST(LoadReport, StaysSmallWhateverTheEdgeCarries) {
  for (const LectureId lectures : {1, 24, 100, 12'000}) {
    const LoadReport report = summarise_load(5s, {}, scattered(50'000, lectures));
    EXPECT_EQ(report.receiving, 50'000);
    EXPECT_LT(control::encode(report).ByteSizeLong(), 2000) << lectures;
  }
}

TEST(LoadReport, KeepsEveryViewerOfABusyGroupOverTheLink) {
  const NodeLoad load{.used = 3100, .indicators = {.admitted = 5, .unsaved = 9}};
  const LoadReport sent = summarise_load(5s, load, scattered(3000, 1));
  const LoadReport heard = control::decode(control::encode(sent)).value_or(LoadReport{});
  EXPECT_EQ(heard.load.used, 3100);
  EXPECT_EQ(heard.load.indicators.unsaved, 9);
  ASSERT_EQ(heard.groups.size(), 1);
  std::uint32_t viewers = 0;
  for (const Crowd& crowd : heard.groups[0].crowds) viewers += crowd.viewers;
  EXPECT_EQ(viewers, 3000);
  EXPECT_EQ(heard.groups[0].crowds.back().phase, sent.groups[0].crowds.back().phase);
}

TEST(LoadReport, KeepsWhatAMachinesBudgetNeedsOverTheLink) {
  const NodeLoad load{.used = 9, .use = {.machine = 1, .quota = {7, 2.5}}, .unfed = 4};
  const NodeLoad heard =
      control::decode(control::encode(LoadReport{load})).value_or(LoadReport{}).load;
  EXPECT_EQ(heard.use.quota.group, 7);
  EXPECT_EQ(heard.use.quota.cores, 2.5);
  EXPECT_EQ(heard.unfed, 4);
}

TEST(LoadReport, NamesClassesAndTheNewestCrowdOverTheLink) {
  std::vector<StreamSample> streams = scattered(100, 1);
  for (const auto& [position, age] :
       {std::pair{89'990.0, 900ms}, {5, 100ms}, {9, 1000ms}, {900, 0ms}}) {
    streams.push_back(
        {.lecture_frames = kFrames, .position = position, .viewers = kSmallestClass, .age = age});
  }
  const LoadReport heard =
      control::decode(control::encode(summarise_load(0s, {}, streams))).value_or(LoadReport{});
  ASSERT_EQ(heard.groups.size(), 1);
  EXPECT_EQ(heard.groups[0].classes.size(), 4);
  EXPECT_EQ(heard.groups[0].rush.phase, 89'990);
  EXPECT_EQ(heard.groups[0].rush.viewers, 2 * kSmallestClass);
}

TEST(LoadReport, TellsOfTheBusierRecordingOfALectureThatWasJustTrimmed) {
  std::vector<StreamSample> streams = scattered(100, 1);
  streams.push_back({.lecture_frames = kFrames / 2, .viewers = 20});
  const auto heard = control::decode(control::encode(summarise_load(5s, {}, streams)));
  ASSERT_TRUE(heard);
  ASSERT_EQ(heard->groups.size(), 1);
  EXPECT_EQ(heard->groups[0].frames, kFrames);
  EXPECT_EQ(heard->receiving, 120);
}

TEST(LoadReport, IsRefusedWithACrowdOutsideTheLecture) {
  control::Report message = control::encode(summarise_load(5s, {}, scattered(10, 1)));
  message.mutable_groups(0)->set_phase_steps(3, kFrames);
  EXPECT_FALSE(control::decode(message));
}

}  // namespace
}  // namespace convoy
