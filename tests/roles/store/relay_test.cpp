// Which relays a client uses when it is cut off from a shard.

#include <gtest/gtest.h>

#include "roles/store/cluster.h"
#include "roles/store/relay.h"

namespace convoy::testing {
namespace {

class Server : private LinkHandler {
 public:
  explicit Server(Host& host) : host(host) { start(); }

  void start() {
    host.kill();
    relay_.emplace(host, static_cast<LinkHandler&>(*this), [](LinkId) {});
    host.listen_for_nodes(*relay_);
    host.add_actor(*relay_);
  }

  Host& host;

 private:
  void on_message(Time, LinkId, Encoding, std::string_view) override {}
  void on_close(Time, LinkId) override {}

  std::optional<store::Relay> relay_;
};

struct Relayed : StoreCluster {
  explicit Relayed(int count) {
    std::vector<Address> names;
    for (int number = 0; number < count; ++number) {
      servers.emplace_back(world.host(names.emplace_back("s" + std::to_string(number))));
    }
    client.use_relays([names] { return names; });
    EXPECT_TRUE(write(key(1), record(1)).quorum);
  }

  void cut_off(const Address& name) {
    for (const Address& replica : seeds()) world.cut(name, replica);
  }
  Duration time_to_save() {
    const Time began = world.now();
    EXPECT_TRUE(write(key(1), record(2)).quorum);
    return world.now() - began;
  }
  void expect_to_spare_any_one_relay() {
    for (Server& frozen : servers) {
      frozen.host.freeze();
      EXPECT_LT(time_to_save(), 50ms) << frozen.host.address();
      frozen.host.wake();
      world.run_for(100ms);
    }
  }

  std::deque<Server> servers;
};

TEST(Relays, OneThatWorksIsFoundBesideOneThatDoesNotAndADeadReplica) {
  for (const Address dead : {"a0", "b0", "c0"}) {
    for (const Address useless : {"s0", "s1"}) {
      Relayed cluster(2);
      cluster.node(dead).stop();
      cluster.cut_off(useless);
      cluster.cut_off("client");
      cluster.world.run_for(4s);
      for (int second = 0; second < 5; ++second) {
        EXPECT_LT(cluster.time_to_save(), 50ms) << dead << ' ' << useless;
        cluster.world.run_for(1s);
      }
    }
  }
}

TEST(Relays, ThoseThatRefuseTheDialDoNotHoldUpTheSearch) {
  for (int alive = 0; alive < 4; ++alive) {
    Relayed cluster(4);
    for (int other = 0; other < 4; ++other) {
      if (other != alive) cluster.servers[other].host.kill();
    }
    cluster.cut_off("client");
    cluster.world.run_for(1900ms);
    EXPECT_LT(cluster.time_to_save(), 500ms) << alive;
  }
}

TEST(Relays, SpreadOutAgainWhenOneIsBackSoThatNoneIsNeeded) {
  Relayed cluster(3);
  cluster.cut_off("client");
  cluster.world.run_for(4s);
  for (Server& restarted : cluster.servers) {
    restarted.host.kill();
    cluster.world.run_for(4s);
    restarted.start();
    cluster.world.run_for(4s);
    cluster.expect_to_spare_any_one_relay();
  }
}

TEST(Relays, SpreadOutInASecondCutTooThoughItReachesOneReplicaAfterAnother) {
  Relayed cluster(3);
  cluster.cut_off("client");
  cluster.world.run_for(4s);
  cluster.world.heal_all();
  cluster.world.run_for(4s);
  for (const Address& replica : cluster.seeds()) {
    cluster.world.cut("client", replica);
    cluster.world.run_for(600ms);
  }
  cluster.world.run_for(4s);
  cluster.expect_to_spare_any_one_relay();
}

TEST(Relays, OneThatCannotRelayDoesNotDelayTheMoveFromOneThatCrashes) {
  for (const int crashed : {0, 1}) {
    for (const Duration wait : {8100ms, 8600ms, 9100ms}) {
      Relayed cluster(3);
      cluster.cut_off("s2");
      cluster.cut_off("client");
      cluster.world.run_for(wait);
      cluster.servers[crashed].host.kill();
      EXPECT_LT(cluster.time_to_save(), 100ms) << crashed;
    }
  }
}

TEST(Relays, OneThatCrashesWithTwoLinksIsReplacedAtOnce) {
  for (const int crashed : {0, 1}) {
    Relayed cluster(2);
    cluster.cut_off("client");
    cluster.world.run_for(4s);
    cluster.servers[crashed].start();
    EXPECT_LT(cluster.time_to_save(), 100ms);
  }
}

}  // namespace
}  // namespace convoy::testing
