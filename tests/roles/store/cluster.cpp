#include "roles/store/cluster.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "base/core/invariant.h"

namespace convoy::testing {
namespace {

std::vector<std::vector<Address>> first_shards(std::size_t count) {
  std::vector<std::vector<Address>> shards;
  while (shards.size() < count) shards.push_back(StoreCluster::shard(shards.size()));
  return shards;
}

}  // namespace

StoreCluster::StoreCluster(std::size_t shard_count, std::uint32_t seed)
    : StoreCluster(first_shards(shard_count), seed) {}

StoreCluster::StoreCluster(std::vector<std::vector<Address>> layout, std::uint32_t seed)
    : world(seed),
      shards(std::move(layout)),
      client_host(world.host("client")),
      client(client_host, seeds()) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  client_host.add_actor(client);
  for (const Address& address : seeds()) node(address);
  invariant(run_until_ready(seeds()), "a new store starts");
}

std::vector<Address> StoreCluster::shard(std::size_t number, std::size_t replicas) {
  std::vector<Address> names;
  for (char letter = 'a'; names.size() < replicas; ++letter) {
    names.push_back(letter + std::to_string(number));
  }
  return names;
}

SimulatedStoreNode& StoreCluster::node(const Address& address) {
  return nodes.try_emplace(address, world, address, shards).first->second;
}

std::vector<Address> StoreCluster::seeds() const {
  std::vector<Address> all;
  for (const auto& shard : shards) all.insert(all.end(), shard.begin(), shard.end());
  return all;
}

bool StoreCluster::run_until(const std::function<bool()>& holds, Duration limit) {
  const Time end = world.now() + limit;
  while (!holds() && world.now() < end) world.run_for(1ms);
  return holds();
}

bool StoreCluster::run_until_ready(const std::vector<Address>& addresses, Duration limit) {
  const auto ready = [this](const Address& address) { return node(address).ready(); };
  return run_until([&] { return std::ranges::all_of(addresses, ready); }, limit);
}

void StoreCluster::restart_client() {
  client_host.kill();
  std::destroy_at(&client);
  std::construct_at(&client, client_host, seeds());
  client_host.add_actor(client);
}

void StoreCluster::await(const std::function<void(Time)>& submit) {
  client_host.post({}, submit);
  world.run_for(1us);
  invariant(run_until([this] { return client.stats().pending == 0; }), "every call is answered");
}

StoreCluster::Result StoreCluster::read(const PositionKey& key) {
  Result answer;
  await([&](Time now) {
    client.read(now, key, now + kReadTime, [&](Time, const Result& got) { answer = got; });
  });
  return answer;
}

StoreCluster::Result StoreCluster::write(const PositionKey& key, const store::Written& written) {
  Result answer;
  await([&](Time now) {
    client.write(now, key, written, [&](Time, const Result& got) { answer = got; });
  });
  return answer;
}

StoreCluster::Result StoreCluster::save(const PositionKey& key, PlaceUpdate update) {
  update.place.clock = update.place.time;
  Result result = read(key);
  const auto written = accepted(result.record.value_or(PositionRecord()), update);
  return result.quorum && written ? write(key, *written) : result;
}

std::size_t StoreCluster::write_many(std::size_t count, std::uint64_t sequence) {
  std::size_t acknowledged = 0;
  await([&](Time now) {
    for (std::size_t i = 0; i < count; ++i) {
      client.write(now, key(i), record(sequence, i),
                   [&](Time, const Result& got) { acknowledged += got.quorum; });
    }
  });
  return acknowledged;
}

std::size_t StoreCluster::read_many(std::size_t count, std::uint64_t sequence) {
  std::size_t found = 0;
  await([&](Time now) {
    for (std::size_t i = 0; i < count; ++i) {
      client.read(now, key(i), now + kReadTime, [&, i](Time, const Result& got) {
        found += got.place() == i && got.record->shown().front().sequence == sequence;
      });
    }
  });
  return found;
}

}  // namespace convoy::testing
