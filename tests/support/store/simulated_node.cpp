#include "support/store/simulated_node.h"

#include "roles/store/replica.h"

namespace convoy::testing {

SimulatedStoreNode::SimulatedStoreNode(World& world, const Address& address,
                                       std::vector<std::vector<Address>> shards)
    : world_(world),
      host_(world.host(address)),
      shards_(std::move(shards)),
      disk_(host_, world.random()) {
  start();
}

SimulatedStoreNode::~SimulatedStoreNode() = default;

void SimulatedStoreNode::stop() {
  if (!running()) return;
  host_.kill();
  disk_.lose_power();
  replica_.reset();
}

void SimulatedStoreNode::start() {
  stop();
  // Small pages and frequent scrubs, so that a short test with few keys meets both.
  store::ReplicaSettings settings{
      .self = host_.address(),
      .first_layout = store::first_layout(shards_),
      .pull = {.page_bytes = 256, .entries_per_bucket = 2},
      .retention =
          {retention_days,
           [this] {
             return store::RetentionSettings::Clocks{world_.now() + days_passed * 24h, today * 24h};
           }},
      .scrub_period = 30s,
      .clock = [this] { return clock + (clock_runs ? world_.now().time_since_epoch() / 1us : 0); },
      .zone = zone};
  replica_ = std::make_unique<store::Replica>(host_, disk_, std::move(settings),
                                              random_below(world_.random(), ~0ULL));
  if (operator_founds) {
    replica_->allow_founding(kNever);
    replica_->allow_empty_start(kNever);
  }
  host_.listen_for_nodes(*replica_);
  host_.add_actor(*replica_);
}

store::ReplicaStats SimulatedStoreNode::stats() const {
  return running() ? replica_->stats() : store::ReplicaStats{};
}

}  // namespace convoy::testing
