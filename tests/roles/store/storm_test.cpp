#include "roles/store/storm.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <future>
#include <iostream>

#include "roles/store/cluster.h"
#include "roles/store/history.h"
#include "roles/store/planted_bugs.h"

namespace convoy::testing {
namespace {

using store::Bug;

std::uint32_t setting(const char* name, std::uint32_t fallback) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoul(text) : fallback;
}

// On two threads, as these are the longest tests under the sanitizers.
std::vector<StormResult> results_of(Workload workload, std::uint32_t first, std::uint32_t seeds) {
  std::vector<StormResult> results(seeds);
  const auto run_every_other = [&](std::uint32_t index) {
    for (; index < seeds; index += 2) results[index] = run_storm(first + index, workload);
  };
  auto odd = std::async(std::launch::async, run_every_other, 1);
  run_every_other(0);
  odd.get();
  return results;
}

void run_storms(Workload workload, std::uint32_t seeds) {
  const std::uint32_t first = setting("STORE_FIRST_SEED", 1);
  std::size_t answered = 0;
  std::size_t kept = 0;
  std::size_t disks_lost = 0;
  std::size_t disks_damaged = 0;
  std::size_t second_disks = 0;
  std::size_t growths = 0;
  std::size_t layout_changes = 0;
  const std::vector<StormResult> results = results_of(workload, first, seeds);
  for (std::uint32_t seed = first; seed < first + seeds; ++seed) {
    const StormResult& result = results[seed - first];
    EXPECT_THAT(result.violations, ::testing::IsEmpty())
        << "replay with STORE_FIRST_SEED=" << seed << " STORE_SEEDS=1 SPDLOG_LEVEL=info";
    answered += result.answered;
    kept += result.kept;
    disks_lost += result.disks_lost;
    disks_damaged += result.disks_damaged;
    second_disks += result.second_disks;
    growths += result.growths;
    layout_changes += result.layout_number - 1;
  }
  std::cout << answered << " answers, " << kept << " kept saves, " << disks_lost << " lost disks, "
            << disks_damaged << " damaged ones, " << second_disks << " of them a shard's second, "
            << layout_changes << " layout changes, " << growths << " growths\n";
  EXPECT_GT(answered, 100 * seeds);
  EXPECT_EQ(kept > 10 * seeds,
            workload != Workload::kRecords && workload != Workload::kRecordsUnderRareFaults);
}

TEST(Storm, NoSeedLosesAPositionOrReadsAStaleOne) {
  run_storms(Workload::kRecords, setting("STORE_SEEDS", 300));
}

TEST(Storm, NoSeedLosesAKeptPlace) {
  run_storms(Workload::kPlaces, (setting("STORE_SEEDS", 300) + 1) / 2);
}

TEST(Storm, NoHungDiskPushesOutTheWrongPlace) {
  run_storms(Workload::kCrowdedPlaces, (setting("STORE_SEEDS", 300) + 2) / 3);
}

TEST(Storm, NoStepOfAClockLosesAPlace) {
  run_storms(Workload::kPlacesUnderClockSteps, (setting("STORE_SEEDS", 300) + 2) / 3);
}

TEST(Storm, NoCutLogHungDiskOrOrderlyStopLosesAPosition) {
  run_storms(Workload::kRecordsUnderRareFaults, (setting("STORE_SEEDS", 300) + 2) / 3);
}

TEST(Storm, ASeedReplaysExactly) {
  EXPECT_EQ(run_storm(7).fingerprint, run_storm(7).fingerprint);
  EXPECT_NE(run_storm(7).fingerprint, run_storm(9).fingerprint);
}

struct Catch {
  const char* name;
  Bug bug;
  std::uint32_t seed;
  Workload workload = Workload::kRecords;
};

void PrintTo(const Catch& known, std::ostream* out) { *out << known.name; }

class PlantedBug : public ::testing::TestWithParam<Catch> {
 protected:
  void SetUp() override { store::planted_bug = GetParam().bug; }
  void TearDown() override { store::planted_bug = Bug::kNone; }
};

// Any change to the store gives a seed another course, so the search goes on from the recorded one,
// among the seeds that have shards of the same size.
TEST_P(PlantedBug, IsCaught) {
  const auto [name, bug, recorded, workload] = GetParam();
  // A store that merely stalls would not count.
  const auto symptom = ::testing::Contains(
      ::testing::HasSubstr(bug == Bug::kIgnoreRivalProposals ? "two meanings" : " after "));
  for (std::uint32_t seed = recorded; seed < recorded + 3000; seed += 3) {
    if (!::testing::Value(run_storm(seed, workload).violations, symptom)) continue;
    if (seed != recorded) std::cout << "record seed " << seed << " for " << name << '\n';
    return;
  }
  FAIL() << "no seed caught it";
}

const Catch kCatches[] = {
    {"AcknowledgeAfterOne", Bug::kAcknowledgeAfterOne, 1},
    {"SkipCatchUp", Bug::kSkipCatchUp, 56},
    {"IgnoreCrashVectors", Bug::kIgnoreCrashVectors, 1960},
    {"SkipWriteBack", Bug::kSkipWriteBack, 124},
    {"AcceptOldLayout", Bug::kAcceptOldLayout, 7},
    {"WriteOnlyToOldShard", Bug::kWriteOnlyToOldShard, 7},
    {"IgnoreRivalProposals", Bug::kIgnoreRivalProposals, 428},
    {"IgnoreGaps", Bug::kIgnoreGaps, 2296},
    {"CopyTwoOfFive", Bug::kCopyTwoOfFive, 1443},
    {"CopyEmptyPeers", Bug::kCopyEmptyPeers, 291},
    {"TrustNewcomers", Bug::kTrustNewcomers, 4226},
    {"PlacesAnswerEarly", Bug::kNone, 6, Workload::kPlacesWithEarlyAnswers},
    {"PlacesWriteOnlyToOldShard", Bug::kWriteOnlyToOldShard, 7, Workload::kPlaces},
    {"PlacesCopyTwoOfFive", Bug::kCopyTwoOfFive, 666, Workload::kPlaces},
    {"PlacesTrustNewcomers", Bug::kTrustNewcomers, 6914, Workload::kPlaces},
    {"BelieveClockJumps", Bug::kBelieveClockJumps, 7, Workload::kPlacesUnderClockSteps},
    {"AwaitHungDisks", Bug::kAwaitHungDisks, 3, Workload::kRecordsUnderRareFaults},
    {"TrustCutLogs", Bug::kTrustCutLogs, 33, Workload::kRecordsUnderRareFaults},
};

INSTANTIATE_TEST_SUITE_P(Storm, PlantedBug, ::testing::ValuesIn(kCatches),
                         ::testing::PrintToStringParamName());

TEST(History, ObjectsToLostStaleAndInventedRecords) {
  for (const std::optional<PositionRecord>& answer :
       {std::optional<PositionRecord>(), {record(1)}, {record(2, 7)}, {record(3)}}) {
    History history;
    history.begin(key(1), record(1))({}, {true, record(1)});
    history.begin(key(1), record(2))({}, {true, record(2)});
    ASSERT_THAT(history.violations(), ::testing::IsEmpty());
    history.begin(key(1), std::nullopt)({}, {true, answer});
    EXPECT_EQ(history.violations().size(), 1);
  }
}

}  // namespace
}  // namespace convoy::testing
