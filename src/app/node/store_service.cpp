#include "app/node/service.h"
#include "app/node/store_node.h"
#include "roles/store/caller.h"

namespace convoy::node {
namespace {

store::StoreNodeOptions options_from(const Context& context) {
  const NodeConfig& node = context.addresses;
  return {node.listen,
          node.advertise,
          node.data,
          context.config.store.shards,
          static_cast<std::uint16_t>(context.config.store.retention_days.value_or(0)),
          node.zone};
}

class StoreService final : public Service {
 public:
  explicit StoreService(const Context& context)
      : replica_(context.loop, options_from(context)),
        member_(context.loop, context.membership(NodeRole::kStore), {.load = [this](Time now) {
                  return NodeLoad{.slow_disk = replica_.disk_is_slow(now)};
                }}) {
    context.loop.add(member_);
  }

  // A replica needs no director, and a spare one is ready to be given a seat.
  std::optional<std::string> obstacle() override {
    const store::Phase phase = replica_.stats().phase;
    if (phase == store::Phase::kServing || phase == store::Phase::kSpare) return std::nullopt;
    return store::name_of(phase);
  }

  void describe(Condition& condition) override {
    const store::ReplicaStats stats = replica_.stats();
    condition.shard = stats.shard;
    condition.shards = stats.shards;
    condition.voters = stats.voters;
    condition.newcomer = stats.newcomer;
    condition.store_version = store::kStoreVersion;
  }

  // The shortest drain is enough to tell the director why it goes.
  bool begin_drain() override {
    member_.drain_self();
    return leaving_ = true;
  }

  std::uint64_t load() override {
    if (leaving_) return 0;
    const store::ReplicaStats stats = replica_.stats();
    return stats.reads + stats.writes;
  }

  void measure(Readings& out, std::optional<LectureId> /*lecture*/) override {
    const store::ReplicaStats stats = replica_.stats();
    out.gauge("serving", replica_.ready() ? 1 : 0, "1 if the replica counts in quorums");
    out.gauge("shard", stats.shard, "The replica's shard, from 1, or 0 if it is in none");
    out.gauge("shards", stats.shards, "How many shards its store has");
    out.gauge("voters", stats.voters, "How many replicas vote in that shard");
    out.gauge("newcomer", stats.newcomer ? 1 : 0,
              "1 if `grow` has given it a vote, and a quorum still needs two of the old replicas");
    out.gauge("files_checked", stats.files_checked ? 1 : 0,
              "1 if it has read all its positions since it started");
    out.gauge("layout_number", stats.layout_number, "The shard layout in force");
    out.counter("reads", stats.reads, "Positions read");
    out.counter("writes", stats.writes, "Positions written");
    out.counter("refused_batches", stats.refused_batches, "Batches of requests refused");
    out.counter("disk_errors", stats.disk_errors, "Failures of the disk");
    out.counter("salvages", stats.salvages, "Rebuilds of a damaged data folder");
    out.counter("catch_ups", stats.catch_ups, "Catch-ups completed");
    out.counter("comparisons", stats.comparisons,
                "Full comparisons with a peer, other than scrubs");
    out.counter("positions_fetched", stats.positions_fetched, "Positions copied from peers");
  }

 private:
  store::StoreNode replica_;
  Member member_;
  bool leaving_ = false;
};

}  // namespace

std::unique_ptr<Service> make_store_service(const Context& context) {
  return std::make_unique<StoreService>(context);
}

}  // namespace convoy::node
