#include "tools/check/scripted_viewer.h"

namespace convoy::check {
namespace {

class Resume : public ScriptedViewer {
 protected:
  void continue_at(Frame frame) {
    now += 1s;
    next = frame;
    play(std::nullopt);
  }
};

TEST_F(Resume, ContinueGivesTheLatestPositionAndNotTheLargest) {
  continue_at(0);
  seek(5000);
  seek(200);
  stop();
  continue_at(201);
  stop();
  continue_at(5001);
  EXPECT_THAT(
      violations(),
      ElementsAre(broke("resume", "continued from frame 5001, but the saved position was 202")));
  EXPECT_EQ(findings.continues, 3);
}

TEST_F(Resume, ALostPositionIsCaught) {
  play(1000);
  stop();
  continue_at(0);
  EXPECT_THAT(violations(), ElementsAre(broke("resume", "continued from frame 0")));
}

TEST_F(Resume, ASaveThatWasNotAcknowledgedMayOrMayNotCount) {
  play(1000);
  acknowledges = false;
  flow(1s);
  stop();
  continue_at(1026);
  stop();
  acknowledges = true;
  continue_at(1001);
  EXPECT_THAT(violations(), IsEmpty());
}

TEST_F(Resume, AStoppedViewingsResentSaveIsNotTakenForTheNextLectures) {
  constexpr LectureId kOther = kLecture + 1;
  play(1000);
  flow(1s);
  events.on_save_sent(now, kLecture, 100, next);
  events.on_stop(now);
  events.on_save_sent(now, kLecture, 101, next);
  events.on_saved(now, 100, next);
  events.on_play(now, kOther, std::nullopt, speed);
  events.on_save_sent(now, kLecture, 102, next);
  events.on_saved(now, 102, next);
  events.on_play(now, kOther, std::nullopt, speed);
  events.on_feed_started(now, std::nullopt, speed, kSyntheticFrames, false);
  events.on_received(now, stream, 0, payload_of(0));
  EXPECT_EQ(findings.continues, 1);
  EXPECT_EQ(findings.violations[Promise::kResume], 0);
}

TEST_F(Resume, AFinishedLectureStartsAgain) {
  play(kSyntheticFrames - 1);
  events.on_ended(now);
  continue_at(0);
  EXPECT_THAT(violations(), IsEmpty());
}

TEST_F(Resume, AFirstContinueStartsAtZeroOnlyOnAFreshStore) {
  rules.fresh_store = false;
  continue_at(77);
  EXPECT_EQ(findings.violations.total(), 0);
  rules.fresh_store = true;
  ViewerChecker other("bo", now, rules, findings);
  other.on_play(now, kLecture, std::nullopt, speed);
  other.on_feed_started(now, std::nullopt, speed, kSyntheticFrames, false);
  other.on_received(now, stream, 77, payload_of(77));
  EXPECT_THAT(violations(), ElementsAre(broke("resume", "the saved position was 0")));
}

TEST_F(Resume, PlayIsSavedEveryFiveSeconds) {
  play(0);
  saves = false;
  flow(6s);
  EXPECT_THAT(violations(), ElementsAre(broke("resume", "5 s of play went by without a save")));
}

TEST_F(Resume, SavingSomeOtherPlaceDoesNotCount) {
  play(1000);
  saves = false;
  flow(3s);
  save(next + 1);
  save(500);
  flow(3s);
  EXPECT_THAT(violations(), ElementsAre(broke("resume", "5 s of play went by without a save")));
}

TEST_F(Resume, APauseIsSavedExactly) {
  play(0);
  flow(1s);
  events.on_pause(now);
  events.on_feed_halted(now);
  save(next - 1);
  now += 1s;
  EXPECT_THAT(violations(), ElementsAre(broke("resume", "was not saved")));
}

TEST_F(Resume, ASeekAndAStopAreSaved) {
  play(0);
  saves = false;
  events.on_seek(now, 900);
  admit(900);
  flow(1s);
  events.on_stop(now);
  now += 1s;
  EXPECT_THAT(violations(),
              ElementsAre(broke("resume", "was not saved"), broke("resume", "was not saved")));
}

class WaitingForAStream : public Resume {
 protected:
  // The screen plays from a buffer that ends at frame 140, and saves that frame 0.6 s before it.
  std::vector<std::string> save_ahead(bool lost) {
    saves = false;
    play(0);
    events.on_feed_halted(now);
    events.on_feed_started(now, 140, speed, kSyntheticFrames, false);
    receives = false;
    flow(4960ms);
    if (lost) events.on_feed_lost(now, "no_slot");
    save(140);
    flow(600ms);
    return violations();
  }
};

TEST_F(WaitingForAStream, AVictimsPlaceIsTheEndOfTheBuffer) {
  EXPECT_THAT(save_ahead(true), IsEmpty());
}

TEST_F(WaitingForAStream, NobodyElseMaySaveAheadOfTheScreen) {
  EXPECT_THAT(save_ahead(false), Contains(broke("resume", "without a save")));
}

// Of a shard that has a replica for each letter.
Fault replica_down(char letter, std::string_view letters, Duration at = {},
                   Duration until = Duration::max()) {
  Fault fault{.role = "store", .node = {letter}, .at = at, .until = until};
  for (const char each : letters) fault.shard.push_back({each});
  return fault;
}

TEST_F(Resume, OnlyTheLossOfAMajorityOfOneShardExcusesAMissingAcknowledgement) {
  acknowledges = false;
  play(0);
  flow(6s);
  const auto late = ElementsAre(broke("resume", "not acknowledged in 5 s"));
  EXPECT_THAT(violations({replica_down('a', "abc")}), late);
  EXPECT_THAT(violations({replica_down('a', "abc"), replica_down('b', "abc")}), IsEmpty());
  EXPECT_THAT(violations({replica_down('a', "abc"), replica_down('x', "xyz")}), late);
  std::vector<Fault> of_five{replica_down('a', "abcde"), replica_down('b', "abcde")};
  EXPECT_THAT(violations(of_five), late);
  of_five.push_back(replica_down('c', "abcde"));
  EXPECT_THAT(violations(of_five), IsEmpty());
}

TEST_F(Resume, AReplicaThatIsBackExcusesNothingUnlessItCannotCatchUp) {
  play(0);
  flow(20s);
  acknowledges = false;
  flow(12s);
  const auto late = ::testing::Contains(broke("resume", "not acknowledged in 5 s"));
  const Fault restarted = replica_down('a', "abcde", 1s, 2s);
  const auto others_die = [&](Duration at) {
    return violations({restarted, replica_down('b', "abcde"), replica_down('c', "abcde", at)});
  };
  EXPECT_THAT(others_die(15s), late);
  EXPECT_THAT(others_die(0s), IsEmpty());
}

TEST_F(Resume, AnEmptyDiskCountsAsDownOnlyWhileNoMajorityServes) {
  play(0);
  flow(20s);
  acknowledges = false;
  flow(12s);
  const auto late = ::testing::Contains(broke("resume", "not acknowledged in 5 s"));
  const Fault dead = replica_down('a', "abcde");
  const Fault restarted = replica_down('b', "abcde", 1s, 2s);
  Fault third = replica_down('c', "abcde", 1s, 2s);
  EXPECT_THAT(violations({dead, restarted, third}), late);
  third.disk_lost = true;
  EXPECT_THAT(violations({dead, restarted, third}), IsEmpty());
  EXPECT_THAT(violations({dead, third, replica_down('d', "abcde", 15s)}), late);
}

TEST_F(Resume, FaultsOfReplicasExcuseNothingOnceALaterSaveIsAcknowledged) {
  const auto both = [](Duration at) {
    std::vector<Fault> faults{replica_down('a', "abc"), replica_down('b', "abc", at)};
    for (Fault& fault : faults) fault.open_ended = true;
    return faults;
  };
  play(0);
  flow(20s);
  const Duration lost = now - Time(1h);
  acknowledges = false;
  flow(12s);
  EXPECT_THAT(violations(both(0s)),
              ::testing::Contains(broke("resume", "not acknowledged in 5 s")));
  EXPECT_THAT(violations(both(lost)), IsEmpty());
}

TEST_F(Resume, AnAcknowledgementMustRepeatThePosition) {
  acknowledges = false;
  play(0);
  events.on_saved(now, sequence, 9);
  EXPECT_THAT(violations(), ElementsAre(broke("resume", "acknowledged as frame 9")));
}

TEST_F(Resume, ALateAnswerIsNotTakenForOneToAnEarlierPlayersSave) {
  play(0);
  acknowledges = false;
  stop();
  events.on_play(now, kLecture + 1, 0, speed);
  for (std::uint64_t each = 1; each <= 3; ++each) events.on_save_sent(now, kLecture + 1, each, 314);
  events.on_saved(now, 3, 314);
  events.on_saved(now, 2, 314);
  EXPECT_EQ(findings.violations.total(), 0);
}

TEST_F(Resume, AnotherLecturesLateSaveIsNotTakenForOneOfTheFramesOnTheScreen) {
  play(0);
  flow(2s);
  events.on_save_sent(now, kLecture + 1, ++sequence, 17);
  events.on_saved(now, sequence, 17);
  EXPECT_EQ(events.acknowledged(kLecture), 1);
  EXPECT_EQ(events.acknowledged(kLecture + 1), 17);
}

TEST_F(Resume, AViewingWhosePlaceIsKeptStillOwesSavesAndAnErasedOneDoesNot) {
  rules.other_devices = true;
  saves = acknowledges = false;
  play(0);
  events.on_unsaved(now, sequence, true);
  flow(8s);
  EXPECT_THAT(violations(), IsEmpty());
  acknowledges = true;
  play(500);
  events.on_unsaved(now, sequence, true);
  flow(8s);
  EXPECT_THAT(violations(), ElementsAre(broke("resume", "without a save")));
}

TEST_F(Resume, TheNewestViewingMayNotBeSuperseded) {
  acknowledges = false;
  play(0);
  stop();
  const std::uint64_t older = sequence;
  play(500);
  events.on_unsaved(now, older, true);
  EXPECT_EQ(findings.violations.total(), 0);
  events.on_unsaved(now, sequence, true);
  EXPECT_THAT(violations(), ElementsAre(broke("resume", "lost to an older one")));
}

}  // namespace
}  // namespace convoy::check
