#include "roles/edge/bench.h"

// Players dial anew when their edge's link jams.

namespace convoy::testing {
namespace {

class AJammedLink : public EdgeBench {
 protected:
  static constexpr double kRate = 250e3;

  AJammedLink() {
    directory.room_elsewhere = false;
    edge_host.machine().set_link(kRate, kRate);
    start(2, 500, {.gauges = &edge_host.machine()});
    world.run_for(1s);
    for (Frame i = 0; i < 30; ++i) {
      play(i * 2000);
      world.run_for(100ms);
    }
    world.run_for(5s);
  }

  Client& dial_anew(const Client& old) {
    wire::Play recovery = seek(old, old.next());
    recovery.request = ++requests;
    recovery.reason = wire::PlayReason::kRecover;
    recovery.pass = old.told<wire::Admitted>().at(0).pass;
    Client& client = connect(recovery, old.host.address());
    world.run_for(2s);
    return client;
  }

  wire::RequestId requests = 1;
};

TEST_F(AJammedLink, OneWhoWasDiallingThroughoutTheSheddingIsToldOnceThatTheyAreLetGo) {
  Client& newest = clients.back();
  edge_host.machine().set_link(kRate / 4, kRate);
  newest.close();
  world.run_for(15s);
  ASSERT_GT(edge->stats().let_go_for.of(wire::Shortage::kLink), 0U);
  const Client& late = dial_anew(newest);
  ASSERT_EQ(late.told<wire::Detached>().size(), 1U);
  EXPECT_EQ(late.told<wire::Detached>()[0].short_of, wire::Shortage::kLink);
  const Client& again = dial_anew(newest);
  EXPECT_TRUE(again.told<wire::Detached>().empty());
  EXPECT_EQ(again.told<wire::Refused>().size(), 1U);
}

TEST_F(AJammedLink, OneWhoDialsAnewKeepsTheirPlaceThoughTheRoomHasShrunk) {
  edge_host.machine().set_link(kRate, kRate / 2);
  world.run_for(10s);
  EXPECT_FALSE(dial_anew(clients.front()).frames.empty());
  EXPECT_EQ(edge->viewers(), 30U);
}

}  // namespace
}  // namespace convoy::testing
