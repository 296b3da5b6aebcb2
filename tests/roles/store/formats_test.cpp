#include <gmock/gmock.h>

#include <fstream>

#include "adapters/backups/backup_file.h"
#include "roles/store/cluster.h"
#include "roles/store/store.pb.h"
#include "tools/local/scratch_folder.h"

namespace convoy::testing {
namespace {

using namespace convoy::store;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

Layout layout_of(std::size_t shard_count) {
  std::vector<std::vector<Address>> shards;
  while (shards.size() < shard_count) shards.push_back(StoreCluster::shard(shards.size()));
  return first_layout(shards);
}

std::string some_entries(std::size_t first) {
  std::string packed;
  for (std::size_t i = first; i < first + 3; ++i) {
    append_entry(packed, encode_key(key(i)), encode_value(record(i)));
  }
  return packed;
}

// Stored data depends on these. A change needs a new format version.
TEST(Formats, KeysAndTheirShardsStayAsTheyAre) {
  EXPECT_EQ(encode_key({"ada", 7}), std::string("\0/ada\0\0\0\7", 9));
  EXPECT_EQ(layout_of(3).ranges_held(2),
            (std::vector<KeyRange>{{slot_boundary(1366), slot_boundary(2048)},
                                   {slot_boundary(3413), slot_boundary(4096)}}));
}

TEST(Formats, ValuesMergeToTheSameInAnyOrder) {
  Random random(1);
  const auto number = [&] { return std::uint64_t{1} << random_below(random, 3) * 27; };
  const auto any = [&] {
    PositionRecord record{.origin = {number(), number(), 1}};
    for (std::uint64_t viewing = 1; viewing <= 3; ++viewing) {
      if (random_below(random, 2) == 0) {
        record.rows.push_back({viewing, number(), static_cast<Frame>(number()), number(),
                               static_cast<std::uint32_t>(number()), number()});
      }
      if (!record.rows.empty()) record.rows.back().left = number();
    }
    record.erased = number();
    record.day = random_below(random, 3);
    EXPECT_EQ(decode_value(encode_value(record)), record);
    return random_below(random, 10) == 0 ? kAbsent : encode_value(record);
  };
  for (int i = 0; i < 20'000; ++i) {
    const Value a = any();
    const Value b = any();
    const Value c = any();
    ASSERT_EQ(merged(a, a), a);
    ASSERT_EQ(merged(a, b), merged(b, a));
    ASSERT_EQ(merged(merged(a, b), c), merged(a, merged(b, c)));
  }
}

TEST(Formats, ShardsAreEvenAndKeysMoveOnlyToANewOne) {
  for (std::size_t count = 2; count <= kMaxShards; ++count) {
    Layout layout = layout_of(count);
    layout.moving = true;
    std::vector<Slot> owned(count);
    for (Slot slot = 0; slot < kSlots; ++slot) {
      const Route route = layout.route(slot);
      ASSERT_TRUE(route.target == route.source || route.target == count - 1);
      ++owned[route.target];
    }
    EXPECT_LE(std::ranges::max(owned) - std::ranges::min(owned), 1) << count;
  }
}

TEST(Formats, ABadFirstLayoutIsRefused) {
  EXPECT_THROW(first_layout({}), std::invalid_argument);
  EXPECT_THROW(first_layout({{"a", "b"}}), std::invalid_argument);
  EXPECT_THROW(first_layout({{"a", "b", "c"}, {"d", "e", "a"}}), std::invalid_argument);
  EXPECT_THROW(layout_of(kMaxShards + 1), std::invalid_argument);
}

TEST(Formats, GarbledRequestsHarmNoReplica) {
  struct Sender final : LinkHandler {
    void on_message(Time, LinkId, Encoding, std::string_view) override { ++replies; }
    void on_close(Time, LinkId) override { ++closes; }
    int replies = 0;
    int closes = 0;
  } sender;
  StoreCluster cluster;
  cluster.write(key(100), record(1));
  std::vector<pb::Request> requests(3);
  requests[0].set_merge(some_entries(0));
  requests[1].mutable_fetch()->set_to("\x0f\xff");
  requests[1].mutable_fetch()->add_digests(7);
  requests[2].mutable_hello()->set_seat(1);
  Random random(1);
  Host& host = cluster.world.host("garbler");
  for (int i = 0; i < 3000; ++i) {
    pb::Request& request = requests[i % requests.size()];
    request.set_store(cluster.client.layout().store);
    request.set_layout_number(1);
    request.set_version(kStoreVersion);
    std::string bytes = request.SerializeAsString();
    bytes[random_below(random, bytes.size())] = static_cast<char>(random_below(random, 256));
    host.send(host.dial_node("a0", sender), Encoding::kBinary, make_bytes(bytes));
    cluster.world.run_for(1ms);
  }
  EXPECT_GT(sender.replies, 0);
  EXPECT_GT(sender.closes, 0);
  cluster.node("b0").stop();
  EXPECT_EQ(cluster.read(key(100)).record, record(1));
}

TEST(Formats, AReplicaDoesNothingForAnotherVersion) {
  struct Sender final : LinkHandler {
    void on_message(Time, LinkId, Encoding, std::string_view message) override {
      replies.emplace_back().ParseFromString(std::string(message));
    }
    void on_close(Time, LinkId) override {}
    std::vector<pb::Reply> replies;
  } sender;
  StoreCluster cluster;
  cluster.read(key(0));
  Host& host = cluster.world.host("sender");
  for (const std::uint32_t version : {0U, 1U, kStoreVersion + 1, kStoreVersion}) {
    pb::Request request;
    request.set_version(version);
    request.set_store(cluster.client.layout().store);
    request.set_layout_number(1);
    request.set_merge(some_entries(0));
    host.send(host.dial_node("a0", sender), Encoding::kBinary,
              make_bytes(request.SerializeAsString()));
    cluster.world.run_for(100ms);
    EXPECT_EQ(cluster.node("a0").disk().contents.entries.empty(), version != kStoreVersion);
  }
  ASSERT_EQ(sender.replies.size(), 4);
  for (const pb::Reply& reply : sender.replies) {
    EXPECT_EQ(reply.version(), kStoreVersion);
    EXPECT_EQ(reply.ok(), &reply == &sender.replies.back());
  }
}

class BackupFile : public ::testing::Test {
 protected:
  void SetUp() override {
    BackupFileWriter writer(path);
    writer.append(some_entries(0));
    writer.append("");
    writer.append(some_entries(3));
    writer.finish();
    std::ifstream in(path, std::ios::binary);
    content.assign(std::istreambuf_iterator<char>(in), {});
  }
  void open(const std::string& changed) const {
    std::ofstream(path, std::ios::binary) << changed;
    const BackupFileReader reader(path);
  }

