#pragma once

#include <map>
#include <memory>

#include "protocol/positions/update.h"
#include "roles/store/store_client.h"
#include "support/store/simulated_node.h"

namespace convoy::testing {

// What an edge allows for a read.
inline constexpr Duration kReadTime = 300ms;

// A simulated store with one client. Shard 0 is a0, b0 and c0, shard 1 is a1, b1 and c1, and so on.
// A shard of five goes on with d and e.
class StoreCluster {
 public:
  using Result = PositionStore::Result;

  explicit StoreCluster(std::size_t shard_count = 1, std::uint32_t seed = 1);
  explicit StoreCluster(std::vector<std::vector<Address>> layout, std::uint32_t seed = 1);

  static std::vector<Address> shard(std::size_t number, std::size_t replicas = 3);
  // Starts the node on first use.
  SimulatedStoreNode& node(const Address& address);
  std::vector<Address> seeds() const;
  // Runs the world until `holds`, and says whether that came within `limit`.
  bool run_until(const std::function<bool()>& holds, Duration limit = 10s);
  bool run_until_ready(const std::vector<Address>& addresses, Duration limit = 10s);

  // As when an edge restarts, and knows only its config.
  void restart_client();
  // Runs `submit` in the client's process, and the world until nothing is pending.
  void await(const std::function<void(Time)>& submit);
  // Each runs the world until the answer.
  Result read(const PositionKey& key);
  Result write(const PositionKey& key, const store::Written& written);
  // As an edge does, whose clock shows the save's time.
  Result save(const PositionKey& key, PlaceUpdate update);
  // Writes or reads key(i) and record(i) for i below `count`, in one turn. Returns how many were
  // acknowledged, or found.
  std::size_t write_many(std::size_t count, std::uint64_t sequence = 1);
  std::size_t read_many(std::size_t count, std::uint64_t sequence = 1);

  World world;
  std::vector<std::vector<Address>> shards;
  std::map<Address, SimulatedStoreNode> nodes;
  Host& client_host;
  store::StoreClient client;
};

inline PositionKey key(std::size_t number) {
  return {"student-" + std::to_string(number), static_cast<LectureId>(number % 7)};
}

inline PositionRecord record(std::uint64_t sequence, std::size_t position = 100) {
  return {{{.viewing = 9, .sequence = sequence, .frame = static_cast<Frame>(position)}}};
}

}  // namespace convoy::testing
