#include "simulation/harness/tap.h"
#include "simulation/scenario.h"

namespace convoy::testing {
namespace {

using ::testing::IsEmpty;

constexpr Frame kFrames = 1000;

// A client of the test's own making, which starts with add_cohort's viewers and shares their
// stream.
class RawClient : public LinkHandler {
 public:
  explicit RawClient(Simulation& simulation) : host(simulation.world().host("raw")) {
    simulation.run_until(1s);
    const Time now = simulation.world().now();
    link_ =
        host.dial_edge(simulation.page().route(now, {}, "raw", kNearby).edges_for(0, 0s).front(),
                       "raw", wire::encode(wire::PlayerMessage(wire::Play{.frame = 0})), *this);
  }

  void send(const wire::PlayerMessage& message) {
    host.send(link_, Encoding::kText, make_bytes(wire::encode(message)));
  }
  void on_message(Time, LinkId, Encoding encoding, std::string_view message) override {
    wire::Frames frames;
    if (encoding == Encoding::kText) {
      text += message;
    } else if (wire::decode_frames(message, frames)) {
      shared = frames.shared;
      payload_bytes += frames.payloads.size() * frames.payloads.front().size();
    }
  }
  void on_close(Time, LinkId) override { closed = true; }

  Host& host;
  std::string text;
  std::size_t payload_bytes = 0;
  bool shared = false;
  bool closed = false;

 private:
  LinkId link_ = 0;
};

TEST(BadClient, ThatStopsReadingIsDetachedWithABoundedBacklog) {
  constexpr std::size_t kFrameBytes = 1024;
  Simulation simulation(kSeed, {.frame_bytes = kFrameBytes});
  const std::size_t companions = add_cohort(simulation, "c", 10, 40s);
  RawClient raw(simulation);
  simulation.run_until(3s);
  ASSERT_TRUE(raw.shared);
  raw.host.set_reading(false);
  for (Duration time = 4s; time < 35s; time += 1s) {
    simulation.at(time, [&raw] { raw.send(wire::Beat{}); });
  }
  simulation.at(35s, [&raw] { raw.host.set_reading(true); });
  simulation.at(36s, [&raw] { raw.host.kill(); });
  finish_with_no_harm_to(simulation, {companions});
  EXPECT_THAT(raw.text, ::testing::HasSubstr("slow_reader"));
  EXPECT_LT(raw.payload_bytes, 10 * kFramesPerSecond * kFrameBytes);
  EXPECT_THAT(simulation.findings(companions).outages, IsEmpty());
}

TEST(BadClient, ThatFloodsSeeksIsRefusedAndThenClosed) {
  Simulation simulation(kSeed, {.stream_servers = 1, .slots = 10});
  const std::size_t companions = add_cohort(simulation, "c", 10, 20s);
  RawClient raw(simulation);
  // A hundred a second for five seconds, and then the rest at once.
  for (wire::RequestId request = 1; request < 3000; ++request) {
    simulation.at(2s + std::min(request, 500U) * 10ms, [&raw, request] {
      raw.send(wire::Play{.request = request, .frame = request * 25});
    });
  }
  finish_with_no_harm_to(simulation, {companions});
  EXPECT_THAT(raw.text, ::testing::HasSubstr("too_many_requests"));
  EXPECT_THAT(raw.text, ::testing::HasSubstr("flooding"));
  EXPECT_TRUE(raw.closed);
  EXPECT_LE(simulation.peak_streams(0s, 20s), 4);
}

TEST(BadClient, ThatVanishesHoldsNothingForLongAndDelaysNoRecovery) {
  Simulation simulation(kSeed, {});
  const std::size_t companions = add_cohort(simulation, "c", 10, 20s, 0s);
  RawClient raw(simulation);
  simulation.run_until(3s);
  ASSERT_TRUE(raw.shared);
  simulation.world().isolate("raw");
  simulation.cluster().kill(simulation.cluster().carrier_of(0));
  finish_with_no_harm_to(simulation, {companions});
  EXPECT_LT(simulation.verdict(companions).recovery.max, 500ms);
}

// One student, whose actions a test lists.
class OneStudent : public ::testing::Test {
 protected:
  explicit OneStudent(const PlannerSettings& planner = {})
      : simulation(kSeed,
                   {.edge = {.planner = planner}, .lecture_frames = kFrames, .frame_bytes = 1024}) {
  }

