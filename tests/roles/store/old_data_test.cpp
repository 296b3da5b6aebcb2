// format-1/, format-2/ and format-2-issuers/ hold what 0.2.0, 0.3.0 and commit 3915fcf stored, as
// `tests/audit/upgrade.py
// --sample` left it: the data folders of three killed replicas, of which the third missed the last
// saves, and a backup. The second also has restored positions, tickets and an erasure. The third
// adds the store's identity, a second issuer, and a save after a restored erasure.

#include <fstream>

#include "roles/store/backup_file.h"
#include "roles/store/operator.h"
#include "roles/store/rocks_disk_fixture.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;
using testing::StoreCluster;

class OldData : public RocksDiskTest, public ::testing::WithParamInterface<int> {
 protected:
  OldData() {
    std::ifstream rows(sample / "positions.txt");
    PositionKey key;
    for (Frame frame = 0; rows >> key.lecture >> frame >> std::ws;) {
      std::getline(rows, key.student);
      saved[key] = frame;
    }
    EXPECT_EQ(saved.size(), GetParam() < 3 ? 126 : 127);
    if (GetParam() < 3) return;
    const FirstIssuer first{id_of_issuer("https://first.example.edu")};
    saved[{first.stored_id(id_of_issuer("https://other.example.edu"), "student-1"), 7}] = 42;
  }

  testing::SimulatedDisk::Contents open_copy_of(const std::string& node) {
    fs::copy(sample / node, copies.path() / node);
    disk = std::make_unique<RocksDisk>(copies.path() / node, loop);
    testing::SimulatedDisk::Contents contents{.state = disk->state_at_start(),
                                              .identity = disk->identity()};
    const Page all = scan(kEverything, 1 << 20);
    for (const Entry& entry : unpack_trusted(all.entries)) {
      contents.entries.emplace(entry.key, entry.value);
    }
    return contents;
  }

  void expect_all_and_save_over_them(StoreCluster& cluster) {
    for (const auto& [key, frame] : saved) {
      const PositionStore::Result result = cluster.read(key);
      ASSERT_EQ(result.place(), frame) << key.student;
      const std::uint64_t epoch = result.record.value().highest_ticket().epoch + 1;
      EXPECT_EQ(cluster.write(key, {{epoch, 1, 1}, 0}).place(), 0);
    }
    if (GetParam() < 2) return;
    // A backup from before the erasure must not bring the student back.
    const PositionRecord restored{{1, 1, 1}, 5, PositionRecord::Origin::kRestored};
    const PositionStore::Result erased = cluster.write({"erased", 7}, restored);
    EXPECT_TRUE(erased.quorum);
    EXPECT_EQ(erased.place(), std::nullopt);
    if (GetParam() < 3) return;
    IssuerAnswer answer;
    cluster.await([&](Time now) {
      find_first_issuer(now, cluster.client, {}, [&](Time, const auto& found) { answer = found; });
    });
    EXPECT_EQ(answer.first, (FirstIssuer{id_of_issuer("https://first.example.edu"), true}));
  }

  fs::path sample =
      SAMPLES "/format-" + std::string(std::array{"1", "2", "2-issuers"}.at(GetParam() - 1));
  local::ScratchFolder copies;
  std::map<PositionKey, Frame> saved;
};

INSTANTIATE_TEST_SUITE_P(Formats, OldData, ::testing::Values(1, 2, 3));

TEST_P(OldData, DataFoldersOpenWholeAndTheirReplicasCatchUp) {
  const std::vector<Address> replicas{"127.0.0.1:7601", "127.0.0.1:7602", "127.0.0.1:7603"};
  StoreCluster cluster(std::vector(1, replicas));
  for (const Address& address : replicas) cluster.node(address).stop();
  for (const Address& address : replicas) {
    cluster.node(address).disk().contents = open_copy_of(std::string("store-") + address.back());
    cluster.node(address).start();
  }
  ASSERT_NE(cluster.node(replicas[2]).disk().contents.entries,
            cluster.node(replicas[0]).disk().contents.entries);
  ASSERT_TRUE(cluster.run_until_ready(replicas));
  for (const Address& address : replicas) {
    for (const auto& [key, frame] : saved) {
      const Value value = cluster.node(address).disk().contents.entries.at(encode_key(key));
      EXPECT_EQ(decode_value(value).value().place(), frame) << address << ' ' << key.student;
    }
  }
  expect_all_and_save_over_them(cluster);
}

TEST_P(OldData, ABackupRestoresWhole) {
  StoreCluster cluster(2);
  BackupFileReader file(sample / "positions.backup");
  const testing::Operator<Restore> job(cluster.world.host("operator"), cluster.seeds(),
                                       file.summary(), [&] { return file.next(); });
  ASSERT_TRUE(cluster.run_until([&] { return job.session().outcome().has_value(); }));
  EXPECT_EQ(job.session().outcome().value().message,
            "restored " + std::to_string(saved.size()) + " positions");
  expect_all_and_save_over_them(cluster);
}

}  // namespace
}  // namespace convoy::store
