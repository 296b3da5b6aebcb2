#include "tools/check/scripted_viewer.h"

// What the findings keep besides the count, so that a run on separate machines can be explained.

namespace convoy::check {
namespace {

using Evidence = ScriptedViewer;

TEST_F(Evidence, ALateStartNamesItsWaitAndTheEdgesThatWereAsked) {
  play(0);
  flow(1s);
  const Duration pressed = elapsed();
  events.on_seek(now, 900);
  events.on_feed_halted(now);
  for (const char* edge : {"edge:2", "edge:3"}) {
    events.on_asked(now, edge);
    events.on_dialled(now);
    now += 300ms;
  }
  admit(900, false, "edge:3");
  show_first_frame();
  const Verdict judged = verdict();
  ASSERT_EQ(judged.examples.size(), 1);
  EXPECT_EQ(judged.examples[0].time, pressed);
  EXPECT_EQ(judged.examples[0].until, pressed + 600ms);
  EXPECT_THAT(judged.examples[0].path, ElementsAre("edge:2", "edge:3", "stream-1"));
  EXPECT_EQ(findings.connections, 2);
  EXPECT_EQ(findings.first_frame_by_way["new_connection_hedged"].max, 600ms);
  EXPECT_EQ(findings.first_frame_by_way["open_connection"].total, 1);
  EXPECT_EQ(findings.slow_starts.sum(0s, 1min), 1);
}

TEST_F(Evidence, ASlowStartIsSplitIntoTheStagesOfTheEdgeThatAnswered) {
  play(0);
  flow(1s);
  events.on_seek(now, 900);
  events.on_feed_halted(now);
  events.on_asked(now, "edge:2");
  events.on_asked(now += 150ms, "edge:3");
  const Time opened = now += 30ms;
  events.on_answered(now += 7ms, "edge:3", opened, 9ms);
  admit(900, false, "edge:3");
  now += 2ms;
  show_first_frame();
  std::map<std::string, Duration> stages;
  for (const auto& [stage, times] : findings.slow_start_stages) stages[stage] = times.max;
  EXPECT_EQ(stages, (std::map<std::string, Duration>{{"before_asking", 150ms},
                                                     {"opening", 30ms},
                                                     {"answer_after_opening", 7ms},
                                                     {"frame", 2ms},
                                                     {"tcp_round_trip", 9ms}}));
  EXPECT_EQ(findings.first_frame_by_action["seek"].max, 189ms);
  EXPECT_EQ(findings.slow_starts_by_edge["edge:3"], 1);
}

TEST_F(Evidence, AShortWindowSpansTheDelayAndNamesAHandoverBesideIt) {
  play(0);
  flow(20s);
  events.on_handover_offered(now);
  events.on_handover_completed(now);
  events.on_served_by(now, "edge:2", "stream-2");
  const Duration delayed = elapsed();
  now += 700ms;
  flow(20s);
  const Verdict judged = verdict();
  ASSERT_THAT(judged.examples, testing::Not(IsEmpty()));
  for (const Violation& violation : judged.examples) {
    EXPECT_LE(violation.time, delayed + 700ms);
    EXPECT_GE(violation.until, delayed);
    EXPECT_THAT(violation.path, ElementsAre("edge:1", "edge:2", "stream-1", "stream-2"));
    EXPECT_THAT(violation.beside, ElementsAre("handover"));
  }
  EXPECT_EQ(findings.handovers_offered, 1);
  EXPECT_EQ(findings.handovers_completed, 1);
}

TEST(Verdicts, ListEveryDelayHoweverMany) {
  Findings findings;
  for (int i = 0; i < 20'000; ++i) findings.add(Suspicion{.violation = {Promise::kStart}});
  EXPECT_EQ(judge(findings, {}).examples.size(), 20'000);
}

}  // namespace
}  // namespace convoy::check
