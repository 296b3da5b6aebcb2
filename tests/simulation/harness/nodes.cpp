#include "simulation/harness/nodes.h"

#include "protocol/routing/hashing.h"

namespace convoy::testing {
namespace {

constexpr Duration kWallClockAtWorldZero = 1'800'000'000s;

std::vector<Address> store_seeds(const Setting& setting) {
  std::vector<Address> seeds;
  for (const auto& shard : setting.shards) seeds.insert(seeds.end(), shard.begin(), shard.end());
  return seeds;
}

Gauges* gauges_of(const Setting& setting, Host& host) {
  return setting.shape.gauges ? &host.machine() : nullptr;
}

EdgeSettings edge_settings(const Setting& setting, Host& host) {
  EdgeSettings settings = setting.shape.edge;
  settings.gauges = gauges_of(setting, host);
  settings.sign = [](std::string_view text) { return std::to_string(hash_name(text)); };
  return settings;
}

}  // namespace

MemberConfig Node::membership(std::uint32_t capacity) const {
  World& world = setting_.world;
  return {.self = {.name = name(),
                   .role = role_,
                   .address = address(),
                   .admin_address = name(),
                   .capacity = capacity,
                   .zone = zone_name(zone_)},
          .directors = setting_.directors,
          .clock_offset = kWallClockAtWorldZero + (world.now() - host_.now()) + clock_error,
          .seed = world.random()(),
          .reserve_nodes = setting_.shape.reserve_nodes};
}

StreamProcess::StreamProcess(Setting& setting, Host& host, const MemberConfig& config)
    : server(host, setting.library, setting.shape.slots, gauges_of(setting, host)),
      relay(host, server, [this](LinkId link) { server.disown(link); }),
      member(host, config, {.load = [this](Time) { return server.report(); }}) {
  host.listen_for_nodes(relay);
  host.add_actor(relay);
  host.add_actor(member);
  server.pass_on([this](Time now) { return member.known_clock(now); });
  server.keep_zone_reserve(member);
  host.add_actor(server);
}

EdgeProcess::EdgeProcess(Setting& setting, Host& host, const MemberConfig& config)
    : store(host, store_seeds(setting)),
      edge_store(store, setting.shape.gathers_saves, config.clock_offset),
      member(host, config,
             {.load = [this](Time now) { return edge.report(store.shards_reached(now)); },
              .streams = [this](Time now) { return edge.sample_streams(now); },
              .store_reached = [this] { return store.last_reached(); },
              .cut_off_at = [this] { return edge.cut_off_at(); },
              .shards_reached = [this](Time now) { return store.shards_reached(now); }}),
      relay(host, member.witness()),
      edge(host, edge_store, member, setting.library, edge_settings(setting, host),
           setting.world.random()()) {
  store.use_relays([this] { return member.relays(); });
  host.listen_for_nodes(relay);
  host.add_actor(relay);
  host.listen_for_viewers(edge);
  host.add_actor(member);
  host.add_actor(edge);
  host.add_actor(store);
}

DirectorProcess::DirectorProcess(Setting& setting, Host& host, const MemberConfig& config)
    : etcd(setting.etcd, host), director(host, etcd, config) {
  etcd.set_reachable(!setting.cut_from_etcd.contains(host.address()));
  host.listen_for_nodes(director);
  host.add_actor(director);
}

StoreNode::StoreNode(Setting& setting, const Address& name)
    : Node(setting, NodeRole::kStore, name), replica_(setting.world, name, setting.shards) {
  replica_.clock_runs = true;
  replica_.clock = kWallClockAtWorldZero / 1us;
}

void StoreNode::start() {
  replica_.clock = (kWallClockAtWorldZero + clock_error) / 1us;
  replica_.start();
}

}  // namespace convoy::testing
