#pragma once

#include <string>

#include "base/core/editions.h"
#include "protocol/routing/cluster_map.h"

namespace convoy {

// What a node's next process needs while it hears no director.
struct MemberMemory {
  static constexpr const char* kFile = "last-heard";  // In the node's data folder.

  ClusterMap map;  // The nodes alone, with no passing marks. No director takes over its version, 0.
  bool drain_ordered = false;
  std::uint64_t order_version = 0;
  Editions editions;

  static MemberMemory of(const ClusterMap& map, bool drain_ordered, std::uint64_t order_version);
  // Bytes that no node wrote give an empty memory.
  static MemberMemory decode(const std::string& bytes);
  std::string encode() const;
  bool operator==(const MemberMemory&) const = default;
};

}  // namespace convoy
