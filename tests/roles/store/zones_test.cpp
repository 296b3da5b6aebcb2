// A shard of five whose replicas stand in zones.

#include <gmock/gmock.h>

#include "roles/store/cluster.h"
#include "roles/store/layout_change.h"
#include "roles/store/operator.h"

namespace convoy::testing {
namespace {

using store::Growth;
using store::Replacement;
using ::testing::HasSubstr;

constexpr std::size_t kKeys = 100;
const std::vector<Address> kFive = StoreCluster::shard(0, 5);

// A letter stands for a node's zone.
class Zoned : public StoreCluster {
 public:
  explicit Zoned(std::string_view zones, std::uint32_t seed = 1)
      : StoreCluster(std::vector<std::vector<Address>>{shard(0, zones.size())}, seed) {
    start_empty(seeds(), zones);
    restart_client();
    founded = run_until_ready(seeds());
    world.run_for(2s);
  }

  void start_empty(const std::vector<Address>& addresses, std::string_view zones) {
    for (std::size_t index = 0; index < addresses.size(); ++index) {
      SimulatedStoreNode& replica = node(addresses[index]);
      replica.stop();
      replica.disk().contents = {};
      replica.zone = zones.substr(index, 1);
      replica.start();
    }
  }
  // The client stands with `beside`.
  void set_round_trip(Duration between_zones, const Address& beside) {
    std::map<Address, std::string> zones{{"client", node(beside).zone}};
    for (const auto& [address, replica] : nodes) zones[address] = replica.zone;
    for (const auto& [from, one] : zones) {
      for (const auto& [to, other] : zones) {
        if (one != other) world.way(from, to).delay = between_zones / 2;
      }
    }
    world.run_for(2s);
  }
  store::Session::Outcome run(const store::LayoutChange& change, bool ignore_zones = false) {
    Operator<store::change_layout> job(world.host("operator"), seeds(), change, 1);
    job.session().ignores_zones = ignore_zones;
    job.session().named_zones = named_zones;
    run_until([&] { return job.session().outcome().has_value(); }, 120s);
    return job.session().outcome().value();
  }
  // Saves and reads in turn. Each must succeed.
  Duration slowest_in(Duration length) {
    Duration slowest{};
    for (const Time end = world.now() + length; world.now() < end;) {
      const Time began = world.now();
      EXPECT_EQ(write_many(kKeys, ++sequence), kKeys);
      const Time written = world.now();
      EXPECT_EQ(read_many(kKeys, sequence), kKeys);
      slowest = std::max({slowest, written - began, world.now() - written});
      world.run_for(200ms);
    }
    return slowest;
  }

