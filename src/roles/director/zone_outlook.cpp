#include "roles/director/zone_outlook.h"

#include <fmt/format.h>

#include <cmath>

namespace convoy {
namespace {

using Need = ZoneOutlook::Need;

constexpr const char* kNodeHasNoZone = "some nodes name no zone";

// Counts what stands outside one zone.
struct Survey {
  void add(Need& need, const ZoneName& zone, double amount,
           const char* doubt = kNodeHasNoZone) const {
    if (zone == lost) return;
    (zone.empty() ? need.perhaps : need.left) += amount;
    if (zone.empty()) need.doubt = doubt;
  }

  Need room(NodeRole role, Need need) const {
    double booked = 0;
    for (const auto& [name, node] : roster.entries()) {
      if (node.info.role != role || !node.alive) continue;
      booked += node.booked * node.common_room;
      if (node.info.zone == lost || node.passed_over || !health.serves(now, node)) continue;
      const double ceiling = node.info.capacity > 0 ? node.info.capacity : HUGE_VAL;
      add(need, node.info.zone, std::min(node.common_room, ceiling));
      if (node.room > 0) continue;
      need.perhaps = HUGE_VAL;
      need.doubt = "some nodes have not measured their room";
    }
    need.needed = std::max(std::round(booked), 1.0);
    need.left = std::round(need.left);
    return need;
  }

  Need replicas(std::string what, std::uint32_t quorum,
                const std::vector<const Roster::Entry*>& serving) const {
    Need need{"store", std::move(what), static_cast<double>(quorum)};
    for (const Roster::Entry* replica : serving) add(need, replica->info.zone, 1);
    return need;
  }

  void add_shards(std::vector<Need>& needs) const {
    if (shards.empty()) {
      needs.push_back(
          {.of = "store", .what = "Store replicas", .perhaps = 1, .doubt = "none reports a shard"});
    }
    for (std::size_t index = 0; index < shards.size(); ++index) {
      const Health::Shard& shard = shards[index];
      const Need all =
          replicas(fmt::format("Replicas of shard {}", index + 1), shard.quorum, shard.serving);
      const Need old = replicas(fmt::format("Replicas of shard {} from before `grow`", index + 1),
                                shard.old_quorum, shard.old_serving);
      needs.push_back(old.verdict() > all.verdict() ? old : all);
    }
  }

  Need directors() const {
    Need need{"directors", "Directors"};
    for (const auto& [name, node] : roster.entries()) {
      if (node.info.role == NodeRole::kDirector && health.serves(now, node))
        add(need, node.info.zone, 1);
    }
    return need;
  }

  bool is_down(const ZoneName& zone) const {
    const auto found = zones.find(zone);
    return found != zones.end() && found->second.nodes > 0 && found->second.nodes_up == 0;
  }

  // Silent members are taken for those of zones that are down. Any beyond that may be anywhere.
  Need etcd(std::span<const ZoneName> members, bool answers, std::size_t silent) const {
    const std::size_t majority = members.size() / 2 + 1;
    Need need{"etcd", "Members of etcd", static_cast<double>(majority)};
    if (!answers) return need;
    for (const ZoneName& zone : members) {
      if (zone != lost && is_down(zone)) {
        ++need.perhaps;
        need.doubt = "some stand in a zone that is down";
      } else {
        add(need, zone, 1, "no zones.NAME.etcd lists the rest");
      }
      if (is_down(zone) && silent > 0) --silent;
    }
    if (const double unsure = std::min(need.left, static_cast<double>(silent)); unsure > 0) {
      need.left -= unsure;
      need.perhaps += unsure;
      need.doubt = "some do not answer";
    }
    return need;
  }

  Time now;
  const Roster& roster;
  const Health& health;
  const std::vector<Health::Shard>& shards;
  const std::map<ZoneName, ZoneOutlook>& zones;
  const ZoneName& lost;
};

}  // namespace

ZoneOutlook::Verdict ZoneOutlook::Need::verdict() const {
  if (left >= needed) return Verdict::kSurvived;
  return left + perhaps >= needed ? Verdict::kUnknown : Verdict::kShort;
}

std::string ZoneOutlook::Need::finding() const {
  if (verdict() == Verdict::kSurvived) return {};
  if (verdict() == Verdict::kShort)
    return fmt::format("{}: {:.0f} needed, {:.0f} left.", what, needed, left + perhaps);
  return fmt::format("{}: {:.0f} needed, {:.0f} known to be left, as {}.", what, needed, left,
                     doubt);
}

ZoneOutlook::Verdict ZoneOutlook::verdict() const {
  Verdict gravest = Verdict::kSurvived;
  for (const Need& need : needs) gravest = std::max(gravest, need.verdict());
  return gravest;
}

std::string_view name_of(ZoneOutlook::Verdict verdict) {
  constexpr std::array<std::string_view, 3> kNames{"survived", "unknown", "short"};
  return kNames.at(static_cast<std::size_t>(verdict));
}

std::vector<ZoneOutlook> zone_outlooks(Time now, const Roster& roster, const Health& health,
                                       std::span<const ZoneName> etcd, bool etcd_answers,
                                       std::size_t silent_in_etcd) {
  std::map<ZoneName, ZoneOutlook> zones;
  for (const ZoneName& zone : etcd) zones.try_emplace(zone);
  for (const auto& [name, node] : roster.entries()) {
    ZoneOutlook& outlook = zones[node.info.zone];
    ++outlook.nodes;
    if (health.serves(now, node)) ++outlook.nodes_up;
  }
  zones.erase("");
  if (zones.size() < 2) return {};

  const std::vector<Health::Shard> shards = health.shards(now);
  std::vector<ZoneOutlook> outlooks;
  for (auto& [zone, outlook] : zones) {
    const Survey survey{now, roster, health, shards, zones, zone};
    outlook.zone = zone;
    outlook.needs = {survey.room(NodeRole::kEdge, {"edges", "Room for viewers on edges"}),
                     survey.room(NodeRole::kStream, {"slots", "Stream slots"})};
    survey.add_shards(outlook.needs);
    outlook.needs.push_back(survey.directors());
    outlook.needs.push_back(survey.etcd(etcd, etcd_answers, silent_in_etcd));
    outlooks.push_back(std::move(outlook));
  }
  return outlooks;
}

}  // namespace convoy
