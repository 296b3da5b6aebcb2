#include "roles/director/admin_api.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "roles/director/leader.h"

namespace convoy {
namespace {

using nlohmann::json;

constexpr std::size_t kListedGroups = 10;

AdminResponse respond(int status, const json& body) {
  return {.status = status, .body = body.dump(-1, ' ', false, json::error_handler_t::replace)};
}

AdminResponse fail(int status, const std::string& error) {
  return respond(status, {{"error", error}});
}

bool consume(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

json describe_node(const Health& health, Time now, const Roster::Entry& entry) {
  const bool sick = entry.ailment.phase(now) == Ailment::Phase::kSick;
  return {{"name", entry.info.name},
          {"role", role_name(entry.info.role)},
          {"zone", entry.info.zone},
          {"address", entry.info.address},
          {"admin_address", entry.info.admin_address},
          {"state", health.state_of(now, entry)},
          {"obstacle", health.obstacle_of(now, entry)},
          {"drain_ordered", entry.drain_ordered},
          {"stranded", entry.stranded},
          {"sickness", sick ? name_of(entry.ailment.cause()) : ""},
          {"taken_out", entry.taken_out},
          {"used", entry.used},
          {"capacity", entry.capacity()},
          {"limited_by", wire::name_of(entry.tightest)}};
}

json describe_moment(const Monitor::Moment& moment) {
  json object{{"time", to_seconds(moment.clock)},
              {"viewers", moment.viewers},
              {"receiving", moment.receiving},
              {"streams", moment.streams},
              {"origin_streams", moment.origin_streams},
              {"unheard_edges", moment.unheard_edges},
              {"held_up", moment.held_up},
              {"complete", moment.complete}};
  for (const IndicatorField& field : kIndicatorFields) {
    object[field.name] = moment.indicators.*field.member;
  }
  return object;
}

json describe_busiest_groups(const Monitor& monitor) {
  std::vector<std::pair<GroupKey, Monitor::Group>> ranked(monitor.groups().begin(),
                                                          monitor.groups().end());
  std::ranges::stable_sort(ranked, std::greater{},
                           [](auto& entry) { return entry.second.receiving; });
  ranked.resize(std::min(ranked.size(), kListedGroups));
  json groups = json::array();
  for (const auto& [group, sum] : ranked) {
    groups.push_back({{"lecture", group.lecture},
                      {"speed", group.speed},
                      {"receiving", sum.receiving},
                      {"streams", sum.streams},
                      {"edges", sum.edges}});
  }
  return groups;
}

json describe_zones(const std::vector<ZoneOutlook>& outlooks) {
  json zones = json::array();
  for (const ZoneOutlook& outlook : outlooks) {
    json needs = json::array();
    for (const ZoneOutlook::Need& need : outlook.needs) {
      needs.push_back({{"of", need.of},
                       {"needed", std::llround(need.needed)},
                       {"left", std::llround(need.left)},
                       {"finding", need.finding()}});
    }
    zones.push_back({{"name", outlook.zone},
                     {"nodes", outlook.nodes},
                     {"nodes_up", outlook.nodes_up},
                     {"loss", name_of(outlook.verdict())},
                     {"needs", std::move(needs)}});
  }
  return zones;
}

json describe_cluster(const Director& director, Leader& leader, Time now) {
  json nodes = json::array();
  for (const auto& [name, entry] : leader.roster().entries()) {
    nodes.push_back(describe_node(leader.health(), now, entry));
  }
  std::vector<std::string> troubles = leader.health().troubles(now);
  std::ranges::move(leader.monitor().shortages(), std::back_inserter(troubles));
  if (!director.etcd_answers()) {
    troubles.emplace_back("etcd does not answer, so no other director could take over.");
  } else if (const auto silent = director.silent_etcd_members(); !silent.empty()) {
    troubles.push_back(fmt::format("No answer from etcd at: {}.", fmt::join(silent, ", ")));
  }
  const auto& moments = leader.monitor().moments();
  return {{"director", leader.name()},
          {"etcd_answers", director.etcd_answers()},
          {"troubles", std::move(troubles)},
          {"saving", leader.health().is_saving(now)},
          {"unheard_edges", leader.health().unheard_edges(now)},
          {"history_from", to_seconds(moments.empty() ? leader.clock(now) : moments.front().clock)},
          {"map_version", leader.router().map().version},
          {"totals", describe_moment(moments.empty() ? Monitor::Moment{.clock = leader.clock(now)}
                                                     : moments.back())},
          {"lectures", describe_busiest_groups(leader.monitor())},
          {"zones", describe_zones(director.outlooks(now))},
          {"nodes", std::move(nodes)}};
}

json describe_history(const Monitor& monitor) {
  json moments = json::array();
  for (const auto& moment : monitor.moments()) moments.push_back(describe_moment(moment));
  return moments;
}

json describe_streams(const Monitor& monitor, LectureId lecture) {
  json streams = json::array();
  for (const auto& [edge, sighting] : monitor.sightings()) {
    for (const StreamSample& stream : sighting.streams) {
      if (stream.group.lecture != lecture) continue;
      streams.push_back({{"id", stream.stream},
                         {"edge", edge},
                         {"speed", stream.group.speed},
                         {"time", to_seconds(sighting.clock)},
                         {"position", stream.position / kFramesPerSecond},
                         {"length", static_cast<double>(stream.lecture_frames) / kFramesPerSecond},
                         {"viewers", stream.viewers}});
    }
  }
  return streams;
}

AdminResponse serve_drain(const Director& director, Leader& leader, Time now,
                          std::string_view method, const NodeName& name) {
  Roster& roster = leader.roster();
  if (!roster.entries().contains(name)) return fail(404, "no node has that name");
  if (method == "DELETE" && roster.entries().at(name).info.role == NodeRole::kStore) {
    leader.pardon(now, name);  // It has no drain, but may be sick.
  } else if (method == "PUT" || method == "DELETE") {
    if (const auto problem = roster.order_drain(now, name, method == "PUT", leader.clock(now)))
      return fail(409, *problem);
    if (method == "DELETE") leader.pardon(now, name);
  } else if (method != "GET") {
    return fail(405, "use GET, PUT or DELETE");
  }
  const Roster::Entry& entry = roster.entries().at(name);
  json node = describe_node(leader.health(), now, entry);
  node["order_kept"] = director.keeps_order(entry);
  return respond(200, node);
}

AdminResponse serve_forgetting(const Director& director, Leader& leader, const NodeName& name) {
  if (!leader.roster().forget(name)) return fail(409, "that node is running: stop it first");
  return respond(200, {{"order_kept", director.has_forgotten(name)}});
}

// An edge that is down may only be cut off from here, and serve on, even if it is draining.
json describe_unaware_edges(Leader& leader, Time now, std::uint64_t receipt) {
  json edges{{"unaware", json::array()}, {"others", json::array()}};
  for (const auto& [name, node] : leader.roster().entries()) {
    if (node.info.role != NodeRole::kEdge) continue;
    if (leader.has_learned(node, receipt)) {
      edges["others"].push_back(name);
    } else {
      edges["unaware"].push_back(describe_node(leader.health(), now, node));
    }
  }
  return edges;
}

json describe_editions(const Editions& known) {
  return {{"highest", known.highest()}, {"highest_lecture", known.last_lecture()}};
}

// The order is NUMBER/generation[/LIBRARY], NUMBER/closes/LECTURE[/RECORDING] or
// NUMBER/removes/LECTURE.
AdminResponse serve_edition(Leader& leader, Time now, const std::string& order) {
  const std::vector<std::string> words = absl::StrSplit(order, '/');
  EditionNumber number = 0;
  LectureId lecture = 0;
  LibraryId library = 0;
  std::uint32_t recording = 0;
  std::optional<std::uint64_t> receipt;
  if (!absl::SimpleAtoi(words[0], &number) || number == 0) return fail(404, "no such path");
  if ((words.size() == 2 || (words.size() == 3 && absl::SimpleAtoi(words[2], &library))) &&
      words[1] == "generation") {
    receipt = leader.editions().announce_generation(number, library);
  } else if ((words.size() == 3 || (words.size() == 4 && absl::SimpleAtoi(words[3], &recording))) &&
             (words[1] == "closes" || words[1] == "removes") &&
             absl::SimpleAtoi(words[2], &lecture)) {
    receipt =
        leader.editions().announce(lecture, {number, number, words[1] == "removes", recording});
  } else {
    return fail(404, "no such path");
  }
  if (!receipt) {
    return fail(409,
                "the cluster knows a newer edition than the library had; run `convoy lectures "
                "restored`");
  }
  return respond(200, describe_unaware_edges(leader, now, *receipt));
}

AdminResponse refer_to_leader(const Member& member) {
  json body{{"error", "this director is not the elected one"}};
  const auto& nodes = member.router().map().nodes;
  if (const auto leader = nodes.find(member.director()); member.joined() && leader != nodes.end()) {
    body["elected"] = leader->second.admin_address;
  }
  return respond(503, body);
}

}  // namespace

AdminResponse handle_admin(Director& director, Time now, std::string_view method,
                           std::string_view path) {
  Leader* leader = director.leader();
  if (leader == nullptr) return refer_to_leader(director.member());
  if (!consume(path, "/v1/admin/")) return fail(404, "no such path");
  if (consume(path, "drains/")) return serve_drain(director, *leader, now, method, NodeName(path));
  if (method == "DELETE" && consume(path, "nodes/")) {
    return serve_forgetting(director, *leader, NodeName(path));
  }
  if (method == "PUT" && consume(path, "editions/")) {
    return serve_edition(*leader, now, std::string(path));
  }
  if (method != "GET") return fail(405, "use GET");
  if (path == "editions") return respond(200, describe_editions(leader->editions().known()));
  if (path == "status") return respond(200, describe_cluster(director, *leader, now));
  if (path == "history") return respond(200, describe_history(leader->monitor()));
  LectureId lecture = 0;
  if (consume(path, "streams/") && absl::SimpleAtoi(std::string(path), &lecture)) {
    leader->monitor().watch(leader->clock(now), lecture);
    return respond(200, describe_streams(leader->monitor(), lecture));
  }
  return fail(404, "no such path");
}

}  // namespace convoy