  std::map<Address, std::string> named_zones;
  bool founded = false;
  std::uint64_t sequence = 0;
};

TEST(StoreZones, NoStoreIsFoundedInThreeZonesThatDependsOnOne) {
  for (const char* zones : {"nnssw", "nsw", "nnnnn", "nnnss"})
    EXPECT_TRUE(Zoned(zones).founded) << zones;
  Zoned cluster("wnnns");
  EXPECT_FALSE(cluster.founded);
  cluster.start_empty({"d0"}, "s");
  EXPECT_TRUE(cluster.run_until_ready(kFive));
}

TEST(StoreZones, NoCommandMakesAShardDependOnOneZoneWithoutConsent) {
  Zoned cluster("nsw");
  cluster.start_empty({"n1", "n2", "s1"}, "nns");
  cluster.node("c0").stop();
  for (const store::LayoutChange& change :
       std::vector<store::LayoutChange>{Replacement{"c0", "n1"}, Growth{"a0", {"n1", "n2"}},
                                        std::vector<Address>{"n1", "n2", "s1"}}) {
    EXPECT_THAT(cluster.run(change).message, HasSubstr("no quorum without zone n, which has"));
  }
  EXPECT_EQ(cluster.node("a0").stats().layout_number, 1);
  EXPECT_TRUE(cluster.run(Replacement{"c0", "n1"}, /*ignore_zones=*/true).success);
  EXPECT_TRUE(cluster.run(Replacement{"b0", "s1"}).success) << "that makes nothing worse";
}

TEST(StoreZones, ASilentReplicaCountsInTheZoneThatItIsOrMayBeIn) {
  Zoned cluster("nnssw");
  cluster.start_empty({"n1", "w1"}, "nw");
  cluster.node("a0").stop();
  const auto refusal = HasSubstr("no quorum without zone");
  EXPECT_THAT(cluster.run(Replacement{"e0", "n1"}).message, refusal);
  EXPECT_THAT(cluster.run(Replacement{"c0", "w1"}).message, refusal);
  cluster.named_zones["a0"] = "n";
  EXPECT_THAT(cluster.run(Replacement{"e0", "n1"}).message, refusal);
  EXPECT_TRUE(cluster.run(Replacement{"c0", "w1"}).success);
}

TEST(StoreZones, ACentralStoreIsMendedInPlaceAndSpreadOutWithNoConsent) {
  Zoned cluster("nnnnn");
  ASSERT_EQ(cluster.write_many(kKeys), kKeys);
  const std::vector<Address> spares{"n1", "s1", "s2", "w1"};
  cluster.start_empty(spares, "nssw");
  for (std::size_t index = 0; index < spares.size(); ++index)
    ASSERT_TRUE(cluster.run(Replacement{kFive[index], spares[index]}).success) << index;
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
}

TEST(StoreZones, NothingWaitsForAZoneThatIsKilledFrozenOrCutOff) {
  const std::vector<void (*)(Zoned&, const Address&)> faults{
      [](Zoned& cluster, const Address& node) { cluster.node(node).stop(); },
      [](Zoned& cluster, const Address& node) { cluster.node(node).host().freeze(); },
      [](Zoned& cluster, const Address& node) { cluster.world.isolate(node); }};
  for (const Duration round_trip : {10ms, 40ms, 80ms}) {
    for (const auto fault : faults) {
      Zoned cluster("nnssw");
      cluster.set_round_trip(round_trip, "e0");
      for (const Address node : {"a0", "b0"}) fault(cluster, node);
      EXPECT_LT(cluster.slowest_in(5s) / 1ms, round_trip / 1ms + 30);
      EXPECT_EQ(cluster.client.shards_reached(cluster.client_host.now()), 1);
    }
  }
}

TEST(StoreZones, NothingWaitsForARollingRestart) {
  for (std::uint32_t seed = 0; seed < 10; ++seed) {
    Zoned cluster("nswns", seed);
    cluster.set_round_trip(40ms, kFive[seed % 3]);
    for (const Address& address : kFive) {
      cluster.node(address).stop();
      EXPECT_LT(cluster.slowest_in(1ms + seed * 200ms) / 1ms, 200) << seed << address;
      cluster.node(address).start();
      ASSERT_TRUE(cluster.run_until_ready({address}));
    }
  }
}

// Before the loss, only one other replica takes the saves. It dies as soon as the two serve again.
TEST(StoreZones, ADistantZoneReturnsWithAnyMixOfOldAndEmptyDisks) {
  for (std::uint32_t seed = 0; seed < 12; ++seed) {
    Zoned cluster("nnssw", seed);
    cluster.set_round_trip(80ms, "c0");
    std::array disks{cluster.node("a0").disk().contents, cluster.node("b0").disk().contents};
    std::fill_n(disks.begin(), seed % 3, SimulatedDisk::Contents());
    for (const Address node : {"d0", "e0"}) cluster.node(node).stop();
    ASSERT_EQ(cluster.write_many(kKeys, 2), kKeys);
    for (std::size_t index = 0; index < disks.size(); ++index) {
      cluster.node(kFive[index]).stop();
      cluster.node(kFive[index]).disk().contents = disks[index];
      cluster.node(kFive[index]).start();
    }
    for (const Address node : {"d0", "e0"}) cluster.node(node).start();
    ASSERT_TRUE(cluster.run_until_ready({"a0", "b0", "d0"}, 60s)) << seed;
    cluster.node("c0").stop();
    cluster.node("e0").stop();
    EXPECT_EQ(cluster.read_many(kKeys, 2), kKeys) << seed;
  }
}

// With its handshakes, a first answer takes four round trips of 80 ms.
TEST(StoreZones, AnEdgeThatStartsBesideAStrayStoreWaitsForTheDistantOne) {
  Zoned cluster("nnssw");
  const std::vector<Address> retired{"x", "y", "z"};
  std::deque<SimulatedStoreNode> strays;
  std::vector<Address> seeds = kFive;
  for (const Address& address : retired) {
    strays.emplace_back(cluster.world, address, std::vector<std::vector<Address>>{retired});
    seeds.push_back(address);
  }
  cluster.world.run_for(5s);
  for (const Address& address : kFive) cluster.world.way(address, "late").delay = 320ms;
  Host& host = cluster.world.host("late");
  store::StoreClient late(host, seeds);
  host.add_actor(late);
  cluster.world.run_for(3s);
  EXPECT_EQ(late.layout().store, cluster.client.layout().store);
  host.kill();
}

}  // namespace
}  // namespace convoy::testing
