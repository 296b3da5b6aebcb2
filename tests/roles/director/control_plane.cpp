#include "control_plane.h"

#include <spdlog/spdlog.h>

#include "base/core/synthetic_library.h"
#include "roles/director/leader.h"

namespace convoy::testing {

ControlPlane::ControlPlane(int directors, int edges, int servers, std::uint32_t seed, int zones)
    : world(seed) {
  spdlog::set_level(spdlog::level::off);
  for (int index = 0; index < zones; ++index) zones_.push_back("z" + std::to_string(index));
  for (int index = 0; index < directors; ++index) directors_.push_back("d" + std::to_string(index));
  for (const Address& director : directors_) start(director);
  for (int index = 0; index < edges; ++index) start("e" + std::to_string(index));
  for (int index = 0; index < servers; ++index) start("s" + std::to_string(index));
}

void ControlPlane::start(const NodeName& name, const Address& address) {
  Host& host = world.host(address.empty() ? name : address);
  Node& node = nodes_[host.address()];
  // Every process starts with a wall clock of its own, hours from the others.
  MemberConfig config{
      .self = {.name = name, .address = host.address(), .admin_address = name + ":admin"},
      .directors = directors_,
      .condition = &node.condition,
      .clock_offset = random_between(world.random(), 1000h, 1010h),
      .seed = ++next_seed_,
      .memory = MemberMemory::decode(disks[name]),
      .remember = [this, name](const MemberMemory& memory) { disks[name] = memory.encode(); }};
  if (!zones_.empty()) config.self.zone = zones_[std::stoul(name.substr(1)) % zones_.size()];
  if (name.starts_with('d')) {
    config.self.role = NodeRole::kDirector;
    config.remember = nullptr;
    node.etcd = std::make_unique<SimulatedEtcd::Client>(etcd, host);
    node.director = std::make_unique<Director>(host, *node.etcd, config, zones_);
    host.listen_for_nodes(*node.director);
    host.add_actor(*node.director);
    return;
  }
  config.self.role = name.starts_with('e') ? NodeRole::kEdge : NodeRole::kStream;
  if (name.starts_with('r')) config.self.role = NodeRole::kStore;
  config.self.capacity = name.starts_with('e') ? 3000 : 300;
  config.self.admin_address = host.address();
  const auto load = [&node](Time) {
    NodeLoad now{node.used, node.indicators};
    now.shards_reached = node.shards_reached;
    now.room = node.room;
    now.last_stall = node.last_stall;
    now.strained = node.strained;
    now.slow_disk = node.slow_disk;
    return now;
  };
  const auto streams = [&node](Time now) {
    std::vector<StreamSample> moved = node.streams;
    for (StreamSample& stream : moved) {
      stream.position =
          position_of(static_cast<Frame>(stream.position), node.member->cluster_clock(now),
                      kNormalSpeed, kSyntheticFrames);
    }
    return moved;
  };
  node.member = std::make_unique<Member>(
      host, config, LoadSource{.load = load, .streams = streams, .library = &node.library});
  host.listen_for_nodes(node.member->witness());
  host.add_actor(*node.member);
}

void ControlPlane::kill(const NodeName& name) {
  world.host(name).kill();
  nodes_.erase(name);
}

void ControlPlane::give_audience(const NodeName& edge, std::uint32_t viewers) {
  Node& node = nodes_.at(edge);
  node.used = viewers;
  node.streams.clear();
  for (std::uint32_t index = 0; index < viewers / 10; ++index) {
    node.streams.push_back(
        {.group = {7},
         .lecture_frames = kSyntheticFrames,
         .stream = index + 1,
         .position = static_cast<double>(random_below(world.random(), kSyntheticFrames)),
         .viewers = 10});
  }
}

std::vector<NodeName> ControlPlane::leaders() {
  std::vector<NodeName> names;
  for (const Address& name : directors_) {
    if (nodes_.contains(name) && node(name).director->leader() != nullptr) names.push_back(name);
  }
  return names;
}

bool ControlPlane::is_settled() {
  const auto names = leaders();
  if (names.size() != 1) return false;
  const ClusterMap& truth = node(names[0]).director->leader()->router().map();
  return truth.nodes.size() == nodes_.size() && std::ranges::all_of(nodes_, [&](const auto& entry) {
           const auto& [name, node] = entry;
           const Member& member = node.member ? *node.member : node.director->member();
           return member.joined() && member.director() == names[0] && truth.nodes.contains(name) &&
                  (name.starts_with('s') || member.router().map() == truth);
         });
}

Duration ControlPlane::run_until(const std::function<bool()>& condition, Duration limit) {
  const Time start = world.now();
  while (!condition() && world.now() - start < limit) world.run_for(50ms);
  return world.now() - start;
}

AdminResponse ControlPlane::admin(std::string_view method, const std::string& path) {
  const NodeName leader = leaders().at(0);
  return handle_admin(*node(leader).director, world.host(leader).now(), method,
                      "/v1/admin/" + path);
}

}  // namespace convoy::testing
