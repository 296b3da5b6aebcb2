#include "app/node/store_node.h"

#include <random>

#include "adapters/rocksdb/rocks_disk.h"
#include "protocol/positions/clock_epoch.h"
#include "roles/store/replica.h"

namespace convoy::store {
namespace {

std::uint64_t draw_entropy() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

Day today() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return static_cast<Day>(std::chrono::floor<std::chrono::days>(now).count());
}

}  // namespace

struct StoreNode::Parts {
  Parts(net::EventLoop& loop, const std::filesystem::path& data, ReplicaSettings settings)
      : disk(data, loop), replica(loop, disk, std::move(settings), draw_entropy()) {}

  RocksDisk disk;
  Replica replica;
};

StoreNode::StoreNode(net::EventLoop& loop, const StoreNodeOptions& options)
    : parts_(std::make_unique<Parts>(loop, options.data,
                                     ReplicaSettings{.self = options.advertise,
                                                     .first_layout = first_layout(options.shards),
                                                     .retention = {options.retention_days, today},
                                                     .clock = epoch_now,
                                                     .zone = options.zone})) {
  loop.listen_nodes(options.listen, parts_->replica);
  loop.add(parts_->replica);
}

StoreNode::~StoreNode() = default;

ReplicaStats StoreNode::stats() const { return parts_->replica.stats(); }

}  // namespace convoy::store
