#pragma once

#include <memory>

#include "roles/store/replica_stats.h"
#include "support/store/simulated_disk.h"
#include "support/world/world.h"

namespace convoy::store {
class Replica;
}

namespace convoy::testing {

// The production replica on a simulated host and disk.
class SimulatedStoreNode {
 public:
  // Starts at once. `shards` is the config's first layout.
  SimulatedStoreNode(World& world, const Address& address,
                     std::vector<std::vector<Address>> shards);
  ~SimulatedStoreNode();

  // Cuts the power: each write that was not yet synced may vanish. Harmless if it is down.
  void stop();
  // Stops it first if it runs.
  void start();
  // From the next start.
  void configure(std::vector<std::vector<Address>> shards) { shards_ = std::move(shards); }

  bool running() const { return replica_ != nullptr; }
  bool ready() const { return running() && stats().phase == store::Phase::kServing; }
  store::ReplicaStats stats() const;
  Host& host() { return host_; }
  SimulatedDisk& disk() { return disk_; }

  bool clock_runs = false;  // The world's time is then added to `clock`.
  Day today = 0;
  int days_passed = 0;      // Really, beside the world's time.
  std::uint64_t clock = 0;  // As an epoch. It stands still.
  Day retention_days = 0;   // From the next start.
  std::string zone;         // Likewise.
  // Likewise. An operator stands by, who lets it begin a store or a shard as soon as it could.
  bool operator_founds = true;

 private:
  World& world_;
  Host& host_;
  std::vector<std::vector<Address>> shards_;
  SimulatedDisk disk_;
  std::unique_ptr<store::Replica> replica_;
};

}  // namespace convoy::testing
