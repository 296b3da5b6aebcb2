#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/core/time.h"
#include "base/core/types.h"

namespace convoy::check {

// A failure that the harness caused or witnessed. Nothing that a server says stands in for one.
// Times count from the start of the run.
struct Fault {
  std::string kind;  // For the report: kill, freeze, cut...
  std::string role;  // stream, edge, store, director or etcd.
  std::string node;  // Viewers know a stream server by its name,
  Address address;   // and an edge by the address that they dial.
  Duration at{};
  Duration until = Duration::max();  // When it came back.
  // Nobody noted its end, so a student's save that is acknowledged after it ends it for them.
  bool open_ended = false;
  // For a replica: the addresses of its shard, as `store.shards` has them. Empty if it is in none.
  std::vector<Address> shard;
  bool disk_lost = false;  // The replica came back empty.
};

inline std::vector<Address> shard_of(const Address& replica,
                                     const std::vector<std::vector<Address>>& shards) {
  for (const std::vector<Address>& shard : shards) {
    if (std::ranges::count(shard, replica) > 0) return shard;
  }
  return {};
}

}  // namespace convoy::check
