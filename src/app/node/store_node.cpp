#include "app/node/store_node.h"

#include <random>

#include "adapters/rocksdb/rocks_disk.h"
#include "base/core/clock.h"
#include "protocol/positions/clock_epoch.h"
#include "roles/store/replica.h"

namespace convoy::store {
namespace {

std::uint64_t draw_entropy() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

RetentionSettings::Clocks read_clocks() { return {monotonic_now(), Duration(epoch_now())}; }

}  // namespace

struct StoreNode::Parts {
  Parts(net::EventLoop& loop, const std::filesystem::path& data, ReplicaSettings settings)
      : disk(data, loop), replica(loop, disk, std::move(settings), draw_entropy()) {}

  RocksDisk disk;
  Replica replica;
};

StoreNode::StoreNode(net::EventLoop& loop, const StoreNodeOptions& options)
    : parts_(std::make_unique<Parts>(
          loop, options.data,
          ReplicaSettings{.self = options.advertise,
                          .first_layout = first_layout(options.shards),
                          .retention = {options.retention_days, read_clocks},
                          .clock = epoch_now,
                          .zone = options.zone})) {
  loop.listen_nodes(options.listen, parts_->replica);
  loop.add(parts_->replica);
}

StoreNode::~StoreNode() = default;

ReplicaStats StoreNode::stats() const { return parts_->replica.stats(); }

bool StoreNode::disk_is_slow(Time now) const { return parts_->disk.slow(now); }

}  // namespace convoy::store
