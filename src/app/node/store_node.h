#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "adapters/net/event_loop.h"
#include "roles/store/replica_stats.h"

namespace convoy::store {

struct StoreNodeOptions {
  Address listen;
  Address advertise;           // Its name in the layout.
  std::filesystem::path data;  // Made if it is missing.
  std::vector<std::vector<Address>> shards;
  std::uint16_t retention_days = 0;  // 0 keeps positions for ever.
  std::string zone;
};

// A replica on RocksDB. It listens and adds itself to the loop, which must outlive it and must not
// run again after it is gone.
class StoreNode {
 public:
  // Throws std::exception for bad options, or a data folder that is locked, unwritable or of an
  // unknown format.
  StoreNode(net::EventLoop& loop, const StoreNodeOptions& options);
  ~StoreNode();

  // Caught up, and counting in quorums.
  bool ready() const { return stats().phase == Phase::kServing; }
  ReplicaStats stats() const;
  bool disk_is_slow(Time now) const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace convoy::store
