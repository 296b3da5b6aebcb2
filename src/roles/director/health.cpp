#include "roles/director/health.h"

#include <fmt/format.h>

#include "protocol/routing/control_link.h"
#include "roles/director/strandings.h"

namespace convoy {
namespace {

constexpr std::uint32_t kMostShards = 1000;
constexpr std::uint32_t kShardBits = 64;
constexpr std::uint32_t kQuorumOfThree = 2;  // No larger shard can grow.
constexpr Duration kReportOverdue = control::kBeatInterval * 5 / 2;

// Empty if it has none, or an operator has seen to it.
std::string describe_ailment(Time now, const Roster::Entry& node) {
  if (node.drain_ordered || node.leaving) return "";
  const std::string_view cause = name_of(node.ailment.cause());
  if (node.ailment.phase(now) == Ailment::Phase::kSick)
    return fmt::format("Sick ({}), and {}", cause, node.taken_out ? "taken out" : "still in use");
  if (!node.ailment.shares_trouble(now)) return "";
  return fmt::format("Trouble that most of their role share ({}), so none is taken out", cause);
}

}  // namespace

void Health::hear(Time now, const NodeName& name, Condition condition) {
  Heard& heard = heard_.try_emplace(name, Heard{now, now, {}}).first->second;
  if (now - heard.when > kReportOverdue) heard.settled = now + kReportOverdue;
  heard.when = now;
  if (condition.shard != 0 && condition.obstacle.empty())
    store_version_ = std::max(store_version_, condition.store_version);
  heard.condition = std::move(condition);
}

bool Health::is_left_behind(const Condition& condition) const {
  return condition.shard != 0 && condition.store_version < store_version_;
}

const Condition* Health::condition_of(Time now, const Roster::Entry& node) const {
  const auto heard = heard_.find(node.info.name);
  const bool recent = heard != heard_.end() && now - heard->second.when <= control::kReportLifetime;
  return node.alive && recent ? &heard->second.condition : nullptr;
}

// A node that has drained and stopped is not missed, nor is a dead one that an operator drains.
bool Health::is_missing(Time now, const Roster::Entry& node) const {
  if (node.leaving && node.link == 0) return false;
  return condition_of(now, node) == nullptr &&
         (node.alive || !(node.leaving || node.drain_ordered));
}

bool Health::serves(Time now, const Roster::Entry& node) const {
  const Condition* condition = condition_of(now, node);
  return condition != nullptr && condition->obstacle.empty() && !node.info.draining &&
         !is_left_behind(*condition);
}

std::string_view Health::state_of(Time now, const Roster::Entry& node) const {
  if (!node.alive) return "down";
  const Ailment::Phase phase = node.ailment.phase(now);
  if (phase == Ailment::Phase::kSick && !node.drain_ordered && !node.leaving) return "sick";
  if (node.drained()) return "drained";
  if (node.info.draining) return "draining";
  if (condition_of(now, node) == nullptr) return "silent";
  if (!serves(now, node)) return "unready";
  if (phase == Ailment::Phase::kProbation) return "probation";
  return node.info.full ? "full" : "up";
}

std::string Health::obstacle_of(Time now, const Roster::Entry& node) const {
  const Condition* condition = condition_of(now, node);
  if (condition == nullptr) return "";
  return is_left_behind(*condition) ? "runs an earlier release, which the store refuses"
                                    : condition->obstacle;
}

// After a freeze its first beat may come without a report.
bool Health::is_current(Time now, const Roster::Entry& edge) const {
  const auto heard = heard_.find(edge.info.name);
  if (heard == heard_.end() || heard->second.when < heard->second.settled) return false;
  return edge.link != 0 && now - edge.last_heard <= control::kBeatInterval * 3 / 2 &&
         now - edge.last_report <= kReportOverdue;
}

std::vector<NodeName> Health::unheard_edges(Time now) const {
  std::vector<NodeName> names;
  for (const auto& [name, node] : roster_.entries()) {
    if (node.info.role == NodeRole::kEdge && is_missing(now, node)) names.push_back(name);
  }
  return names;
}

std::vector<Health::Shard> Health::shards(Time now) const {
  std::vector<Shard> shards;
  for (const auto& [name, node] : roster_.entries()) {
    const Condition* condition = condition_of(now, node);
    if (condition == nullptr) continue;
    shards.resize(std::max<std::size_t>(shards.size(), std::min(condition->shards, kMostShards)));
    if (condition->shard == 0 || condition->shard > shards.size()) continue;
    Shard& shard = shards[condition->shard - 1];
    shard.quorum = std::max(shard.quorum, condition->voters / 2 + 1);
    shard.voters = std::max(shard.voters, condition->voters);
    if (condition->newcomer) shard.old_quorum = kQuorumOfThree;
    if (!serves(now, node)) continue;
    shard.serving.push_back(&node);
    if (!condition->newcomer) shard.old_serving.push_back(&node);
  }
  return shards;
}

void Health::add_shard_troubles(Time now, std::vector<std::string>& troubles) const {
  std::optional<std::uint64_t> reached;  // By any edge. Absent if none reports.
  for (const auto& [name, node] : roster_.entries()) {
    if (node.info.role == NodeRole::kEdge && condition_of(now, node) != nullptr)
      reached = reached.value_or(0) | node.shards_reached;
  }
  const std::vector<Shard> all = shards(now);
  if (all.empty())
    troubles.emplace_back("No store replica reports a shard: places may be unsaved.");
  for (std::uint32_t shard = 1; shard <= all.size(); ++shard) {
    const std::size_t serving = all[shard - 1].serving.size();
    if (serving >= all[shard - 1].quorum) {
      if (all[shard - 1].old_serving.size() < all[shard - 1].old_quorum) {
        troubles.push_back(fmt::format(
            "Shard {} has no quorum of the replicas that it had before `grow`: its places are not "
            "being saved.",
            shard));
      } else if (reached && shard <= kShardBits && (*reached >> (shard - 1) & 1) == 0) {
        troubles.push_back(
            fmt::format("No edge reaches shard {}: its places are not being saved.", shard));
      }
      continue;
    }
    troubles.push_back(fmt::format(
        "Shard {} has no quorum, with {} of its replicas serving: its places are not being saved.",
        shard, serving));
  }
}

// The roster lacks a replica that died before etcd lost its data, or long ago. And one that was
// told to stop is missed all the same.
void Health::add_absent_replicas(Time now, std::vector<std::string>& troubles) const {
  const std::vector<Shard> all = shards(now);
  std::vector<std::uint32_t> accounted_for(all.size());
  for (const auto& [name, node] : roster_.entries()) {
    const auto heard = heard_.find(name);
    const std::uint32_t shard = heard == heard_.end() ? 0 : heard->second.condition.shard;
    if (shard != 0 && shard <= all.size() && !node.leaving) ++accounted_for[shard - 1];
  }
  for (std::size_t index = 0; index < all.size(); ++index) {
    const Shard& shard = all[index];
    if (accounted_for[index] >= shard.voters || shard.serving.size() < shard.quorum) continue;
    troubles.push_back(fmt::format(
        "Shard {} is not whole, with {} of its {} replicas serving: see `convoy positions status`.",
        index + 1, shard.serving.size(), shard.voters));
  }
}

std::set<NodeName> Health::cut_off_edges(Time now) const {
  std::uint64_t reached = 0;
  std::vector<const Roster::Entry*> edges;
  for (const auto& [name, node] : roster_.entries()) {
    if (node.info.role != NodeRole::kEdge || condition_of(now, node) == nullptr) continue;
    edges.push_back(&node);
    if (is_heard(now, node) && now - node.reach_changed >= kLongestDisagreement)
      reached |= node.shards_reached;
  }
  std::set<NodeName> names;
  for (const Roster::Entry* edge : edges) {
    if ((reached & ~edge->shards_reached) != 0 &&
        now - edge->reach_changed >= kLongestDisagreement && !edge->leaving && !edge->drained())
      names.insert(edge->info.name);
  }
  return names;
}

bool Health::is_saving(Time now) const {
  std::vector<std::string> troubles;
  add_shard_troubles(now, troubles);
  return troubles.empty();
}

std::vector<std::string> Health::troubles(Time now) const {
  std::vector<std::string> troubles;
  for (const auto& [role, noun] :
       {std::pair(NodeRole::kEdge, "edge"), std::pair(NodeRole::kStream, "stream server")}) {
    const bool served = std::ranges::any_of(roster_.entries(), [&, role = role](const auto& named) {
      return named.second.info.role == role && serves(now, named.second);
    });
    if (!served)
      troubles.push_back(fmt::format("No {} is ready: nobody can start a lecture.", noun));
  }
  add_shard_troubles(now, troubles);
  add_absent_replicas(now, troubles);
  const std::set<NodeName> cut_off = cut_off_edges(now);

  // A rack's failure is one line, and not fifty.
  std::map<std::string, std::vector<NodeName>> afflicted;
  for (const auto& [name, node] : roster_.entries()) {
    const std::string obstacle = obstacle_of(now, node);
    if (const std::string ailment = describe_ailment(now, node); !ailment.empty())
      afflicted[ailment].push_back(name);
    if (is_missing(now, node)) {
      afflicted[node.alive ? "No report" : "Down"].push_back(name);
    } else if (!obstacle.empty() && !node.leaving && !node.drain_ordered) {
      afflicted[fmt::format("Not ready ({})", obstacle)].push_back(name);
    } else if (cut_off.contains(name)) {
      afflicted["Cut off from the position store, so places are not being saved there"].push_back(
          name);
    } else if (const Condition* condition = condition_of(now, node);
               condition != nullptr && !condition->trouble.empty()) {
      afflicted[fmt::format("Impaired ({})", condition->trouble)].push_back(name);
    } else if (node.bare && node.passed_over) {
      afflicted["Impaired (has none of the lectures that other nodes have)"].push_back(name);
    }
  }
  for (const auto& [trouble, names] : afflicted) {
    troubles.push_back(fmt::format("{}: {}.", trouble, fmt::join(names, ", ")));
  }
  return troubles;
}

}  // namespace convoy
