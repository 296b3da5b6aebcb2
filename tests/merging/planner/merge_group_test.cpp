#include "merging/planner/merge_group.h"

#include <gmock/gmock.h>

#include <cmath>
#include <map>

namespace convoy {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr Frame kFrames = 90'000;
constexpr Time kStart{1000s};

class MergeGroupTest : public testing::Test {
 protected:
  // With no delay to cover, the limit is the same both ways.
  static PlannerSettings settings(const char* policy) {
    return {.policy = policy, .steering_limit = 0.04, .max_lead = 0s, .delay = 0s};
  }

  Time advance(Duration elapsed) {
    std::vector<MergeOrder> orders;
    const Time next = group_->advance(kStart + elapsed, orders);
    for (const MergeOrder& order : orders) {
      if (const auto* steer = std::get_if<Steer>(&order)) {
        steers_[steer->stream] = *steer;
      } else {
        merges_.emplace_back(std::get<Merge>(order).kept, std::get<Merge>(order).dropped);
      }
    }
    return next;
  }

  std::unique_ptr<MergeGroup> group_ =
      std::make_unique<MergeGroup>(settings("convoy"), kFrames, kNormalSpeed);
  std::map<StreamId, Steer> steers_;
  std::vector<std::pair<StreamId, StreamId>> merges_;
};

TEST_F(MergeGroupTest, AGroupOfOneIsIdle) {
  for (const std::string policy : {"convoy", "none", "snapshot", "s2"}) {
    group_ = std::make_unique<MergeGroup>(settings(policy.c_str()), kFrames, kNormalSpeed);
    group_->add(kStart, 1, 0, 1);
    EXPECT_EQ(advance(0s), kNever) << policy;
    EXPECT_TRUE(steers_.empty()) << policy;
  }
}

TEST_F(MergeGroupTest, TwoStreamsMeetOnTimeAndTheLargerIsKept) {
  group_->add(kStart, 1, 150, 1);
  group_->add(kStart, 2, 100, 5);
  EXPECT_EQ(advance(0s), kStart + 25s);
  EXPECT_EQ(steers_[1].drift, -0.04);
  EXPECT_EQ(steers_[2].drift, 0.04);

  EXPECT_EQ(advance(100s), kNever);
  EXPECT_THAT(merges_, ElementsAre(Pair(2, 1)));
  EXPECT_EQ(steers_[2].at, kStart + 25s);
  EXPECT_NEAR(steers_[2].position, 750, 1e-6);
  EXPECT_EQ(steers_[2].drift, 0);
}

TEST_F(MergeGroupTest, DoubleSpeedClosesAGapInHalfTheTime) {
  group_ = std::make_unique<MergeGroup>(settings("convoy"), kFrames, 200);
  group_->add(kStart, 1, 150, 1);
  group_->add(kStart, 2, 100, 1);
  EXPECT_EQ(advance(0s), kStart + 12500ms);
}

TEST_F(MergeGroupTest, StreamsAtOnePositionMergeAtOnceUnlessThePolicyIsNone) {
  for (const std::string& policy : policy_names()) {
    group_ = std::make_unique<MergeGroup>(settings(policy.c_str()), kFrames, kNormalSpeed);
    merges_.clear();
    for (StreamId id = 1; id <= 500; ++id) group_->add(kStart, id, 777, 1);
    advance(0s);
    EXPECT_EQ(merges_.size(), policy == "none" ? 0 : 499) << policy;
  }
}

TEST_F(MergeGroupTest, StreamsThatCannotMeetBeforeTheEndStayAtNominal) {
  group_->add(kStart, 1, 89'000, 1);
  group_->add(kStart, 2, 88'900, 1);
  EXPECT_EQ(advance(0s), kNever);
  EXPECT_TRUE(steers_.empty());
}

TEST_F(MergeGroupTest, NobodyRunsSlowForADistantChaser) {
  group_->add(kStart, 1, 2500, 1);
  group_->add(kStart, 2, 0, 1);
  advance(0s);
  EXPECT_EQ(steers_[1].drift, 0);
  EXPECT_EQ(steers_[2].drift, 0.04);
  advance(2499s);
  EXPECT_TRUE(merges_.empty());
  advance(2501s);
  EXPECT_EQ(merges_.size(), 1);
}

TEST_F(MergeGroupTest, AmongSparseStreamsACrowdIsPreferredToANearerLoneViewer) {
  for (const std::size_t viewers_behind : {1, 2}) {
    group_ = std::make_unique<MergeGroup>(settings("convoy"), kFrames, kNormalSpeed);
    group_->add(kStart, 1, 2000, 5);
    group_->add(kStart, 2, 1000, 5);
    group_->add(kStart, 3, 500, viewers_behind);
    advance(0s);
    EXPECT_EQ(steers_[2].drift, viewers_behind == 1 ? 0.04 : -0.04);
  }
}

TEST_F(MergeGroupTest, MessagesGrowWithTheAudienceAndTheGap) {
  const auto batches = [&](std::size_t viewers, double gap_seconds) {
    group_ = std::make_unique<MergeGroup>(PlannerSettings{}, kFrames, kNormalSpeed);
    group_->add(kStart, 1, 1000 + 25 * gap_seconds, viewers);
    group_->add(kStart, 2, 1000, viewers);
    advance(0s);
    return std::pair(steers_[1].batch, steers_[2].batch);
  };
  EXPECT_THAT(batches(1, 2), Pair(1, 1));
  EXPECT_NEAR(steers_[1].drift, -0.022, 1e-4);
  EXPECT_NEAR(steers_[2].drift, 0.045, 1e-4);
  EXPECT_THAT(batches(1, 60), Pair(12, 12));
  EXPECT_THAT(batches(2, 15), Pair(3, 12));
  EXPECT_THAT(batches(4, 12), Pair(4, 12));
  EXPECT_THAT(batches(100, 2), Pair(8, 12));
  EXPECT_NEAR(steers_[1].drift, 0.006, 1e-3);
  EXPECT_NEAR(steers_[2].drift, 0.043, 1e-3);
}

TEST_F(MergeGroupTest, AShortChaseHasFullSpeedBetweenFarNeighboursAndAfterAHurry) {
  group_ = std::make_unique<MergeGroup>(PlannerSettings{}, kFrames, kNormalSpeed);
  StreamId id = 0;
  for (const double position : {30'007, 30'000, 15'000, 45'000}) {
    group_->add(kStart, ++id, position, 1);
  }
  advance(0s);
  EXPECT_NEAR(steers_[1].drift, -0.022, 1e-4);
  EXPECT_NEAR(steers_[2].drift, 0.0448, 1e-4);
  group_->set_needs(kStart + 1s, 1, {.hurried = true});
  advance(1s);
  group_->set_needs(kStart + 2s, 1, {});
  advance(2s);
  EXPECT_NEAR(steers_[1].drift, -0.022, 1e-4);
}

TEST_F(MergeGroupTest, AShortChaseHasLongMessagesIfItJoinsACrowd) {
  group_ = std::make_unique<MergeGroup>(PlannerSettings{}, kFrames, kNormalSpeed);
  group_->add(kStart, 1, 1000, 1);
  group_->add(kStart, 2, 1025, 100);
  advance(0s);
  EXPECT_EQ(steers_[1].batch, 12);
  EXPECT_NEAR(steers_[1].drift, 0.043, 1e-3);
}

TEST_F(MergeGroupTest, NearThePromisedFractionACrowdEarnsNoLongerMessages) {
  const auto chasers_batch = [&](std::size_t viewers) {
    group_ = std::make_unique<MergeGroup>(PlannerSettings{}, kFrames, kNormalSpeed);
    group_->add(kStart, 1, 1000, viewers);
    group_->add(kStart, 2, 1007, viewers);
    advance(0s);
    return steers_[1].batch;
  };
  EXPECT_EQ(chasers_batch(60), 4);
  EXPECT_EQ(chasers_batch(200), 12);
}

TEST_F(MergeGroupTest, AStreamWithNoMergeInSightRunsFastUnlessItHasNoBrake) {
  const auto course = [&](double bytes_per_second, const Needs& needs) {
    group_ = std::make_unique<MergeGroup>(for_video({}, bytes_per_second), kFrames, kNormalSpeed);
    group_->add(kStart, 1, 0, 1, 1, needs);
    advance(0s);
    return std::pair<int, int>(steers_[1].batch, std::lround(1000 * steers_[1].drift));
  };
  EXPECT_THAT(course(3200, {}), Pair(12, 26));
  EXPECT_THAT(course(187'500, {}), Pair(5, 26));
  EXPECT_THAT(course(3200, {.unbraked = true}), Pair(5, 0));
  EXPECT_THAT(course(3200, {.rough = true}), Pair(5, 26));
}

TEST_F(MergeGroupTest, AStreamIsSteeredForWhatItsAudienceNeeds) {
  group_ = std::make_unique<MergeGroup>(PlannerSettings{}, kFrames, kNormalSpeed);
  group_->add(kStart, 1, 1150, 1);
  group_->add(kStart, 2, 1000, 1);
  Duration now{};
  const auto drifts_with = [&](const Needs& needs) {
    advance(now += 1s);
    for (const StreamId id : {1, 2}) group_->set_needs(kStart + now, id, needs);
    advance(now);
    return std::pair<int, int>(std::lround(1000 * steers_[1].drift),
                               std::lround(1000 * steers_[2].drift));
  };
  EXPECT_THAT(drifts_with({}), Pair(-22, 45));
  EXPECT_THAT(drifts_with({.unbraked = true}), Pair(-22, 17));
  EXPECT_THAT(drifts_with({.lagging = true}), Pair(-22, 21));
  EXPECT_THAT(drifts_with({.rough = true}), Pair(-12, 45));
  EXPECT_THAT(drifts_with({.hurried = true}), Pair(26, 45));
}

TEST_F(MergeGroupTest, FrugalStreamsSendFiveFramesAMessageAndStillSteer) {
  for (const auto& [lead, chasers_batch, chasers_drift] :
       {std::tuple(kShortLead, 5, 0.037), std::tuple(kLongestLead, 12, 0.043)}) {
    group_ = std::make_unique<MergeGroup>(PlannerSettings{.max_lead = lead}, kFrames, kNormalSpeed);
    group_->add(kStart, 1, 1150, 1);
    group_->add(kStart, 2, 1000, 1);
    advance(0s);
    for (const StreamId stream : {1, 2}) group_->set_needs(kStart + 1s, stream, {.frugal = true});
    advance(1s);
    EXPECT_EQ(steers_[1].batch, 5);
    EXPECT_EQ(steers_[2].batch, chasers_batch);
    EXPECT_NEAR(steers_[1].drift, -0.006, 5e-4);
    EXPECT_NEAR(steers_[2].drift, chasers_drift, 5e-4);
  }
}

TEST_F(MergeGroupTest, MessagesAreLongerWhileTheAudienceGrows) {
  const auto chasers_batch = [&](Duration between_arrivals) {
    group_ = std::make_unique<MergeGroup>(PlannerSettings{}, kFrames, kNormalSpeed);
    group_->add(kStart, 1, 2000, 1);
    group_->add(kStart, 2, 1000, 1);
    advance(0s);
    for (const StreamId id : {1, 2}) group_->remove(kStart + between_arrivals, id);
    for (const StreamId id : {3, 4, 5}) group_->add(kStart + between_arrivals, id, id * 150, 1);
    advance(between_arrivals);
    return steers_[3].batch;
  };
  EXPECT_EQ(chasers_batch(5s), 8);
  EXPECT_EQ(chasers_batch(200s), 3);
}

TEST_F(MergeGroupTest, AdvisesViewersToWaitForTheNearerCompany) {
  const auto wait = [&](std::size_t viewers, double behind, double ahead, double place = 1000) {
    group_ = std::make_unique<MergeGroup>(PlannerSettings{}, kFrames, kNormalSpeed);
    group_->add(kStart, 1, 25 * (place - behind), 1);
    group_->add(kStart, 2, 25 * place, viewers);
    group_->add(kStart, 3, 25 * (place + ahead), 1);
    advance(0s);
    return group_->wait_for_company(kStart, 2);
  };
  EXPECT_EQ(wait(1, 300, 30), 250s);
  EXPECT_EQ(wait(1, 40, 30), 0s);
  EXPECT_EQ(wait(1, 900, 200), 0s);
  EXPECT_EQ(wait(1, 300, 30, /*place=*/3500), 0s);
  EXPECT_EQ(wait(3, 42, 30), 45s);
  EXPECT_EQ(wait(4, 42, 30), std::nullopt);
}

TEST_F(MergeGroupTest, AStreamRemovedJustAfterAnUnreportedMeetingIsNotMerged) {
  group_->add(kStart, 1, 150, 9);
  group_->add(kStart, 2, 100, 1);
  advance(0s);
  group_->remove(kStart + 26s, 1);
  EXPECT_EQ(advance(26s), kNever);
  EXPECT_TRUE(merges_.empty());
  EXPECT_EQ(steers_[2].drift, 0);
}

TEST_F(MergeGroupTest, AStreamCanChangeOrLeaveBeforeItsFirstAdvance) {
  for (StreamId id : {1, 2, 3}) group_->add(kStart, id, 100, 1);
  group_->remove(kStart, 1);
  group_->remove(kStart, 99);
  group_->set_viewers(2, 7);
  advance(0s);
  EXPECT_THAT(merges_, ElementsAre(Pair(2, 3)));
}

TEST_F(MergeGroupTest, NamesTheNextStreamOnlyIfItIsSureToPassInTime) {
  group_->add(kStart, 1, 1000, 1);
  group_->add(kStart, 2, 40'000, 1);
  advance(0s);
  EXPECT_EQ(group_->next_to_pass(kStart, 40'240, 10'001ms), 2);
  EXPECT_EQ(group_->next_to_pass(kStart, 40'245, 10s), std::nullopt);
  EXPECT_EQ(group_->next_to_pass(kStart, 40'240, 1h, 2), 1);
  EXPECT_EQ(group_->next_to_pass(kStart, 999, 1h), std::nullopt);
  EXPECT_EQ(group_->next_to_pass(kStart + 11s, 40'240, 10s), std::nullopt);
}

TEST_F(MergeGroupTest, ALoneStreamSendsWholeFramesAheadAtNominal) {
  group_ = std::make_unique<MergeGroup>(PlannerSettings{"convoy", 0.04, 190ms}, kFrames, 100);
  group_->add(kStart, 1, 0, 1);
  EXPECT_EQ(advance(0s), kNever);
  EXPECT_EQ(steers_[1].drift, 0);
  EXPECT_EQ(steers_[1].batch, 5);
}

TEST(PlannerSettings, RefusesWhatIsOutOfRange) {
  for (const PlannerSettings& bad : std::vector<PlannerSettings>{{.policy = "best"},
                                                                 {.steering_limit = 0},
                                                                 {.steering_limit = 0.051},
                                                                 {.steering_limit = NAN},
                                                                 {.max_lead = 441ms},
                                                                 {.delay = 401ms},
                                                                 {.tuning = {.period = 0}},
                                                                 {.tuning = {.horizon = -1}}}) {
    EXPECT_THROW(MergeGroup(bad, kFrames, kNormalSpeed), std::invalid_argument);
  }
}

}  // namespace
}  // namespace convoy
