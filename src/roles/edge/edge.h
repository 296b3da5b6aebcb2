#pragma once

#include <memory>

#include "base/core/gauges.h"
#include "base/core/library.h"
#include "base/core/multicast.h"
#include "base/core/network.h"
#include "merging/planner/merge_group.h"
#include "protocol/positions/position_store.h"
#include "protocol/routing/edge_directory.h"
#include "protocol/routing/load_report.h"
#include "roles/edge/admission/passes.h"
#include "roles/edge/figures/edge_stats.h"

namespace convoy {

class Connections;
class ViewingObserver;

struct EdgeSettings {
  // New demand gets no place beyond this many viewers, whatever room there is. 0 for no ceiling.
  std::size_t capacity = 0;
  PlannerSettings planner;
  Gauges* gauges = nullptr;  // With none, only the ceiling and congestion limit the edge.
  Passes::Sign sign;
  MulticastSender* multicast = nullptr;  // Must outlive the edge.
  // With this many viewers, it asks them to keep standbys, and sends routine news with their
  // frames. Fewer are quickly greeted after a failure, and leave writes to spare.
  std::size_t standbys_from = 200;
  std::size_t most_connections = SIZE_MAX;  // Beyond this, standbys are closed to make room.
  ViewingObserver* observer = nullptr;      // Must outlive the edge.
  std::uint64_t memory_bytes = 0;           // For frames that later streams may need.
};

// Owns viewers' connections and their merge groups. Listen for viewers with it, and add it as an
// actor before the store's client, so that its saves leave in the same turn.
class Edge : public ViewerLinkHandler, public Actor {
 public:
  // Throws std::invalid_argument for bad planner settings. `seed` must differ between processes,
  // as stream ids come from it.
  Edge(Network& network, PositionStore& store, EdgeDirectory& directory, const Library& library,
       const EdgeSettings& settings, std::uint32_t seed);
  ~Edge() override;

  EdgeStats stats() const;
  NodeLoad report(std::uint64_t shards_reached) const;
  std::size_t viewers() const;
  // When it last heard no stream server.
  Time cut_off_at() const;
  // What downloads may send just now. They give way to viewers, and are not booked.
  double spare_bytes_per_second() const;
  std::vector<StreamSample> sample_streams(Time now) const;
  // Tells each such viewer why.
  void close_withdrawn(Time now, const Withdrawal& withdrawal);

  void on_viewer(Time now, LinkId link, const Grant& grant) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time now, LinkId link) override;
  Time poll(Time now) override;

 private:
  const EdgeDirectory& directory_;
  std::unique_ptr<Connections> connections_;
};

}  // namespace convoy
