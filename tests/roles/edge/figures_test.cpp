// What an edge tells operators.

#include "roles/edge/bench.h"

namespace convoy::testing {
namespace {

using Figures = EdgeBench;

TEST_F(Figures, VictimsWhoWaitForASlotAreOnNoStreamAndWereInterruptedOnce) {
  directory.reserve = 0;
  start(2, 10);
  for (Frame viewer = 0; viewer < 18; ++viewer) play(viewer * 4000);
  world.run_for(2s);
  ASSERT_EQ(streams_served(), 18U);
  const std::uint64_t victims = servers.at("stream0").stats().streams;
  world.host("stream0").kill();
  world.run_for(3s);
  std::map<const Client*, std::size_t> answered;
  for (int step = 0; step < 100; ++step) {
    world.run_for(100ms);
    const LoadReport report =
        summarise_load({}, edge->report(0), edge->sample_streams(edge_host.now()));
    EXPECT_EQ(report.streams, 10U);
    EXPECT_EQ(report.receiving, 10U);
    EXPECT_EQ(report.groups.at(0).streams, 10U);
    EXPECT_EQ(report.groups.at(0).receiving, 10U);
    EXPECT_EQ(report.load.indicators.interrupted, victims);
    for (Client& client : clients) {
      if (client.told<wire::Detached>().size() == answered[&client]) continue;
      ++answered[&client];
      wire::Play again = seek(client, client.next());
      again.reason = wire::PlayReason::kRecover;
      again.pass = client.told<wire::Admitted>().at(0).pass;
      client.send(again);
    }
  }
  EXPECT_GT(edge->stats().detached, 2 * victims);
}

TEST_F(Figures, AViewerWhoIsHandedOverIsAnArrivalUntilTheOldEdgesReportHasLapsed) {
  start();
  const Client& client = connect({.lecture = 7,
                                  .frame = 500,
                                  .reason = wire::PlayReason::kHandover,
                                  .viewing = 5,
                                  .stream = 9,
                                  .due_in = 1s});
  const auto receiving_and_arriving_after = [&](Duration wait) {
    world.run_for(wait);
    const auto report = summarise_load({}, edge->report(0), edge->sample_streams(edge_host.now()));
    return std::pair{report.receiving, report.arrivals.receiving};
  };
  EXPECT_EQ(receiving_and_arriving_after(500ms), std::pair(0U, 1U));
  EXPECT_EQ(client.told<wire::Admitted>().size(), 1U);
  EXPECT_EQ(receiving_and_arriving_after(1500ms), std::pair(0U, 1U));
  EXPECT_EQ(receiving_and_arriving_after(1s), std::pair(1U, 0U));
}

TEST_F(Figures, ALectureThatDoesNotExistIsNoRefusalOfTheClusters) {
  start();
  const Client& client = connect({.lecture = 99'999, .frame = 0});
  world.run_for(1s);
  EXPECT_EQ(client.told<wire::Refused>().size(), 1U);
  EXPECT_EQ(edge->report(0).indicators.refused, 0U);
}

}  // namespace
}  // namespace convoy::testing
