// Course platforms that give the same id to different students.

#include <gmock/gmock.h>

#include "roles/store/issuer_store.h"
#include "roles/store/layout_change.h"
#include "roles/store/operated_store.h"

namespace convoy::store {
namespace {

using testing::OperatedStore;
using testing::Pages;
using testing::StoreCluster;

constexpr const char* kOld = "https://old";
constexpr const char* kNew = "https://new";
const PositionKey kSeventeen{"17", 7};

// An edge that has just started.
class Platform {
 public:
  Platform(StoreCluster& cluster, const char* issuer)
      : cluster_(cluster),
        host_(cluster.world.host(std::string("edge of ") + issuer)),
        client_(host_, cluster.seeds()),
        store_(client_, issuer) {
    host_.add_actor(store_);
    host_.add_actor(client_);
  }
  ~Platform() { host_.kill(); }

  void save(Frame position, const PositionKey& key = kSeventeen) {
    EXPECT_TRUE(try_to_save(position, key).quorum);
  }
  PositionStore::Result try_to_save(Frame position, const PositionKey& key = kSeventeen) {
    return await([&](Time now, auto done) {
      store_.write(now, key, testing::record(position, position), done);
    });
  }
  PositionStore::Result read(const PositionKey& key = kSeventeen) {
    return await([&](Time now, auto done) { store_.read(now, key, now + 1s, done); });
  }
  std::optional<Frame> place(const PositionKey& key = kSeventeen) {
    const PositionStore::Result result = read(key);
    EXPECT_TRUE(result.quorum);
    return result.place();
  }
  bool awaits_operator() const { return store_.awaits_operator(); }

 private:
  PositionStore::Result await(const std::function<void(Time, PositionStore::Callback)>& begin) {
    std::optional<PositionStore::Result> found;
    host_.post({},
               [&](Time now) { begin(now, [&](Time, const auto& result) { found = result; }); });
    cluster_.run_until([&] { return found.has_value(); });
    return found.value();
  }