  local::ScratchFolder folder;
  std::filesystem::path path = folder.path() / "backup";
  std::string content;
};

TEST_F(BackupFile, ReadsBackWhatWasWritten) {
  BackupFileReader reader(path);
  EXPECT_EQ(reader.next(), some_entries(0));
  EXPECT_EQ(reader.next(), some_entries(3));
  EXPECT_EQ(reader.next(), std::nullopt);
}

TEST_F(BackupFile, EveryCutAndEveryChangedByteIsRefused) {
  for (std::size_t i = 0; i < content.size(); ++i) {
    EXPECT_THROW(open(content.substr(0, i)), std::runtime_error) << i;
    std::string changed = content;
    changed[i] ^= 1;
    EXPECT_THROW(open(changed), std::runtime_error) << i;
  }
  EXPECT_THROW(open(content + content), std::runtime_error);
  EXPECT_THAT([&] { open("convoy-positions-backup 6\n"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("this version cannot read")));
}

// In a container the next has the same process id.
TEST_F(BackupFile, WhatAKilledOneLeftDoesNotStopTheNext) {
  const BackupFileWriter killed(folder.path() / "nightly");
  EXPECT_NO_THROW(BackupFileWriter(folder.path() / "nightly").finish());
}

TEST_F(BackupFile, NeverReplacesAFileOrLeavesHalfOfOne) {
  EXPECT_THROW(BackupFileWriter{path}, std::runtime_error);
  BackupFileWriter(folder.path() / "unfinished").append(some_entries(0));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 1);
}

}  // namespace
}  // namespace convoy::testing
