#include "protocol/routing/router.h"

#include <cmath>
#include <ranges>
#include <set>
#include <utility>

#include "protocol/routing/hashing.h"
#include "protocol/routing/short_route.h"

namespace convoy {
namespace {

// Routes go to every viewer, so a long one names the fewest successors that survive two failures.
constexpr std::size_t kSuccessors = 3;
constexpr std::size_t kSuccessorsInLongRoutes = 2;
constexpr std::size_t kLongRouteBands = 4;

// Strays wait while their owner is crowded, and would crowd it again if all came at once. So each
// edge sends to a heavy one in only one second of this many.
constexpr int kTurnsAtHeavyEdge = 4;

// Past this, the cache starts afresh. It exceeds 12,000 lectures at six speeds.
constexpr std::size_t kMaxCachedGroups = 100'000;

// Weighted rendezvous hashing: each edge draws an exponential time at the rate of its capacity, so
// it comes first in proportion to that capacity.
double race_time(std::uint64_t hash, std::uint32_t capacity) {
  const double uniform = (static_cast<double>(hash >> 12) + 0.5) * 0x1p-52;
  return -std::log(uniform) / (capacity > 0 ? capacity : kUsualEdgeViewers);
}

template <typename Bands>
const auto& band_of(const Bands& bands, Frame at) {
  const auto after = std::ranges::upper_bound(bands, at, {}, &Bands::value_type::start);
  return after == bands.begin() ? bands.back() : *std::prev(after);
}

// Puts `edge` first in all of the route that is further than kHerdReach from `centre`.
void keep_far_jumps(wire::Route& route, Frame centre, const Address& edge) {
  const Frame frames = route.frames;
  if (kHerdReach >= frames / 2) return;
  const Frame from = distance_ahead(kHerdReach, centre, frames);
  std::set<Frame> starts{from, distance_ahead(frames - kHerdReach, centre, frames)};
  for (const auto& band : route.bands) starts.insert(band.start);
  std::vector<wire::Route::Band> bands;
  bool was_kept = false;
  for (const Frame start : starts) {
    const std::vector<Address>& edges = band_of(route.bands, start).edges;
    const bool kept =
        distance_ahead(from, start, frames) >= 2 * kHerdReach && edges.front() != edge;
    if (!kept) bands.push_back({start, edges});
    // One band stands for a run of them, which leaves the route's bytes to those round the herd.
    if (kept && !was_kept) bands.push_back({start, {edge, edges.front()}});
    was_kept = kept;
  }
  route.bands = std::move(bands);
}

}  // namespace

Router::Router(ClusterMap map) : map_(std::move(map)) { index_edges(); }

void Router::replace(ClusterMap map) {
  map_ = std::move(map);
  ++generation_;
  index_edges();
}

void Router::apply(const MapDelta& delta) {
  map_.apply(delta);
  if (!delta.nodes.empty()) index_edges();
  for (const auto& [group, placement] : delta.placements) {
    if (const auto found = resolved_.find(group); found != resolved_.end()) {
      found->second.generation = 0;
    }
  }
}

void Router::index_edges() {
  const std::vector<NodeInfo> before = std::exchange(edges_, {});
  for (const auto& [name, node] : map_.nodes) {
    if (node.role == NodeRole::kEdge) edges_.push_back(node);
  }
  if (!std::ranges::all_of(edges_, &NodeInfo::draining)) {
    std::erase_if(edges_, [](const NodeInfo& edge) { return edge.draining; });
  }
  for (const NodeInfo& edge : before) {
    if (!map_.nodes.contains(edge.name)) lost_edge_ = edge.address;
  }
  // An edge that fills up, or a stream server that comes or goes, changes no route.
  const auto routed = [](const NodeInfo& edge) {
    return std::tie(edge.name, edge.address, edge.capacity);
  };
  if (!std::ranges::equal(before, edges_, {}, routed, routed)) ++generation_;
  edge_hashes_.clear();
  for (const NodeInfo& edge : edges_) edge_hashes_.push_back(hash_name(edge.name));
}

std::optional<std::size_t> Router::find_edge(const NodeName& name) const {
  const auto found = std::ranges::lower_bound(edges_, name, {}, &NodeInfo::name);
  if (found == edges_.end() || found->name != name) return std::nullopt;
  return found - edges_.begin();
}

std::vector<std::size_t> Router::ranking(std::uint64_t key, std::size_t count,
                                         const NodeName& excluded) const {
  const auto skipped = find_edge(excluded);
  std::vector<std::pair<double, std::size_t>> race;
  race.reserve(edges_.size());
  for (std::size_t edge = 0; edge < edges_.size(); ++edge) {
    if (edge == skipped) continue;
    race.emplace_back(race_time(mix(edge_hashes_[edge], key), edges_[edge].capacity), edge);
  }
  count = std::min(count, race.size());
  std::ranges::partial_sort(race, race.begin() + count);
  std::vector<std::size_t> ranked(count);
  for (std::size_t place = 0; place < count; ++place) ranked[place] = race[place].second;
  return ranked;
}

// Each owner has a successor of its own, outside the herd if there are enough edges.
Router::LiveBand Router::herd_band(LectureId lecture, Frame start,
                                   std::vector<std::size_t> owners) const {
  LiveBand band{start, owners, owners.size()};
  for (const std::size_t edge : ranking(lecture, edges_.size()) | std::views::reverse) {
    if (std::ranges::find(owners, edge) == owners.end()) band.edges.push_back(edge);
  }
  return band;
}

// An owner's bands take its heirs in turn, so that no single edge inherits them all. The ranking
// leaves the owner out, so once that is gone each band belongs to the edge that its viewers have
// already run to.
void Router::resolve_bands(LectureId lecture, const GroupPlacement& placement,
                           Resolved& resolved) const {
  Heirs earlier = std::exchange(resolved.heirs, {});
  const std::size_t successors =
      placement.bands.size() > kLongRouteBands ? kSuccessorsInLongRoutes : kSuccessors;
  std::map<NodeName, std::size_t> owned;
  for (const Band& band : placement.bands) ++owned[band.owners.front()];
  std::map<NodeName, std::size_t> turns;
  for (const Band& band : placement.bands) {
    const NodeName& owner = band.owners.front();
    const std::size_t turn = turns[owner]++;
    std::vector<std::size_t> edges;
    for (const NodeName& name : band.owners) {
      if (const auto edge = find_edge(name)) edges.push_back(*edge);
    }
    if (band.owners.size() > 1 && !edges.empty()) {
      resolved.bands.push_back(herd_band(lecture, band.start, std::move(edges)));
      continue;
    }
    const std::size_t wanted = owned[owner] * successors;
    const std::uint64_t key = owned.size() == 1 ? lecture : mix(lecture, hash_name(owner));
    const auto [known, added] = resolved.heirs.try_emplace({key, owner, wanted});
    std::vector<std::size_t>& heirs = known->second;
    if (added) {
      auto found = earlier.extract(known->first);
      heirs = found ? std::move(found.mapped()) : ranking(key, wanted, owner);
    }
    // Later choices come from further down the ranking, where no other band's first choice is.
    const std::size_t stride = heirs.size() == wanted ? owned[owner] : 1;
    for (std::size_t choice = 0; choice < std::min(successors, heirs.size()); ++choice) {
      edges.push_back(heirs[(turn + choice * stride) % heirs.size()]);
    }
    resolved.bands.push_back({band.start, std::move(edges)});
  }
}

const Router::Resolved& Router::resolve(GroupKey group) const {
  if (resolved_.size() >= kMaxCachedGroups && !resolved_.contains(group)) resolved_.clear();
  Resolved& resolved = resolved_[group];
  if (resolved.generation == generation_) return resolved;

  resolved.generation = generation_;
  if (std::exchange(resolved.heirs_generation, generation_) != generation_) {
    resolved.heirs.clear();
    resolved.fallbacks.clear();
    for (const auto edge : ranking(group.lecture, std::min(edges_.size() / 3 + 1, kMostChoices)))
      resolved.fallbacks.push_back(edges_[edge].address);
  }
  resolved.frames = 0;
  resolved.bands.clear();
  resolved.herd.reset();
  const auto placed = map_.placements.find(group);
  if (!edges_.empty() && placed != map_.placements.end()) {
    resolved.frames = placed->second.frames;
    resolved.herd = placed->second.herd;
    resolve_bands(group.lecture, placed->second, resolved);
  } else if (!edges_.empty()) {
    resolved.bands.push_back({.edges = ranking(group.lecture, 1 + kSuccessors)});
  }

  std::uint64_t fingerprint = resolved.herd ? 2 + *resolved.herd : 1;
  for (const LiveBand& band : resolved.bands) {
    fingerprint = mix(mix(fingerprint, band.start), band.owners);
    for (const auto edge : band.edges) {
      fingerprint = mix(fingerprint, hash_name(edges_[edge].address));
    }
  }
  for (const Address& edge : resolved.fallbacks) fingerprint = mix(fingerprint, hash_name(edge));
  if (std::exchange(resolved.fingerprint, fingerprint) != fingerprint) {
    resolved.revision = ++last_revision_;
  }
  return resolved;
}

const Router::LiveBand& Router::band_at(Duration clock, GroupKey group, Frame frames,
                                        double position) const {
  const Resolved& resolved = resolve(group);
  // Bands cut for another length of the lecture mean nothing.
  if (resolved.frames != frames || frames == 0) return resolved.bands.front();
  return band_of(resolved.bands, phase_of(position, clock, group.speed, frames));
}

// Of a herd's owners, the `present` edge if it is one of them, and otherwise one picked by `hash`.
std::vector<Address> Router::choices(const LiveBand& band, std::uint64_t hash,
                                     std::optional<std::size_t> present) const {
  const std::size_t index = std::ranges::find(band.edges, present) - band.edges.begin();
  const std::size_t owner = index < band.owners ? index : mix(hash, band.start) % band.owners;
  std::vector<Address> addresses{edges_[band.edges[owner]].address};
  const std::size_t others = band.edges.size() - band.owners;
  const std::size_t wanted = std::min(kSuccessors, band.edges.size() - 1);
  for (std::size_t choice = 0; choice < wanted; ++choice) {
    const std::size_t next = choice < others ? band.owners + (owner + choice) % others
                                             : (owner + 1 + choice - others) % band.owners;
    addresses.push_back(edges_[band.edges[next]].address);
  }
  return addresses;
}

wire::Route Router::whole_route(const Resolved& resolved, Duration clock, GroupKey group,
                                Frame frames, std::uint64_t hash,
                                std::optional<std::size_t> present) const {
  const std::vector<LiveBand>& bands = resolved.bands;
  wire::Route route{.speed = group.speed, .frames = frames};
  if (resolved.frames != frames || bands.size() == 1) {
    route.bands.push_back({.edges = choices(bands.front(), hash, present)});
    add_fallbacks(route, resolved.fallbacks);
    return route;
  }
  const auto at = [&](Frame phase) { return position_of(phase, clock, group.speed, frames); };
  for (const LiveBand& band : bands) {
    route.bands.push_back({at(band.start), choices(band, hash, present)});
  }
  std::ranges::sort(route.bands, {}, &wire::Route::Band::start);
  if (present && resolved.herd) {
    keep_far_jumps(route, at(*resolved.herd), edges_[*present].address);
  }
  add_fallbacks(route, resolved.fallbacks);
  return route;
}

// Nobody can say which lecture a herd will start next. So one that is not placed yet starts as if
// a herd were coming, on two thirds of the edges. Their routes then lead its viewers home.
std::optional<wire::Route> Router::route_for_page(const StudentId& student, Duration clock,
                                                  GroupKey group, Frame frames, Frame start) const {
  if (edges_.empty()) return std::nullopt;
  const std::uint64_t hash = mix(hash_name(student), group.lecture);
  // Among fewer edges, the successors that a player asks next are the whole cluster.
  if (start < kNearby && edges_.size() > 1 + kSuccessors && !map_.placements.contains(group)) {
    const LiveBand band =
        herd_band(group.lecture, 0, ranking(group.lecture, edges_.size() * 2 / 3));
    wire::Route route{group.speed, frames, {{.edges = choices(band, hash, {})}}};
    add_fallbacks(route, resolve(group).fallbacks);
    return route;
  }
  wire::Route route = whole_route(resolve(group), clock, group, frames, hash, {});
  if (edges_.size() == 1 && !lost_edge_.empty())
    add_fallbacks(route, {edges_.front().address, lost_edge_});
  return route;
}

std::optional<wire::Route> Router::route_for_edge(const NodeInfo& here, Duration clock,
                                                  GroupKey group, Frame frames) const {
  if (edges_.empty()) return std::nullopt;
  return shorten_for_edge(
      whole_route(resolve(group), clock, group, frames, hash_name(here.name), find_edge(here.name)),
      here.address);
}

bool Router::is_stray(const NodeName& here, Duration clock, GroupKey group, Frame frames,
                      double position, bool suspected) const {
  if (edges_.empty()) return false;
  const Resolved& resolved = resolve(group);
  if (resolved.herd && resolved.frames == frames) {
    const Frame phase = phase_of(position, clock, group.speed, frames);
    const Frame distance = std::min(distance_ahead(phase, *resolved.herd, frames),
                                    distance_ahead(*resolved.herd, phase, frames));
    if (distance <= kHerdRadius) return false;
    suspected = suspected || distance < kHerdReach;
  }
  const auto owns = [&](double at) {
    const LiveBand& band = band_at(clock, group, frames, at);
    return band.owners == 1 && edges_[band.edges.front()].name == here;
  };
  return suspected && !owns(position) && !owns(position - kNearby) && !owns(position + kNearby);
}

const NodeInfo* Router::better_edge(const NodeName& here, Duration clock, GroupKey group,
                                    Frame frames, double position) const {
  const auto node = map_.nodes.find(here);
  if (node == map_.nodes.end() || edges_.empty()) return nullptr;
  if (node->second.draining) return refuge(here, clock, group, frames, position);
  const LiveBand& band = band_at(clock, group, frames, position);
  const NodeInfo* owner = &edges_[band.edges.front()];
  if (band.owners > 1 || owner->name == here || owner->full || owner->crowded) return nullptr;
  if (node->second.crowded) return owner->heavy ? nullptr : owner;
  if (owner->heavy && (hash_name(here) + clock / 1s) % kTurnsAtHeavyEdge != 0) return nullptr;
  return is_stray(here, clock, group, frames, position, /*suspected=*/true) ? owner : nullptr;
}

const NodeInfo* Router::refuge(const NodeName& here, Duration clock, GroupKey group, Frame frames,
                               double position, std::size_t failed) const {
  if (edges_.empty()) return nullptr;
  const auto& on_route = band_at(clock, group, frames, position).edges;
  std::vector<const NodeInfo*> found;
  // The reserve is used only when no edge has other room.
  for (const auto taken : {&NodeInfo::full, &NodeInfo::spent}) {
    const auto finds_enough = [&](const std::vector<std::size_t>& choices) {
      for (const auto choice : choices) {
        const NodeInfo& edge = edges_[choice];
        if (edge.name == here || edge.*taken || edge.draining) continue;
        if (std::ranges::count(found, &edge) == 0) found.push_back(&edge);
        if (found.size() > failed) return true;
      }
      return false;
    };
    if (finds_enough(on_route) || finds_enough(ranking(group.lecture, edges_.size()))) break;
  }
  return found.empty() ? nullptr : found[failed % found.size()];
}

}  // namespace convoy
