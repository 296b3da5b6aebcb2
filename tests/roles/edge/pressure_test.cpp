// Work that can wait gives way while an edge's processor is needed.

#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

struct StatedGauges : Gauges {
  Usage read(Time /*now*/) override { return usage; }
  Usage usage;
};

struct CrowdedDirectory : FakeDirectory {
  std::optional<Address> better_edge(Time, const RouteKey&, Frame, double) const override {
    return "other";
  }
  std::size_t surplus() const override { return 1; }
};

class Pressure : public EdgeBench {
 protected:
  void TearDown() override { edge.reset(); }
  const Client& recover_while_greeting(double share) {
    gauges.usage.greeting = share;
    add_server("stream", library, 100);
    crowded.servers = directory.servers;
    EdgeSettings settings{.standbys_from = 0};
    settings.gauges = &gauges;
    settings.sign = sign;
    edge.emplace(edge_host, store, crowded, library, settings, 1);
    edge_host.listen_for_viewers(*edge);
    edge_host.add_actor(*edge);
    world.run_for(1s);
    play(0);
    world.run_for(1s);
    recover("ann");
    return recover("bob");
  }
  const Client& recover(const StudentId& student) {
    const Client& client = connect({.lecture = 7,
                                    .frame = 900,
                                    .reason = wire::PlayReason::kRecover,
                                    .viewing = 5,
                                    .pass = pass_at(900, student)},
                                   student);
    world.run_for(3s);
    return client;
  }

  StatedGauges gauges;
  CrowdedDirectory crowded;
};

TEST_F(Pressure, StandbysMovesAndSmallMessagesWaitForVictimsHandshakes) {
  const Client& victim = recover_while_greeting(0.4);
  EXPECT_FALSE(victim.told<wire::Admitted>().at(0).standby);
  EXPECT_EQ(edge->stats().handovers_offered, 0U);
  EXPECT_EQ(edge->stats().steering_share, 0);
  gauges.usage.greeting = 0;
  world.run_for(30s);
  EXPECT_TRUE(victim.told<wire::Pass>().back().standby);
  EXPECT_GT(edge->stats().handovers_offered, 0U);
  EXPECT_EQ(edge->stats().steering_share, 1);
}

TEST_F(Pressure, NothingWaitsForVictimsWhoHadStandbys) {
  const Client& victim = recover_while_greeting(0.02);
  EXPECT_TRUE(victim.told<wire::Admitted>().at(0).standby);
  EXPECT_GT(edge->stats().handovers_offered, 0U);
  EXPECT_EQ(edge->stats().steering_share, 1);
}

TEST_F(Pressure, ADrainDoesNotWait) {
  recover_while_greeting(0.4);
  crowded.drain_to = "other";
  world.run_for(1s);
  EXPECT_GT(edge->stats().handovers_offered, 0U);
}

}  // namespace
}  // namespace convoy::testing
