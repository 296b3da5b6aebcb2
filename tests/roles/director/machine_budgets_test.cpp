#include "roles/director/machine_budgets.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

namespace convoy {
namespace {

constexpr double kCores = 32;
constexpr double kListPrice = 100e-6;
constexpr double kHandshake = 600e-6;
constexpr double kStart = 500e-6;

// Edges and a replica on each of some machines. A viewer costs their edge's machine `price`, half
// of it at the edge, and newcomers come evenly to the edges that run.
class Machines {
 public:
  struct Edge {
    std::uint64_t machine = 0;
    double viewers = 0;
    double paused = 0;  // Beside those.
    std::uint64_t newcomers = 0;
    std::uint64_t allowed = UINT64_MAX;
    bool runs = true;
    double starts = 0;  // In the last second.
  };

  Machines(std::uint64_t machines, int edges_on_each, bool zones = false) : zones_(zones) {
    spdlog::set_level(spdlog::level::off);
    for (std::uint64_t machine = 1; machine <= machines; ++machine) {
      for (int edge = 0; edge < edges_on_each; ++edge)
        edges[fmt::format("e{}-{}", machine, edge)].machine = machine;
    }
    for (const auto& [name, edge] : edges) join(name);
    for (std::uint64_t machine = 1; machine <= machines; ++machine)
      roster.join(now_, {.name = fmt::format("r{}", machine), .role = NodeRole::kStore}, 1, false);
    run(10, 0);
  }

  void join(const NodeName& name) {
    const ZoneName zone = zones_ ? fmt::format("z{}", edges.at(name).machine) : "";
    roster.join(now_, {.name = name, .zone = zone}, 1, false, 0, ++process_);
  }
  void run(int seconds, double arrivals) {
    for (int second = 0; second < seconds; ++second) {
      now_ += 1s;
      admit(arrivals);
      report();
      roster.expire(now_);
      roster.review_room(now_, 1);
      roster.review_machines(now_, budgets_, 1);
      for (auto& [name, edge] : edges) {
        if (const auto& allowance = roster.entries().at(name).allowance)
          edge.allowed = allowance->newcomers;
      }
      busiest = std::max(busiest, busy());
    }
  }
  // Its viewers go to the others.
  void stop(const NodeName& name) {
    Edge& stopped = edges.at(name);
    stopped.runs = false;
    for (auto& [other, edge] : edges) edge.viewers += edge.runs ? stopped.viewers / running() : 0;
    stopped.viewers = 0;
  }
  // Of the first machine.
  double busy() const { return cores_in_use(1) / kCores; }

  Roster roster;
  std::map<NodeName, Edge> edges;
  double price = 2 * kListPrice;
  double steering = 0;    // On top, as a share of that.
  double players = 0;     // Likewise, in another program.
  double passing = 0;     // Cores of the replica's.
  double rival = 0;       // Cores of another program's.
  double handshakes = 0;  // Cores, for those who are then refused.
  bool late = false;      // Every viewer is held up.
  // Handshakes have a low priority, so a real machine counts their time as idle.
  bool greets_in_idle_time = false;
  std::function<Quota(const NodeName&)> quota_of = [](const NodeName&) { return Quota(); };
  double refused = 0;
  double busiest = 0;

 private:
  double running() const {
    return static_cast<double>(
        std::ranges::count_if(edges, [](const auto& named) { return named.second.runs; }));
  }
  double cores_for_viewers(std::uint64_t machine) const {
    double viewers = 0;
    for (const auto& [name, edge] : edges) viewers += edge.machine == machine ? edge.viewers : 0;
    return viewers * price;
  }
  double cores_in_use(std::uint64_t machine) const {
    return cores_for_viewers(machine) * (1 + steering + players) + passing + rival;
  }
  void admit(double arrivals) {
    const auto each = static_cast<std::uint64_t>(arrivals / running());
    for (auto& [name, edge] : edges) {
      if (!edge.runs) continue;
      const std::uint64_t taken =
          std::min(each, edge.allowed - std::min(edge.allowed, edge.newcomers));
      edge.newcomers += taken;
      edge.starts = static_cast<double>(taken);
      edge.viewers += static_cast<double>(taken);
      refused += static_cast<double>(each - taken);
    }
  }
  void report() {
    for (const auto& [name, edge] : edges) {
      if (!edge.runs) continue;
      const double load = cores_for_viewers(edge.machine);
      NodeLoad report{.used = static_cast<std::uint32_t>(edge.viewers + edge.paused),
                      .room = 1'000'000};
      report.resources.front() = {100, kListPrice};
      const double seen = greets_in_idle_time ? 0 : 1;
      report.use = {edge.machine, kCores, edge.viewers * price * (0.5 + steering),
                    std::max(kCores - cores_in_use(edge.machine) - seen * handshakes, 0.0)};
      report.use.greeting = edge.starts * kHandshake + handshakes / running();
      report.use.ran += report.use.greeting + edge.starts * kStart;
      for (const auto& [other, neighbour] : edges) {
        if (neighbour.runs && neighbour.machine == edge.machine)
          report.use.idle =
              std::max(report.use.idle - neighbour.starts * (seen * kHandshake + kStart), 0.0);
      }
      report.steering = steering / (0.5 + steering);
      report.held_up = late ? report.used : 0;
      report.unfed = static_cast<std::uint32_t>(edge.paused);
      report.use.quota = quota_of(name);
      report.newcomers = edge.newcomers;
      roster.hear(now_, name, false);
      roster.note_load(now_, name, report);
      const NodeName replica = fmt::format("r{}", edge.machine);
      roster.hear(now_, replica, false);
      roster.note_load(now_, replica,
                       {.use = {.machine = edge.machine,
                                .cores = kCores,
                                .ran = load / 2 + passing,
                                .quota = quota_of(replica)}});
    }
  }

