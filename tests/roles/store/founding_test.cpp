// Empty disks begin nothing by themselves, as they may stand in for volumes that are not mounted.

#include "roles/store/founding.h"

#include <gmock/gmock.h>

#include "roles/store/cluster.h"
#include "roles/store/layout_change.h"
#include "roles/store/operator.h"
#include "roles/store/status_report.h"

namespace convoy::testing {
namespace {

using store::Phase;
using ::testing::HasSubstr;

constexpr std::size_t kKeys = 50;

// Two shards that hold positions, and no operator who stands by.
class Founding : public ::testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster.write_many(kKeys), kKeys);
    for (auto& [address, node] : cluster.nodes) {
      node.operator_founds = false;
      node.start();
    }
    ASSERT_TRUE(cluster.run_until_ready(all));
  }

  void unmount(const std::vector<Address>& addresses) {
    for (const Address& address : addresses) {
      cluster.node(address).stop();
      volumes[address] = std::exchange(cluster.node(address).disk().contents, {});
    }
    for (const Address& address : addresses) cluster.node(address).start();
  }
  void mount_again() {
    for (const auto& [address, volume] : volumes) cluster.node(address).stop();
    for (const auto& [address, volume] : volumes) {
      cluster.node(address).disk().contents = volume;
      cluster.node(address).start();
    }
    ASSERT_TRUE(cluster.run_until_ready(all));
    cluster.restart_client();
  }
  template <auto Job>
  store::Session::Outcome run(auto... arguments) {
    const Operator<Job> job(cluster.world.host("operator"), all, arguments...);
    cluster.run_until([&] { return job.session().outcome().has_value(); }, 60s);
    return job.session().outcome().value();
  }
  store::Session::Outcome found() { return run<store::found_store>(++runs); }
  void expect_none_to_serve(const std::vector<Address>& addresses) {
    cluster.world.run_for(5s);
    for (const Address& address : addresses) EXPECT_FALSE(cluster.node(address).ready()) << address;
  }

  const std::size_t replicas = GetParam() % 2 == 0 ? 3 : 5;
  StoreCluster cluster{{StoreCluster::shard(0, replicas), StoreCluster::shard(1, replicas)},
                       GetParam()};
  const std::vector<Address> all = cluster.seeds();
  std::map<Address, SimulatedDisk::Contents> volumes;
  std::uint64_t runs = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Founding, ::testing::Range(0U, 4U));

TEST_P(Founding, ReplicasWhoseDisksAreMissingWaitForThem) {
  unmount(all);
  expect_none_to_serve(all);
  cluster.restart_client();
  EXPECT_EQ(cluster.write_many(kKeys, 2), 0);
  EXPECT_THAT(run<store::change_layout>(store::AcceptLoss(), 1U).message,
              HasSubstr("convoy positions found"));
  EXPECT_THAT(store::format_status(store::describe_status({}, {})),
              HasSubstr("convoy positions found"));
  mount_again();
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
}

TEST_P(Founding, TheOperatorFoundsAStoreOnce) {
  unmount(all);
  for (const Address& address : all)
    cluster.node(address).host().set_distance(random_between(cluster.world.random(), 0ms, 40ms));
  ASSERT_THAT(found().message, HasSubstr("founded an empty store"));
  for (const Address& address : all) EXPECT_TRUE(cluster.node(address).ready()) << address;
  cluster.restart_client();
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.write_many(kKeys, 2), kKeys);
  const store::Session::Outcome again = found();
  EXPECT_FALSE(again.success);
  EXPECT_THAT(again.message, HasSubstr("already holds a store"));
}

TEST_P(Founding, AcceptsNoLossWhileOneDiskIsLeft) {
  unmount({all.begin(), all.end() - 1});
  EXPECT_THAT(found().message, HasSubstr("already holds a store"));
  expect_none_to_serve({all.begin(), all.end() - 1});
  mount_again();
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
}

TEST_P(Founding, NeedsEveryReplicaAndItsWordEndsWithTheCommand) {
  unmount(all);
  cluster.node(all.back()).stop();
  EXPECT_THAT(found().message, HasSubstr("the same store.shards: " + all.back()));
  cluster.world.run_for(2s);
  cluster.node(all.back()).start();
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.node(all.front()).stats().phase, Phase::kSeekingLayout);
}

TEST_P(Founding, AShardWhoseDisksAreAllMissingWaitsUntilItsLossIsAccepted) {
  const std::vector<Address> second = cluster.shards.back();
  unmount(second);
  expect_none_to_serve(second);
  EXPECT_FALSE(found().success);
  expect_none_to_serve(second);
  EXPECT_TRUE(run<store::change_layout>(store::AcceptLoss(), 1U).success);
  EXPECT_TRUE(cluster.run_until_ready(all));
}

TEST_P(Founding, AnAddedShardNeedsNoSecondWord) {
  const std::vector<Address> third = StoreCluster::shard(2);
  for (const Address& address : third) {
    cluster.node(address).operator_founds = false;
    cluster.node(address).start();
  }
  EXPECT_TRUE(run<store::change_layout>(third, 1U).success);
  EXPECT_EQ(cluster.read_many(kKeys), kKeys);
}

}  // namespace
}  // namespace convoy::testing