  StoreCluster& cluster_;
  testing::Host& host_;
  StoreClient client_;
  IssuerStore store_;
};

// As an edge wrote it before each shard had a copy.
void claim_as_an_earlier_release(StoreCluster& cluster, const char* issuer) {
  const testing::OldValue claim{
      ~std::uint64_t{1000}, id_of_issuer(issuer), 0, kNoPosition, 65'535, true};
  cluster.write(kFirstIssuer, decode_fact(claim.upgraded(kFirstIssuer)).value());
}

std::size_t shard_of(const StoreCluster& cluster, const PositionKey& key) {
  return cluster.client.layout().route(slot_for(key.student)).source;
}

PositionKey student_outside(const StoreCluster& cluster, std::size_t shard) {
  std::size_t number = 0;
  while (shard_of(cluster, testing::key(number)) == shard) ++number;
  return testing::key(number);
}

void lose_disks(StoreCluster& cluster, std::size_t shard) {
  const std::vector<Address> replicas = StoreCluster::shard(shard);
  for (const Address& address : replicas) cluster.node(address).stop();
  for (const Address& address : replicas) {
    cluster.node(address).disk().contents = {};
    cluster.node(address).start();
  }
  ASSERT_TRUE(cluster.run_until_ready(replicas, 30s));
}

TEST(Issuers, TheFirstKeepsWhatEarlierReleasesStoredAndNoOtherSeesIt) {
  for (const bool claimed : {false, true}) {
    StoreCluster cluster(2);
    cluster.write(kSeventeen, testing::record(1, 100));
    if (claimed) claim_as_an_earlier_release(cluster, kOld);
    if (!claimed) {
      const Platform idle(cluster, kOld);
      cluster.world.run_for(1s);
    }
    {
      Platform next(cluster, kNew);
      EXPECT_EQ(next.place(), std::nullopt);
      next.save(500);
      EXPECT_EQ(next.place(), 500U);
    }
    EXPECT_EQ(Platform(cluster, kOld).place(), 100U);
    EXPECT_EQ(Platform(cluster, kNew).place(), 500U);
    EXPECT_EQ(Platform(cluster, "https://third").place(), std::nullopt);
    if (!claimed) {
      EXPECT_EQ(Platform(cluster, "").place(), std::nullopt);
    }
  }
}

// journal/bugs/K35-no-issuer-shares-first-issuers-places.md
TEST(Issuers, InAStoreOf031APlatformWithNoIssuerWaitsForTheOperatorsWord) {
  StoreCluster cluster(2);
  claim_as_an_earlier_release(cluster, kOld);
  Platform(cluster, kOld).save(100);
  EXPECT_EQ(Platform(cluster, kNew).place(), std::nullopt);
  Platform unnamed(cluster, "");
  EXPECT_FALSE(unnamed.read().quorum);
  EXPECT_FALSE(unnamed.try_to_save(500).quorum);
  EXPECT_TRUE(unnamed.awaits_operator());
  EXPECT_EQ(Platform(cluster, "any new name").place(), std::nullopt);
  EXPECT_EQ(Platform(cluster, kOld).place(), 100U);
}

TEST(Issuers, APlatformWithNoIssuerKeepsWhatItStoredAfter031HadChosenAnother) {
  StoreCluster cluster(2);
  claim_as_an_earlier_release(cluster, kOld);
  cluster.write(kSeventeen, testing::record(1, 100));
  EXPECT_EQ(Platform(cluster, "none").place(), 100U);
}

TEST(Issuers, APlatformWithNoIssuerIsKeptApartToo) {
  StoreCluster cluster;
  Platform(cluster, "").save(100);
  EXPECT_EQ(Platform(cluster, kNew).place(), std::nullopt);
  EXPECT_EQ(Platform(cluster, "").place(), 100U);
  EXPECT_EQ(Platform(cluster, "none").place(), 100U);
}

TEST(Issuers, APlatformWithNoIssuerKeepsWhatEarlierReleasesStored) {
  StoreCluster cluster(2);
  cluster.write(kSeventeen, testing::record(1, 100));
  EXPECT_EQ(Platform(cluster, "").place(), 100U);
}

TEST(Issuers, TwoThatStartTogetherAgreeWhichWasFirst) {
  for (std::uint32_t seed = 0; seed < 60; ++seed) {
    StoreCluster cluster(2, seed);
    Platform one(cluster, seed % 2 == 0 ? kOld : kNew);
    cluster.world.run_for(seed * 700us);
    Platform other(cluster, seed % 2 == 0 ? kNew : kOld);
    one.save(100);
    other.save(500);
    cluster.world.run_for(6s);
    ASSERT_EQ(one.place(), 100U) << seed;
    ASSERT_EQ(other.place(), 500U) << seed;
  }
}

TEST(Issuers, WithoutAQuorumTheFirstIsNeverGuessed) {
  StoreCluster cluster(2);
  claim_as_an_earlier_release(cluster, kOld);
  const PositionKey student = student_outside(cluster, shard_of(cluster, kFirstIssuer));
  cluster.write(student, testing::record(1, 100));
  const std::vector<Address> replicas = StoreCluster::shard(shard_of(cluster, kFirstIssuer));
  for (const Address& replica : replicas) cluster.world.host(replica).freeze();
  Platform next(cluster, kNew);
  EXPECT_FALSE(next.read(student).quorum);
  for (const Address& replica : replicas) cluster.world.host(replica).wake();
  cluster.world.run_for(3s);
  EXPECT_EQ(next.place(student), std::nullopt);
}

TEST(Issuers, NorIsItGuessedWhileTheOnlyShardIsFrozen) {
  StoreCluster cluster;
  Platform(cluster, kOld).save(100);
  for (const char* replica : {"a0", "b0"}) cluster.world.host(replica).freeze();
  Platform next(cluster, kNew);
  EXPECT_FALSE(next.read().quorum);
  for (const char* replica : {"a0", "b0"}) cluster.world.host(replica).wake();
  cluster.world.run_for(3s);
  EXPECT_EQ(next.place(), std::nullopt);
}

TEST(Issuers, OneShardsOutageOrLossTouchesOnlyItsOwnStudents) {
  for (const std::size_t shard : {0, 1}) {
    OperatedStore cluster;
    claim_as_an_earlier_release(cluster, kOld);
    for (const Address& address : StoreCluster::shard(1)) cluster.node(address);
    {
      const Platform running(cluster, kOld);
      cluster.run<change_layout>(StoreCluster::shard(1), 1);
      cluster.world.run_for(6s);
    }
    const PositionKey student = student_outside(cluster, shard);
    Platform(cluster, kOld).save(100, student);
    const std::vector<Address> replicas = StoreCluster::shard(shard);
    for (const Address& address : {replicas[0], replicas[1]}) cluster.node(address).stop();
    EXPECT_EQ(Platform(cluster, kOld).place(student), 100U);
    lose_disks(cluster, shard);
    EXPECT_EQ(Platform(cluster, kNew).place(student), std::nullopt);
    EXPECT_EQ(Platform(cluster, kOld).place(student), 100U);
  }
}

TEST(Issuers, AShardThatIsAddedWhileNoEdgeRunsKnowsTheFirst) {
  OperatedStore cluster;
  Platform(cluster, kOld).save(100);
  for (const Address& address : StoreCluster::shard(1)) cluster.node(address);
  cluster.run<change_layout>(StoreCluster::shard(1), 1);
  lose_disks(cluster, 0);
  EXPECT_EQ(cluster.first_issuer(), FirstIssuer{id_of_issuer(kOld)});
}

TEST(Issuers, ARefilledShardKnowsTheFirstBeforeASaveInItIsAcknowledged) {
  StoreCluster cluster(2);
  Platform(cluster, kOld).save(100);
  cluster.read(kSeventeen);
  const std::size_t shard =
      shard_of(cluster, {FirstIssuer{id_of_issuer(kOld)}.stored_id(id_of_issuer(kNew), "17")});
  {
    Platform next(cluster, kNew);
    next.save(400);
    lose_disks(cluster, shard);
    next.save(500);
  }
  lose_disks(cluster, 1 - shard);
  EXPECT_EQ(Platform(cluster, kNew).place(), 500U);
}

TEST(Issuers, ABackupKeepsThemApartInANewStoreWhicheverStartsFirst) {
  const PositionKey eighteen{"18", 7};
  OperatedStore lost;
  Platform(lost, kOld).save(100);
  Platform(lost, kNew).save(500);
  Platform(lost, kNew).save(600, eighteen);
  lost.erase("18");
  const Pages backup = lost.back_up();
  for (const std::string first : {kOld, kNew, "https://third", "nobody"}) {
    SCOPED_TRACE(first);
    OperatedStore fresh(2, 2);
    if (first != "nobody") Platform(fresh, first.c_str()).save(3333);
    fresh.restore(backup);
    EXPECT_EQ(Platform(fresh, kNew).place(), first == kNew ? 3333 : 500);
    EXPECT_EQ(Platform(fresh, kOld).place(), first == kOld ? 3333 : 100);
    EXPECT_EQ(Platform(fresh, kNew).place(eighteen), 600U);
  }
}

TEST(Issuers, TheLedgerErasesOnlyTheSamePlatformsStudentWhicheverStartsFirst) {
  OperatedStore lost;
  Platform(lost, kOld).save(100);
  Platform(lost, kNew).save(500);
  const Pages backup = lost.back_up();
  lost.erase("17");
  for (const char* first : {kOld, kNew}) {
    OperatedStore fresh(1, 2);
    fresh.ledger_text = lost.ledger_text;
    Platform(fresh, first).read();
    EXPECT_TRUE(fresh.try_to_restore(backup).success);
    EXPECT_EQ(Platform(fresh, kOld).place(), std::nullopt);
    EXPECT_EQ(Platform(fresh, kNew).place(), 500U);
  }
}

TEST(Issuers, AnUpgradedStoresBackupGoesToItsIssuerWhereNoneWasFirst) {
  OperatedStore lost;
  claim_as_an_earlier_release(lost, kOld);
  Platform(lost, kOld).save(100);
  OperatedStore fresh;
  Platform(fresh, "").read();
  fresh.restore(lost.back_up());
  EXPECT_EQ(Platform(fresh, kOld).place(), 100U);
}

TEST(Issuers, IdsThatTwoPlatformsSharedStayWithTheOneInTheConfig) {
  OperatedStore lost;
  claim_as_an_earlier_release(lost, kOld);
  Platform(lost, "none").save(100);
  OperatedStore fresh;
  Platform(fresh, "").read();
  fresh.restore(lost.back_up(), id_of_issuer(kNoIssuer));
  EXPECT_EQ(Platform(fresh, "").place(), 100U);
}

TEST(Issuers, AnEdgeThatRunsThroughARestoreFindsItsOwnStudents) {
  OperatedStore lost;
  Platform(lost, kOld).save(100);
  Platform(lost, kNew).save(500);
  const Pages backup = lost.back_up();
  OperatedStore fresh;
  Platform running(fresh, kNew);
  EXPECT_EQ(running.place(), std::nullopt);
  fresh.restore(backup);
  EXPECT_EQ(running.place(), 500U);
  EXPECT_EQ(Platform(fresh, kOld).place(), 100U);
}

TEST(Issuers, ARunningEdgeAsksANewStoreAgain) {
  StoreCluster cluster;
  Platform running(cluster, kOld);
  running.save(100);
  cluster.world.host(std::string("edge of ") + kOld).freeze();
  lose_disks(cluster, 0);
  Platform(cluster, kNew).save(500);
  cluster.world.host(std::string("edge of ") + kOld).wake();
  PositionStore::Result result;
  for (int tries = 0; tries < 20 && !result.quorum; ++tries) result = running.read();
  EXPECT_TRUE(result.quorum);
  EXPECT_EQ(result.place(), std::nullopt);
}

TEST(Issuers, WhatWaitsForALostStoreIsNotWrittenToTheNext) {
  StoreCluster cluster;
  Platform running(cluster, kOld);
  running.save(100);
  testing::Host& host = cluster.world.host(std::string("edge of ") + kOld);
  host.freeze();
  lose_disks(cluster, 0);
  Platform(cluster, kNew).save(500);
  // Its next copy of the choice is due as it wakes, and so is a save under the old plain id.
  cluster.world.run_for(promise::kSaveInterval);
  host.wake();
  EXPECT_FALSE(running.try_to_save(900).quorum);
  cluster.world.run_for(1s);
  EXPECT_EQ(Platform(cluster, kNew).place(), 500U);
  EXPECT_EQ(running.place(), std::nullopt);
}

TEST(Issuers, TheRetentionPeriodLeavesTheChoice) {
  StoreCluster cluster;
  Platform(cluster, kOld).read();
  Forgetting forgetting;
  forgetting.set_expiry({.hide_before = 60'000, .drop_before = 60'000, .today = 60'001});
  const auto& entries = cluster.node("a0").disk().contents.entries;
  EXPECT_EQ(entries.size(), 2);
  for (const auto& [key, value] : entries) EXPECT_EQ(forgetting.kept(key, value), value);
}

}  // namespace
}  // namespace convoy::store
