#include "roles/director/triage.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/core/promises.h"

namespace convoy {
namespace {

using Peers = std::vector<Roster::Entry*>;

// Of the other nodes' capacity. A node is taken out if they stay below the first share with its
// load, and is needed again when they pass the second.
constexpr double kRoomyShare = 0.9;
constexpr double kSpentShare = 0.97;

bool is_sick(Time now, const Roster::Entry& node) {
  return node.ailment.phase(now) == Ailment::Phase::kSick;
}

bool is_trouble_shared(Time now, const Peers& peers) {
  int present = 0;
  int suspects = 0;
  for (const Roster::Entry* node : peers) {
    const bool suspect = node->ailment.suspect(now);
    present += node->alive || suspect ? 1 : 0;
    suspects += suspect ? 1 : 0;
  }
  return suspects > 1 && 2 * suspects > present;
}

bool is_silence_shared(Time now, const Roster::Entry& node, const Peers& peers) {
  if (node.ailment.cause() != Ailment::Cause::kNetwork || !node.ailment.unjudged()) return false;
  int lead = 0;
  for (const Roster::Entry* peer : peers) {
    if (is_witness(*peer, node)) lead += peer->ailment.fell_silent(now) ? 1 : -1;
  }
  return lead >= 0;
}

std::size_t covered_by_reserve(const Peers& peers, double reserve_nodes) {
  std::map<std::string_view, std::size_t> zones;
  for (const Roster::Entry* node : peers) zones[node->info.zone] += node->alive ? 1 : 0;
  auto covered = static_cast<std::size_t>(std::floor(reserve_nodes));
  for (const auto& [zone, nodes] : zones) {
    if (zones.size() > 1) covered = std::max(covered, nodes);
  }
  return covered;
}

void take_out(Time now, const Peers& peers, double reserve_nodes, std::set<NodeName>& out) {
  Peers sick;
  double room = 0;
  double load = 0;
  for (Roster::Entry* node : peers) {
    const bool stays = !node->drain_ordered && !node->leaving && !node->stranded;
    if (!node->alive) {
      // So that it is given nobody when it starts again.
      if (is_sick(now, *node)) out.insert(node->info.name);
      if (now - node->last_heard < 2 * promise::kRecovery) load += node->victims;
    } else if (stays && is_sick(now, *node)) {
      sick.push_back(node);
    } else {
      load += node->used;
      if (stays && node->impairment < Roster::Impairment::kLocksOut)
        room += node->capacity() > 0 ? node->capacity() : kUsualEdgeViewers;
    }
  }
  std::ranges::stable_sort(sick, std::greater{}, [now](const Roster::Entry* node) {
    return std::pair(node->taken_out, node->ailment.score(now));
  });
  sick.resize(std::min(sick.size(), covered_by_reserve(peers, reserve_nodes)));
  for (const Roster::Entry* node : sick) {
    // While its load moves, both ends report it.
    if (node->taken_out ? load >= kSpentShare * room : load + node->used >= kRoomyShare * room)
      continue;
    load += node->used;
    out.insert(node->info.name);
  }
}

}  // namespace

bool is_witness(const Roster::Entry& peer, const Roster::Entry& node) {
  return &peer != &node && peer.alive && peer.used > 0 && peer.info.role == node.info.role &&
         peer.info.zone == node.info.zone;
}

bool does_network_fail(Time now, const std::map<NodeName, Roster::Entry>& nodes) {
  int lead = 0;
  for (const auto& [name, node] : nodes) {
    if (node.info.role == NodeRole::kEdge && node.takes_load())
      lead += node.ailment.network_fails(now) ? 1 : -1;
  }
  return lead > 0;
}

std::set<NodeName> triage(Time now, std::map<NodeName, Roster::Entry>& nodes,
                          double reserve_nodes) {
  std::set<NodeName> out;
  for (const NodeRole role : {NodeRole::kEdge, NodeRole::kStream, NodeRole::kStore}) {
    Peers peers;
    for (auto& [name, node] : nodes) {
      if (node.info.role == role) peers.push_back(&node);
    }
    const bool shared = is_trouble_shared(now, peers);
    for (Roster::Entry* node : peers) {
      if (!node->ailment.judge(now, shared || is_silence_shared(now, *node, peers))) continue;
      spdlog::warn("{} {} is sick: {}", role_name(role), node->info.name,
                   name_of(node->ailment.cause()));
    }
    const bool any_sick =
        std::ranges::any_of(peers, [now](const auto* node) { return is_sick(now, *node); });
    if (any_sick && !shared && role != NodeRole::kStore) take_out(now, peers, reserve_nodes, out);
  }
  return out;
}

}  // namespace convoy
