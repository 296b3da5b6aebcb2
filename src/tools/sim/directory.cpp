#include "tools/sim/directory.h"

#include <fmt/format.h>

#include "protocol/routing/control_link.h"
#include "roles/director/rounds.h"

namespace convoy::sim {
namespace {

ClusterMap map_of(std::uint32_t edges, std::uint32_t capacity, std::uint32_t zones) {
  ClusterMap map;
  for (std::uint32_t edge = 0; edge < edges; ++edge) {
    // Names as long as real addresses, since a route's size decides how much of it is sent.
    const NodeName name = fmt::format("edge-{}", edge);
    map.nodes[name] = {.name = name,
                       .address = name + ".example:7400",
                       .capacity = capacity,
                       .zone = zone_name(zones > 0 ? 1 + edge % zones : 0)};
  }
  return map;
}

}  // namespace

Directory::Directory(std::uint32_t edges, std::uint32_t edge_capacity,
                     std::vector<std::uint32_t> rooms, std::uint32_t zones)
    : capacity_(edge_capacity),
      rooms_(std::move(rooms)),
      decided_(map_of(edges, edge_capacity, zones)),
      known_(decided_.map()),
      edges_(known_.edges()) {
  for (const NodeInfo& edge : edges_) {
    roster_.expect({}, edge);
    ZoneNumber& zone = zones_.emplace_back();
    while (zone_name(zone) != edge.zone) ++zone;
  }
}

EdgeIndex Directory::index_of(std::string_view name) const {
  return std::ranges::lower_bound(edges_, name, {}, &NodeInfo::name) - edges_.begin();
}

std::vector<LectureId> Directory::lectures_with_herds() const {
  std::vector<LectureId> lectures;
  for (const auto& [key, placement] : known_.map().placements) {
    if (placement.herd) lectures.push_back(key.lecture);
  }
  return lectures;
}

std::vector<EdgeIndex> Directory::choices(Time now, const StudentId& student,
                                          std::optional<EdgeIndex> present, const RouteKey& group,
                                          Frame frames, double position) {
  const Duration clock = now.time_since_epoch();
  const auto frame = static_cast<Frame>(position);
  SentRoute of_page{.sent = now};
  SentRoute& held = present ? routes_[{group, *present}] : of_page;
  if (const std::uint64_t revision = known_.route_revision(group); held.revision != revision) {
    const auto route = present ? known_.route_for_edge(edges_[*present], clock, group, frames)
                               : known_.route_for_page(student, clock, group, frames, frame);
    held = {revision, now, route.value_or(wire::Route{})};
  }
  std::vector<EdgeIndex> choices;
  const auto edge_at = [this](std::string_view address) {
    return index_of(address.substr(0, address.find('.')));
  };
  for (const Address& address : held.route.edges_for(frame, now - held.sent))
    choices.push_back(edge_at(address));
  if (present && choices.front() != *present) {
    std::erase(choices, *present);
    choices.insert(choices.begin() + 1, *present);
    if (is_lost(*present) && !held.route.shelter.empty())
      choices.insert(choices.begin(), edge_at(held.route.shelter));
  }
  return choices;
}

std::optional<EdgeIndex> Directory::better_edge(Time now, EdgeIndex here,
                                                const StreamSample& stream) const {
  const NodeInfo* better =
      known_.better_edge(edges_[here].name, now.time_since_epoch(), stream.route_key(),
                         stream.lecture_frames, stream.position);
  return better != nullptr ? std::optional(index_of(better->name)) : std::nullopt;
}

void Directory::report(Time now, EdgeIndex edge, std::uint32_t viewers,
                       std::span<const StreamSample> streams) {
  const NodeName& name = edges_[edge].name;
  const NodeLoad load{.used = viewers, .room = room(edge)};
  roster_.note_load(now, name, load);
  reports_[name] = summarise_load(now.time_since_epoch(), load, streams);
}

void Directory::lose(Time now, EdgeIndex edge) {
  lost_.push_back(edge);
  loss_noticed_ = now + control::kSilenceLimit;
}

void Directory::decide(Time now) {
  if (now >= loss_noticed_) {
    loss_noticed_ = kNever;
    for (const EdgeIndex edge : lost_) {
      reports_.erase(edges_[edge].name);
      publish(now, {.nodes = {{edges_[edge].name, std::nullopt}}});
    }
    roster_ = {};
    for (const NodeInfo& edge : decided_.edges()) {
      roster_.expect(now, edge);
      roster_.note_load(now, edge.name, reports_[edge.name].load);
    }
  }
  roster_.review_room(now, /*reserve_nodes=*/1);
  roster_.review_shares();
  publish(now, roster_.changes_to(decided_.map()));
  publish(now, placement_.decide(now.time_since_epoch(), decided_, reports_));
}

void Directory::publish(Time now, MapDelta delta) {
  if (delta.empty()) return;
  decided_.apply(delta);
  // A report waits up to a round for the director, and a change as long for the next route or page.
  // This is half way from the mean of the two to their worst.
  news_.emplace_back(now + kDirectorRound * 3 / 2, std::move(delta));
}

void Directory::spread_news(Time now) {
  for (; !news_.empty() && news_.front().first <= now; news_.pop_front()) {
    known_.apply(news_.front().second);
  }
}

}  // namespace convoy::sim