  bool zones_;
  MachineBudgets budgets_;
  Time now_{1h};
  std::uint64_t process_ = 0;
};

TEST(MachineBudgets, KeepAMachineThatIsOfferedTwiceItsCoresFourFifthsFull) {
  for (const double prices : {0.5, 1.0, 2.0, 4.0}) {
    for (const int seconds : {20, 60, 600}) {
      Machines one(1, 8);
      one.price = prices * kListPrice;
      one.run(seconds, 2 * kCores / one.price / seconds);
      one.run(100, kCores / one.price / 100);
      EXPECT_NEAR(one.busiest, 0.79, 0.02) << prices << " " << seconds;
      EXPECT_TRUE(one.roster.entries().at("e1-0").info.full);
    }
  }
}

// The door closes at 80%, some seconds late, as the players' growth might be a passing peak.
TEST(MachineBudgets, KeepTheirMarginOfTheWholeMachineBesidePlayers) {
  Machines one(1, 8);
  one.players = 0.65;
  one.run(240, 830);
  EXPECT_GT(one.busiest, 0.8);
  EXPECT_LT(one.busiest, 0.85);
}

TEST(MachineBudgets, DoNotTakeHandshakesForIdleTime) {
  Machines one(1, 8);
  one.players = 0.65;
  one.handshakes = 6;
  one.greets_in_idle_time = true;
  one.run(240, 830);
  EXPECT_NEAR(one.busiest + one.handshakes / kCores, 0.85, 0.03);
}

// Waking the threads takes over a quarter of the machine, however few the viewers are.
TEST(MachineBudgets, RefuseNoRushThatFitsForWhatItsFirstViewersSeemToCost) {
  Machines one(1, 8);
  one.passing = 9;
  one.run(8, 4000);
  EXPECT_EQ(one.refused, 0);
}

TEST(MachineBudgets, RefuseNobodyWhileAHostTakesAllThatWasIdle) {
  Machines one(1, 8);
  one.players = 0.65;
  one.run(100, 640);
  ASSERT_NEAR(one.busy(), 0.66, 0.01);
  one.rival = kCores / 2;
  one.late = true;
  one.run(10, 100);
  one.rival = 0;
  one.run(20, 100);
  EXPECT_EQ(one.refused, 0);
}

TEST(MachineBudgets, CountOnNoHalfOfTheCoresWhileViewersStayLate) {
  Machines one(1, 8);
  one.run(40, 800);
  one.rival = kCores;
  one.late = true;
  one.run(16, 80);
  EXPECT_EQ(one.refused, 0);
  one.run(14, 0);
  one.run(10, 80);
  EXPECT_EQ(one.refused, 10 * 80);
  one.late = false;
  one.run(4, 0);
  one.run(10, 80);
  EXPECT_EQ(one.refused, 10 * 80);
}

TEST(MachineBudgets, RefuseNoHerdThatFitsThoughItsStartsFillTheCores) {
  Machines one(1, 8);
  one.price = kListPrice;
  one.run(2, 27000);
  EXPECT_EQ(one.refused, 0);
}

// As when all the nodes start. With no viewer to bear it, that second gives the highest price.
TEST(MachineBudgets, ForgetOneCostlySecondOfALightMachine) {
  Machines one(1, 4);
  one.passing = 24;
  one.run(1, 0);
  one.passing = 0;
  one.run(4, 0);
  one.run(7, 2000);
  EXPECT_EQ(one.refused, 0);
  one.passing = 6;  // Heavy enough to show the true price.
  one.run(8, 2000);
  EXPECT_EQ(one.refused, 0);
}

TEST(MachineBudgets, RefuseNoHerdWhoseHandshakesFillALightMachineForSomeSeconds) {
  Machines one(1, 8);
  one.players = 0.65;
  one.run(40, 750);
  one.handshakes = 12;
  one.run(6, 3000);
  EXPECT_EQ(one.refused, 0);
}

TEST(MachineBudgets, AddNoViewersToAMachineThatStartsAndViewersFill) {
  Machines one(1, 8);
  one.run(25, 2000);
  one.handshakes = 22;
  one.run(15, 0);
  one.run(5, 2000);
  EXPECT_EQ(one.refused, 5 * 2000);
}

TEST(MachineBudgets, GiveTheRoomOfThoseWhoLeaveToOthers) {
  Machines one(1, 4);
  one.run(60, 5000);
  for (auto& [name, edge] : one.edges) edge.viewers *= 0.75;
  one.run(5, 0);
  EXPECT_FALSE(one.roster.entries().at("e1-0").info.full);
  one.run(10, 5000);
  EXPECT_NEAR(one.busy(), 0.8, 0.01);
}

TEST(MachineBudgets, KeepTheRoomOfAClassThatHasPaused) {
  Machines one(1, 4);
  one.run(40, 2000);
  for (auto& [name, edge] : one.edges) edge.paused = std::exchange(edge.viewers, 0);
  one.run(60, 2000);
  for (auto& [name, edge] : one.edges) edge.viewers += std::exchange(edge.paused, 0);
  EXPECT_NEAR(one.busy(), 0.8, 0.01);
}

TEST(MachineBudgets, GoByAQuotaThatTheNodesShare) {
  Machines one(1, 4);
  one.quota_of = [](const NodeName&) { return Quota{1, kCores / 4}; };
  one.run(100, 1000);
  EXPECT_NEAR(one.busiest, 0.8 / 4, 0.01);
}

TEST(MachineBudgets, AddUpTheQuotasOfSeparateGroups) {
  Machines one(1, 3);
  one.quota_of = [](const NodeName& name) {
    return Quota{std::hash<NodeName>()(name), kCores / 8};
  };
  one.run(100, 1500);
  EXPECT_NEAR(one.busiest, 0.8 / 2, 0.01);
  one.quota_of = [](const NodeName& name) { return name == "r1" ? Quota{1, 1} : Quota(); };
  one.run(100, 1500);
  EXPECT_NEAR(one.busiest, 0.8, 0.01);
}

// Players take a third as much again on the same cores, which are then three quarters busy.
TEST(MachineBudgets, RefuseNobodyWhileAnEdgeIsFrozenOrRestarts) {
  Machines one(1, 3);
  one.rival = 6;
  one.run(100, 900);
  ASSERT_NEAR(one.busy(), 0.75, 0.01);
  one.stop("e1-0");
  one.passing = 8;
  one.run(8, 100);
  one.passing = 0;
  one.edges.at("e1-0") = {.machine = 1};
  one.join("e1-0");
  one.run(20, 100);
  EXPECT_EQ(one.refused, 0);
}

TEST(MachineBudgets, KeepAFailuresRoomForItsVictims) {
  Machines one(1, 3);
  one.run(60, 5000);
  const double victims = std::exchange(one.edges.at("e1-0").viewers, 0);
  one.run(3, 5000);
  one.edges.at("e1-0").viewers += victims;
  one.stop("e1-0");
  one.run(20, 5000);
  EXPECT_NEAR(one.busiest, 0.8, 0.01);
}

TEST(MachineBudgets, LeaveRoomForALostZoneOrNodeOfAnotherMachine) {
  Machines zones(3, 2, true);
  zones.run(60, 15000);
  EXPECT_NEAR(zones.busy(), 0.8 * 2 / 3, 0.01);
  zones.stop("e3-0");
  zones.stop("e3-1");
  zones.run(30, 15000);
  EXPECT_NEAR(zones.busiest, 0.8, 0.01);

  Machines plain(3, 2);
  plain.run(60, 15000);
  EXPECT_NEAR(plain.busy(), 0.8 * 5 / 6, 0.01);
}

TEST(MachineBudgets, AreSureOfHalfOfTheCoresBesideARival) {
  Machines one(1, 3);
  one.rival = kCores;
  one.run(60, 5000);
  EXPECT_NEAR(one.busy(), 1.4, 0.01);
}

TEST(MachineBudgets, EndSmallMessagesBeforeTheyRefuse) {
  Machines one(1, 3);
  one.steering = 0.4;
  const auto tight = [&one] {
    return one.roster.entries().at("e1-0").allowance.value_or(Allowance{}).tight;
  };
  one.run(85, 1000);
  EXPECT_FALSE(tight());
  one.run(20, 1000);
  EXPECT_TRUE(tight());
  EXPECT_EQ(one.refused, 0);
}

TEST(MachineBudgets, LeaveANodeThatIsAloneToItsOwnRoom) {
  Roster roster;
  MachineBudgets budgets;
  roster.join(Time(), {.name = "e"}, 1, false);
  NodeLoad load{.used = 1000, .room = 1000, .use = {1, 1, 1, 0}};
  load.resources.front() = {1, kListPrice};
  for (Time now; now < Time(20s); now += 1s) {
    roster.hear(now, "e", false);
    roster.note_load(now, "e", load);
    roster.review_machines(now, budgets, 1);
  }
  EXPECT_FALSE(roster.entries().at("e").allowance);
}

}  // namespace
}  // namespace convoy