  void act(Duration time, Action action, std::int32_t value = TraceRow::kNoValue) {
    builder.add(time, student, action, 0, value);
  }
  void start(Duration end) { audience = simulation.add({builder.build(), end, 0s, false, adapt}); }
  const check::Findings& findings() const { return simulation.findings(audience); }
  // What the store holds, as a continuing player on a fresh device is told.
  Frame saved_position() { return stored().place().value_or(0); }
  PositionRecord stored();

  Tap dial_counter{[this](std::string&) { dials.push_back(simulation.cluster().elapsed()); }};
  std::vector<Duration> dials;
  std::function<Network&(Network&)> adapt = dial_counter.adapter();
  Simulation simulation;
  Cluster& cluster = simulation.cluster();
  TraceBuilder builder{kSeed};
  std::uint32_t student = builder.add_student();
  std::size_t audience = 0;
};

// With short messages a lone stream runs at nominal, so positions follow from the times.
class OneTimedStudent : public OneStudent {
 protected:
  OneTimedStudent() : OneStudent({.max_lead = kShortLead}) {}
};

PositionRecord OneStudent::stored() {
  PositionRecord record;
  EdgeNode& edge = cluster.edges.back();
  edge.host().post({}, [&](Time now) {
    edge->store.read(now, {"s0", 0}, now + wire::kLongestAnswer,
                     [&](Time, const PositionStore::Result& result) {
                       record = result.record.value_or(record);
                     });
  });
  simulation.run_until(cluster.elapsed() + 1s);
  return record;
}

TEST_F(OneTimedStudent, ARefusedPlayLeavesThePositionAlone) {
  act(0s, Action::kPlay, 500);
  act(1s, Action::kStop);
  act(4s, Action::kPlay, 0);
  act(5s, Action::kStop);
  start(6s);
  simulation.run_until(2s);
  for (Node& server : cluster.stream_servers) cluster.kill(server);
  simulation.finish();
  EXPECT_FALSE(findings().refusals.empty());
  EXPECT_EQ(saved_position(), 525);
}

TEST_F(OneTimedStudent, LeavingBeforeTheFirstFrameLeavesThePositionAlone) {
  act(0s, Action::kPlay, 500);
  act(1s, Action::kStop);
  for (int wait_us = 0; wait_us < 800; wait_us += 100) {
    act(2s + wait_us * 1ms, Action::kPlay, 0);
    act(2s + wait_us * 1ms + wait_us * 1us, Action::kStop);
  }
  start(4s);
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_EQ(saved_position(), 525);
}

TEST_F(OneTimedStudent, ContinuingTwiceCountsNoOffsetTwice) {
  act(0s, Action::kPlay, 500);
  for (const Duration time : {1s, 3s, 5s}) {
    act(time, Action::kStop);
    act(time + 1s, Action::kPlay);
  }
  act(7s, Action::kStop);
  start(8s);
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_EQ(findings().continues, 3);
  EXPECT_EQ(saved_position(), 600);
}

TEST_F(OneTimedStudent, SeeksToAndPastTheEndAndBackNeverStick) {
  act(0s, Action::kPlay, 0);
  act(1s, Action::kSeek, kFrames - 1);
  act(2s, Action::kPlay, kFrames + 50);
  act(3s, Action::kPlay);
  act(4s, Action::kPause);
  act(4100ms, Action::kSeek, kFrames + 50);
  act(4200ms, Action::kSeek, 100);
  act(5s, Action::kResume);
  act(6s, Action::kStop);
  start(7s);
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_EQ(findings().frames_shown, 25 + 1 + 25 + 25);
  EXPECT_EQ(saved_position(), 125);
}

// Their retries are random, so either may be the first to claim.
TEST_F(OneTimedStudent, OfTwoDevicesThatBeganInOneOutageTheLaterToClaimIsFirstAndBothAreKept) {
  act(2s, Action::kPlay, 0);
  const std::size_t laptop = simulation.add({builder.build(), 30s, 0s, /*other_devices=*/true});
  TraceBuilder later(kSeed);
  later.add_cohort(1, 5s, 0, 700);
  later.add(15s, 0, Action::kStop, 0);
  const std::size_t phone = simulation.add({later.build(), 26s, 0s, /*other_devices=*/true});
  simulation.run_until(1s);
  cluster.kill(cluster.replicas[0]);
  cluster.kill(cluster.replicas[1]);
  simulation.run_until(6200ms);
  cluster.repair(cluster.replicas[0]);
  cluster.repair(cluster.replicas[1]);
  const auto saves = [&](std::size_t device) {
    return simulation.findings(device).acknowledgement.total;
  };
  while (saves(laptop) + saves(phone) == 0 && cluster.elapsed() < 10s) {
    simulation.run_until(cluster.elapsed() + 1ms);
  }
  const bool phone_was_later = saves(phone) == 0;
  finish_with_no_harm_to(simulation, {laptop, phone});
  const Places places = stored().shown();
  ASSERT_EQ(places.size(), 2);
  EXPECT_EQ(places[phone_was_later ? 0 : 1].frame, 950);
  EXPECT_GT(places[phone_was_later ? 1 : 0].frame, 700);
}

TEST_F(OneTimedStudent, TheNewerOfTwoDevicesOwnsThePosition) {
  act(0s, Action::kPlay, 0);
  act(20s, Action::kStop);
  const std::size_t laptop = simulation.add({builder.build(), 21s, 0s, /*other_devices=*/true});
  TraceBuilder later(kSeed);
  later.add_cohort(1, 3s, 0, 700);
  later.add(4s, 0, Action::kStop, 0);
  const std::size_t phone = simulation.add({later.build(), 5s});
  finish_with_no_harm_to(simulation, {laptop, phone});
  EXPECT_EQ(simulation.findings(laptop).frames_shown, 500);
  EXPECT_EQ(saved_position(), 725);
}

TEST_F(OneStudent, AMachineThatSleepsIsDetachedAndGoesOnWithNoGap) {
  act(0s, Action::kPlay, 0);
  start(30s);
  simulation.at(2s, [&] { simulation.machine_of(audience).freeze(); });
  simulation.at(15s, [&] { simulation.machine_of(audience).wake(); });
  finish_with_no_harm_to(simulation, {});
  EXPECT_EQ(total(cluster, &EdgeStats::detached), 1);
  EXPECT_EQ(findings().violations.total(), 0);
  EXPECT_GT(findings().frames_shown, 15 * kFramesPerSecond);
}

TEST_F(OneStudent, ALinkThatDropsEverythingWithoutClosingIsReplaced) {
  act(0s, Action::kPlay, 0);
  start(20s);
  simulation.run_until(2s);
  Node& edge = cluster.busiest_edge();
  cluster.cut("client0", edge.name(), edge);
  cluster.cut(edge.name(), "client0", edge);
  // Its last message may have had 470 ms of frames, after which it waits for 700 ms.
  simulation.run_until(2s + 1170ms);
  EXPECT_EQ(dials.size(), 2);
  finish_with_no_harm_to(simulation, {audience});
  EXPECT_LT(simulation.verdict(audience).recovery.max, 1500ms);
}

TEST_F(OneStudent, ATokenThatExpiresDuringAFailoverStartsNoStorm) {
  act(0s, Action::kPlay, 0);
  start(70s);
  simulation.run_until(2s);
  simulation.tokens_expired = true;
  cluster.kill(cluster.busiest_edge());
  simulation.run_until(62s);
  EXPECT_LT(dials.size(), 120);
  simulation.tokens_expired = false;
  finish_with_no_harm_to(simulation, {});
  EXPECT_EQ(findings().violations.total(), 0);
  EXPECT_EQ(simulation.verdict(audience).recovery.total, 1);
}

TEST(Retries, SpreadOutWhileEveryEdgeIsDown) {
  constexpr int kViewers = 300;
  std::map<std::int64_t, int> dials;  // By tenths of a second.
  Cluster* clock = nullptr;
  Tap tap([&](std::string&) { ++dials[clock->elapsed() / 100ms]; });
  Simulation simulation(kSeed, {.slots = 200});
  clock = &simulation.cluster();
  TraceBuilder builder(kSeed);
  builder.add_cohort(kViewers, 1s, 0, 0);
  const std::size_t audience = simulation.add({builder.build(), 30s, 0s, false, tap.adapter()});
  simulation.run_until(3s);
  for (Node& edge : simulation.cluster().edges) simulation.cluster().kill(edge);
  simulation.run_until(20s);
  for (Node& edge : simulation.cluster().edges) simulation.cluster().repair(edge);
  finish_with_no_harm_to(simulation, {});
  // In step, each round would bring three dials from every viewer at once.
  for (std::int64_t tenth = 100; tenth < 200; ++tenth) EXPECT_LT(dials[tenth], kViewers / 3);
  EXPECT_EQ(simulation.verdict(audience).recovery.total, kViewers);
}

}  // namespace
}  // namespace convoy::testing
