#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/core/cores.h"
#include "base/core/time.h"
#include "tools/local/zones.h"

namespace convoy::local {

struct ClusterShape {
  std::size_t edges = 2;
  std::size_t stream_servers = 3;
  std::size_t shards = 1;
  std::size_t replicas = 5;  // In each shard.
  std::size_t directors = 1;
  std::size_t etcd_members = 1;
  int zones = 0;                 // Each role is dealt over them, and so is each shard.
  bool central_streams = false;  // But the stream servers stand in one more.
};

struct PlannedFault {
  Duration at{};
  std::string kind;  // kill or freeze. For a zone also cut, isolate or return, and for all restart.
  std::string role;  // stream, edge, store, director, etcd, zone or all.
};

// From T:KIND:ROLE. Throws std::invalid_argument.
PlannedFault parse_fault(const std::string& text);

// Of video at 1.5 Mbit/s.
inline constexpr std::size_t kRealFrameBytes = 7500;

struct Demand {
  std::size_t viewers = 0;
  std::vector<PlannedFault> faults;
  std::optional<std::size_t> edges;
  std::optional<std::size_t> stream_servers;
  std::optional<std::uint32_t> total_slots;
  ZonePlan zones;
  std::size_t frame_bytes = kRealFrameBytes;
};

struct Sizing {
  ClusterShape shape;
  std::uint32_t edge_capacity = 0;
  std::uint32_t edge_threads = 1;
  std::vector<std::uint32_t> slots;  // Of each stream server.
};

// A cluster that carries the demand even after its faults and the loss of a zone, wherever the
// demand leaves the choice open. Throws std::invalid_argument if it leaves a server no slot, or a
// fault no node to hit.
Sizing size_cluster(const Demand& demand, std::size_t cores);

}  // namespace convoy::local
