// Course platforms that give the same id to different students.

#include <gtest/gtest.h>

#include "roles/store/backup.h"
#include "roles/store/cluster.h"
#include "roles/store/issuer_store.h"
#include "roles/store/operator.h"

namespace convoy::store {
namespace {

using testing::StoreCluster;

const PositionKey kSeventeen{"17", 7};

// An edge that was started in this second since 1970.
class Platform {
 public:
  Platform(StoreCluster& cluster, const char* issuer, int started)
      : cluster_(cluster),
        store_(cluster.client, issuer, std::chrono::system_clock::from_time_t(started)) {}

  void look() {
    cluster_.world.run_for(promise::kSaveInterval);
    cluster_.await([&](Time now) { store_.poll(now); });
  }
  void save(Frame position) {
    cluster_.await([&](Time now) {
      store_.write(now, kSeventeen, testing::record(position, position),
                   [](Time, const auto& result) { EXPECT_TRUE(result.quorum); });
    });
  }
  PositionStore::Result read() {
    PositionStore::Result found;
    cluster_.await([&](Time now) {
      store_.read(now, kSeventeen, now + 1s, [&](Time, const auto& result) { found = result; });
    });
    return found;
  }
  std::optional<Frame> place() {
    const PositionStore::Result result = read();
    EXPECT_TRUE(result.quorum);
    return result.place();
  }

 private:
  StoreCluster& cluster_;
  IssuerStore store_;
};

template <typename Job>
std::string run(StoreCluster& cluster, auto argument) {
  const testing::Operator<Job> job(cluster.world.host("operator"), cluster.seeds(), argument);
  cluster.run_until([&] { return job.session().outcome().has_value(); }, 60s);
  return job.session().outcome().value_or(Session::Outcome()).message;
}

TEST(Issuers, TheFirstKeepsWhatEarlierReleasesStoredAndNoOtherSeesIt) {
  StoreCluster cluster(2);
  cluster.write(kSeventeen, testing::record(1, 100));
  Platform(cluster, "https://old", 2000).look();
  // Its clock is behind the first one's.
  Platform next(cluster, "https://new", 1000);
  EXPECT_EQ(next.place(), std::nullopt);
  next.save(500);
  EXPECT_EQ(Platform(cluster, "https://old", 3000).place(), 100U);
  EXPECT_EQ(Platform(cluster, "https://new", 3000).place(), 500U);
  EXPECT_EQ(Platform(cluster, "https://third", 3000).place(), std::nullopt);
}

TEST(Issuers, WithoutAQuorumTheFirstIsNeverGuessed) {
  StoreCluster cluster;
  cluster.write(kSeventeen, testing::record(1, 100));
  Platform(cluster, "https://old", 1000).look();
  for (const char* replica : {"a0", "b0"}) cluster.world.host(replica).freeze();
  Platform next(cluster, "https://new", 2000);
  EXPECT_FALSE(next.read().quorum);
  for (const char* replica : {"a0", "b0"}) cluster.world.host(replica).wake();
  cluster.world.run_for(3s);
  EXPECT_EQ(next.place(), std::nullopt);
}

TEST(Issuers, ABackupKeepsThemApartInANewStore) {
  StoreCluster lost;
  Platform(lost, "https://old", 1000).save(100);
  Platform(lost, "https://new", 2000).save(500);
  std::vector<std::string> pages;
  EXPECT_EQ(run<Backup>(lost, [&](const std::string& page) { pages.push_back(page); }),
            "backed up 2 positions");

  StoreCluster fresh;
  Platform next(fresh, "https://new", 3000);
  next.look();
  run<Restore>(fresh, [&, page = pages.begin()]() mutable {
    return page == pages.end() ? std::nullopt : std::optional(*page++);
  });
  next.look();
  EXPECT_EQ(next.place(), 500U);
  EXPECT_EQ(Platform(fresh, "https://old", 4000).place(), 100U);
}

TEST(Issuers, TheRetentionPeriodLeavesTheFirstOnesClaim) {
  StoreCluster cluster;
  Platform(cluster, "https://old", 1000).look();
  const Value claim = encode_value(cluster.read(kFirstIssuer).record.value_or(PositionRecord()));
  Forgetting forgetting;
  forgetting.set_expiry({.hide_before = 60'000, .drop_before = 60'000, .today = 60'001});
  EXPECT_EQ(forgetting.kept(encode_key(kFirstIssuer), claim), claim);
}

}  // namespace
}  // namespace convoy::store
