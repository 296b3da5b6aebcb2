#include "roles/store/format_gate.h"

#include <gmock/gmock.h>

#include <deque>

#include "roles/store/operated_store.h"
#include "roles/store/status_report.h"
#include "roles/store/store.pb.h"

namespace convoy::store {
namespace {

using ::testing::HasSubstr;

// Five replicas that have restarted on disks of an earlier format.
class FormatGate : public ::testing::Test {
 protected:
  FormatGate() {
    store.play(1000);
    store.world.run_for(3s);
    for (auto& [name, node] : store.nodes) node.stop();
    for (auto& [name, node] : store.nodes) {
      node.disk().contents.awaits_format = true;
      node.start();
    }
    store.world.run_for(5s);
  }

  std::size_t waiting() {
    return std::ranges::count_if(
        store.nodes, [](auto& each) { return each.second.disk().contents.awaits_format; });
  }
  void expect_whole() {
    ASSERT_TRUE(store.run_until_ready(store.seeds()));
    store.restart_client();
    EXPECT_EQ(store.place(), 1000);
  }

  testing::OperatedStore store{{testing::StoreCluster::shard(0, 5)}};
};

TEST_F(FormatGate, NothingIsServedOrChangedUntilTheOperatorRaisesIt) {
  const auto before = store.node("a0").disk().contents.entries;
  EXPECT_FALSE(store.write(testing::key(1), testing::record(1)).quorum);
  EXPECT_EQ(store.node("a0").stats().phase, Phase::kAwaitingFormat);
  EXPECT_EQ(store.node("a0").disk().contents.entries, before);
  store.run<raise_format>(false);
  EXPECT_EQ(waiting(), 0);
  expect_whole();
  store.run<raise_format>(false);
}

TEST_F(FormatGate, StatusDoesNotTakeItForALossOfDisks) {
  testing::Host& host = store.world.host("operator");
  Session session(host, store.seeds(), host.now());
  host.add_actor(session);
  auto survey = session.survey();
  const bool answered = store.run_until([&] { return survey.await_ready(); });
  host.kill();
  ASSERT_TRUE(answered);
  const std::string text = format_status(describe_status(session.layout(), survey.await_resume()));
  EXPECT_THAT(text, HasSubstr("run `convoy positions raise-format`"));
  EXPECT_THAT(text, ::testing::Not(HasSubstr("accept-loss")));
}

TEST_F(FormatGate, ANewDiskRaisesNoOther) {
  store.node("a0").stop();
  store.node("a0").disk().contents = {};
  store.node("a0").start();
  store.world.run_for(10s);
  EXPECT_EQ(waiting(), 4);
  store.run<raise_format>(false);
  expect_whole();
}

TEST_F(FormatGate, AReplicaThatIsDownStopsItUnlessItIsLeftOutAndThenFollowsUnaided) {
  store.node("e0").stop();
  EXPECT_THAT(store.attempt<raise_format>(false).message, HasSubstr("e0 does not answer"));
  EXPECT_EQ(waiting(), 5);
  store.run<raise_format>(true);
  EXPECT_EQ(waiting(), 1);
  store.node("e0").start();
  expect_whole();
}

// Takes a node's place.
struct EarlierRelease final : LinkHandler {
  explicit EarlierRelease(testing::SimulatedStoreNode& node) : host(node.host()) {
    node.stop();
    host.listen_for_nodes(*this);
  }
  void on_message(Time, LinkId link, Encoding encoding, std::string_view) override {
    pb::Reply reply;
    reply.set_version(1);
    host.send(link, encoding, make_bytes(reply.SerializeAsString()));
  }
  void on_close(Time, LinkId) override {}
  testing::Host& host;
};

TEST_F(FormatGate, ACommandSaysAtOnceThatTheStoreRunsAnEarlierRelease) {
  std::deque<EarlierRelease> earlier;
  for (auto& [name, node] : store.nodes) earlier.emplace_back(node);
  const Time began = store.world.now();
  const std::string message = store.try_to_erase("ada").message;
  EXPECT_THAT(message, HasSubstr("a0 runs Convoy 0.5.0 or 0.6.0"));
  EXPECT_THAT(message, ::testing::Not(HasSubstr("positions found")));
  EXPECT_LT(store.world.now() - began, 2s);
  for (EarlierRelease& each : earlier) each.host.kill();
}

TEST_F(FormatGate, AReplicaOfAnEarlierReleaseStopsItAndIsNamed) {
  EarlierRelease earlier(store.node("e0"));
  for (const bool ignore_silent : {false, true}) {
    EXPECT_THAT(store.attempt<raise_format>(ignore_silent).message,
                HasSubstr("e0 runs Convoy 0.5.0 or 0.6.0"));
  }
  EXPECT_EQ(waiting(), 5);
  store.node("e0").host().kill();
}

TEST_F(FormatGate, ALossOfPowerAtAnyMomentLeavesItEitherNotBegunOrFinishingUnaided) {
  for (Duration moment = 0us; waiting() == 5; moment += 200us) {
    ASSERT_LT(moment, 1s);
    {
      const testing::Operator<raise_format> job(store.world.host("operator"), store.seeds(), false);
      store.world.run_for(moment);
    }
    for (auto& [name, node] : store.nodes) node.stop();
    for (auto& [name, node] : store.nodes) node.start();
    store.world.run_for(100ms);
  }
  expect_whole();
}

}  // namespace
}  // namespace convoy::store
