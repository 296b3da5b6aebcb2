#include "protocol/routing/router.h"

#include <cmath>
#include <numeric>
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

double uniform(std::uint64_t hash) { return (static_cast<double>(hash >> 12) + 0.5) * 0x1p-52; }

// Weighted rendezvous hashing: each edge draws an exponential time at the rate of its capacity, so
// it comes first in proportion to that capacity.
double race_time(double draw, std::uint32_t capacity) {
  return -std::log(draw) / (capacity > 0 ? capacity : kUsualEdgeViewers);
}

std::size_t successors_among(std::size_t bands) {
  return bands > kLongRouteBands ? kSuccessorsInLongRoutes : kSuccessors;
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
    if (kept && !was_kept)
      bands.push_back({start, {edge, route.shelter.empty() ? edges.front() : route.shelter}});
    was_kept = kept;
  }
  route.bands = std::move(bands);
}

}  // namespace

Router::Router(ClusterMap map) : map_(std::move(map)) { index_edges(); }

void Router::replace(ClusterMap map) {
  map_ = std::move(map);
  description_.clear();
  ++generation_;
  index_edges();
}

void Router::apply(const MapDelta& delta) {
  map_.apply(delta);
  description_.clear();
  if (!delta.nodes.empty()) index_edges();
  for (const auto& [group, placement] : delta.placements) {
    if (const auto found = resolved_.find(group); found != resolved_.end()) {
      found->second.generation = 0;
    }
  }
}

std::string Router::map_json(Duration clock) const {
  if (description_.empty()) description_ = describe_map(map_);
  return with_clock(description_, clock);
}

ClusterMap Router::few_edges(std::uint64_t hash) const {
  ClusterMap few{.version = map_.version};
  for (const auto edge : ranking(hash, kMostChoices)) few.nodes[edges_[edge].name] = edges_[edge];
  return few;
}

bool Router::needs_last_resort() const {
  return std::ranges::count(edges_, false, &NodeInfo::draining) <= 1;
}

void Router::index_edges() {
  const std::vector<NodeInfo> before = std::exchange(edges_, {});
  for (const auto& [name, node] : map_.nodes) {
    if (node.role == NodeRole::kEdge) edges_.push_back(node);
  }
  const auto ordered = std::ranges::find_if(
      edges_, [](const NodeInfo& edge) { return edge.draining && !edge.drain_passes; });
  Address last_resort;
  if (!std::ranges::all_of(edges_, &NodeInfo::draining)) {
    if (needs_last_resort() && ordered != edges_.end()) last_resort = ordered->address;
    std::erase_if(edges_, [](const NodeInfo& edge) { return edge.draining; });
  }
  if (std::exchange(last_resort_, last_resort) != last_resort) ++generation_;
  for (const NodeInfo& edge : before) {
    if (!map_.nodes.contains(edge.name)) lost_edge_ = edge.address;
  }
  // An edge that fills up, or a stream server that comes or goes, changes no route.
  const auto routed = [](const NodeInfo& edge) {
    return std::tie(edge.name, edge.address, edge.capacity, edge.zone);
  };
  if (!std::ranges::equal(before, edges_, {}, routed, routed)) ++generation_;
  edge_hashes_.clear();
  for (const NodeInfo& edge : edges_) edge_hashes_.push_back(hash_name(edge.name));
  equal_capacities_ =
      std::ranges::adjacent_find(edges_, std::not_equal_to{}, &NodeInfo::capacity) == edges_.end();
  index_zones();
}

void Router::index_zones() {
  all_edges_.resize(edges_.size());
  std::iota(all_edges_.begin(), all_edges_.end(), 0);
  for (auto& [name, zone] : zones_) zone.edges.clear();
  edge_zones_.clear();
  for (const std::size_t edge : all_edges_) {
    std::vector<std::size_t>& neighbours = zones_[edges_[edge].zone].edges;
    neighbours.push_back(edge);
    edge_zones_.push_back(neighbours.front());
  }
  spans_zones_ = std::ranges::any_of(edge_zones_, std::identity{});
  const auto is_full = [this](std::size_t edge) { return edges_[edge].full; };
  for (auto& [name, zone] : zones_) {
    const bool full = !zone.edges.empty() && std::ranges::all_of(zone.edges, is_full);
    if (std::exchange(zone.full, full) != full) zone.revision = ++last_revision_;
  }
}

const std::vector<std::size_t>& Router::pool(const ZoneName& zone) const {
  const auto found = zone.empty() ? zones_.end() : zones_.find(zone);
  return found == zones_.end() || found->second.edges.empty() ? all_edges_ : found->second.edges;
}

bool Router::is_in_pool(std::size_t edge, const ZoneName& zone) const {
  return edges_[edge].zone == zone || pool(zone).size() == edges_.size();
}

bool Router::routes_home(const ZoneName& home, const ZoneName& present) const {
  const auto zone = zones_.find(home);
  return home == present || zone == zones_.end() || !zone->second.full;
}

std::uint64_t Router::route_revision(const RouteKey& group) const {
  const std::uint64_t own = resolve(group).revision;
  const auto zone = group.zone.empty() ? zones_.end() : zones_.find(group.zone);
  if (zone == zones_.end()) return own;
  return std::max(
      {own, zone->second.revision, zone->second.full ? resolve(group.group()).revision : 0});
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
  for (const auto& [name, zone] : zones_) {
    const std::size_t first = race.size();
    for (const std::size_t edge : zone.edges) {
      if (edge == skipped) continue;
      const double draw = uniform(mix(edge_hashes_[edge], key));
      // Among equals the logarithm changes no order, and is most of the work.
      race.emplace_back(equal_capacities_ ? -draw : race_time(draw, edges_[edge].capacity), edge);
    }
    const std::size_t end = std::min(first + count, race.size());
    std::partial_sort(race.begin() + first, race.begin() + end, race.end());
    race.resize(end);
  }
  std::ranges::sort(race);
  std::vector<std::size_t> ranked(race.size());
  for (std::size_t place = 0; place < race.size(); ++place) ranked[place] = race[place].second;
  return ranked;
}

// `edges` begins with an owner. Each successor is the first candidate that shares a zone neither
// with the owner nor with the choice before it, or else not with the owner, or else any.
template <typename Candidates>
void Router::add_successors(std::vector<std::size_t>& edges, std::size_t successors,
                            const Candidates& candidates) const {
  const auto add_first = [&](const auto& suits) {
    for (const std::size_t edge : candidates) {
      if (!suits(edge_zones_[edge]) || std::ranges::count(edges, edge) != 0) continue;
      edges.push_back(edge);
      return true;
    }
    return false;
  };
  const auto outside = [&](std::size_t zone) { return zone != edge_zones_[edges.front()]; };
  const auto fresh = [&](std::size_t zone) {
    return outside(zone) && zone != edge_zones_[edges.back()];
  };
  while (edges.size() <= successors) {
    if (spans_zones_ && (add_first(fresh) || add_first(outside))) continue;
    if (!add_first([](std::size_t /*zone*/) { return true; })) return;
  }
}

// Each owner has a successor of its own, outside the herd if there are enough edges.
Router::LiveBand Router::herd_band(LectureId lecture, Frame start,
                                   std::vector<std::size_t> owners) const {
  LiveBand band{start, owners, owners.size()};
  std::ranges::sort(owners);
  for (const std::size_t edge : ranking(lecture, edges_.size()) | std::views::reverse) {
    if (!std::ranges::binary_search(owners, edge)) band.edges.push_back(edge);
  }
  return band;
}

// An owner's bands take its heirs in turn, so that no single edge inherits them all. The ranking
// leaves the owner out, so once that is gone each band belongs to the edge that its viewers have
// already run to.
void Router::resolve_bands(LectureId lecture, const GroupPlacement& placement,
                           Resolved& resolved) const {
  Heirs earlier = std::exchange(resolved.heirs, {});
  const std::size_t successors = successors_among(placement.bands.size());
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

// A band whose owner has gone belongs to its heir, to whom its viewers have run. But that of a
// zone's own students stays in the zone, while any edge is left there.
std::vector<Router::LiveBand> Router::bands_over_zones(const RouteKey& group,
                                                       const std::vector<Band>& bands) const {
  const auto may_own = [&](std::size_t edge) { return is_in_pool(edge, group.zone); };
  const std::vector<std::size_t> ranked = ranking(group.lecture, kSuccessors + bands.size());
  std::vector<LiveBand> live;
  for (const Band& band : bands) {
    std::vector<std::size_t> edges;
    for (const NodeName& name : band.owners) {
      if (const auto edge = find_edge(name); edge && may_own(*edge)) edges.push_back(*edge);
    }
    if (band.owners.size() > 1 && !edges.empty()) {
      live.push_back(herd_band(group.lecture, band.start, std::move(edges)));
      continue;
    }
    // Each of several bands enters the ranking at a place of its own.
    const std::size_t entry =
        bands.size() == 1 ? 0 : mix(group.lecture, band.start) % ranked.size();
    const auto candidates =
        std::views::iota(entry, entry + ranked.size()) |
        std::views::transform([&](std::size_t place) { return ranked[place % ranked.size()]; });
    const std::optional<std::size_t> heir = find_edge(band.heir);
    if (edges.empty() && !(heir && may_own(*heir)))
      edges.push_back(*std::ranges::find_if(candidates, may_own));
    if (heir && std::ranges::count(edges, *heir) == 0) edges.push_back(*heir);
    add_successors(edges, successors_among(bands.size()), candidates);
    live.push_back({band.start, std::move(edges)});
  }
  return live;
}

const Router::Resolved& Router::resolve(const RouteKey& group) const {
  if (resolved_.size() >= kMaxCachedGroups && !resolved_.contains(group)) resolved_.clear();
  Resolved& resolved = resolved_[group];
  if (resolved.generation == generation_) return resolved;

  resolved.generation = generation_;
  if (std::exchange(resolved.heirs_generation, generation_) != generation_) {
    resolved.heirs.clear();
    resolved.fallbacks.clear();
    const std::size_t count = std::min(edges_.size() / 3 + 1, kMostChoices);
    for (const auto edge : ranking(group.lecture, count)) {
      if (resolved.fallbacks.size() < count) resolved.fallbacks.push_back(edges_[edge].address);
    }
    if (!last_resort_.empty()) resolved.fallbacks.push_back(last_resort_);
  }
  resolved.frames = 0;
  resolved.bands.clear();
  resolved.herd.reset();
  const auto placed = map_.placements.find(group);
  if (!edges_.empty() && placed != map_.placements.end()) {
    resolved.frames = placed->second.frames;
    resolved.herd = placed->second.herd;
    const std::vector<Band>& bands = placed->second.bands;
    const auto has_heir = [](const Band& band) { return !band.heir.empty(); };
    if (spans_zones_ || std::ranges::any_of(bands, has_heir)) {
      resolved.bands = bands_over_zones(group, bands);
    } else {
      resolve_bands(group.lecture, placed->second, resolved);
    }
  } else if (!edges_.empty()) {
    resolved.bands = bands_over_zones(group, {Band{}});
  }

  std::uint64_t fingerprint = resolved.herd ? 2 + *resolved.herd : 1;
  // Any edge may be another's shelter.
  if (spans_zones_ && !resolved.has_one_home()) fingerprint = mix(fingerprint, generation_);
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

const Router::LiveBand& Router::band_at(Duration clock, const RouteKey& group, Frame frames,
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
  const std::size_t others = band.edges.size() - band.owners;
  const auto candidate = [&](std::size_t choice) {
    return band.edges[choice < others ? band.owners + (owner + choice) % others
                                      : (owner + 1 + choice - others) % band.owners];
  };
  std::vector<std::size_t> edges;
  edges.reserve(1 + kSuccessors);
  edges.push_back(band.edges[owner]);
  add_successors(
      edges, kSuccessors,
      std::views::iota(std::size_t{0}, band.edges.size() - 1) | std::views::transform(candidate));
  std::vector<Address> addresses;
  addresses.reserve(edges.size());
  for (const std::size_t edge : edges) addresses.push_back(edges_[edge].address);
  return addresses;
}

// The viewers of a lecture that has one home meet there again. Otherwise the edges of a zone take
// those outside it in turn.
Address Router::shelter(const NodeInfo& here, LectureId lecture, const Resolved& resolved) const {
  if (!spans_zones_) return {};
  std::vector<std::size_t> edges = resolved.bands.front().edges;
  std::size_t turn = 0;
  if (!resolved.has_one_home()) {
    turn = std::ranges::count_if(pool(here.zone),
                                 [&](std::size_t edge) { return edges_[edge].name < here.name; });
    edges = ranking(lecture, turn + 1);
  }
  std::erase_if(edges, [&](std::size_t edge) { return edges_[edge].zone == here.zone; });
  return edges.empty() ? Address() : edges_[edges[turn % edges.size()]].address;
}

// An owner's successors are outside its zone, so a full one would send newcomers there while its
// neighbours have room.
void Router::pass_full_owners(wire::Route& route, const ZoneName& zone, std::uint64_t hash) const {
  std::set<std::string_view> full;
  std::vector<std::size_t> roomy;
  for (const std::size_t edge : pool(zone)) {
    if (edges_[edge].full) {
      full.insert(edges_[edge].address);
    } else {
      roomy.push_back(edge);
    }
  }
  if (roomy.empty()) return;
  const Address& neighbour = edges_[roomy[hash % roomy.size()]].address;
  for (wire::Route::Band& band : route.bands) {
    if (!full.contains(band.edges.front())) continue;
    std::erase(band.edges, neighbour);
    band.edges.front() = neighbour;
  }
}

wire::Route Router::whole_route(const Resolved& resolved, Duration clock, const RouteKey& group,
                                Frame frames, std::uint64_t hash,
                                std::optional<std::size_t> present, const Address& shelter) const {
  const std::vector<LiveBand>& bands = resolved.bands;
  wire::Route route{.speed = group.speed, .frames = frames, .shelter = shelter};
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
                                                  const RouteKey& group, Frame frames,
                                                  Frame start) const {
  if (edges_.empty()) return std::nullopt;
  if (!routes_home(group.zone)) return route_for_page(student, clock, group.group(), frames, start);
  const std::uint64_t hash = mix(hash_name(student), group.lecture);
  wire::Route route;
  // Among fewer edges, the successors that a player asks next are the whole cluster.
  if (start < kNearby && edges_.size() > 1 + kSuccessors && !map_.placements.contains(group)) {
    const std::size_t count = std::max<std::size_t>(pool(group.zone).size() * 2 / 3, 1);
    std::vector<std::size_t> owners = ranking(group.lecture, count);
    std::erase_if(owners, [&](std::size_t edge) { return !is_in_pool(edge, group.zone); });
    owners.resize(count);
    const LiveBand band = herd_band(group.lecture, 0, std::move(owners));
    route = {group.speed, frames, {{.edges = choices(band, hash, {})}}};
    add_fallbacks(route, resolve(group).fallbacks);
  } else {
    route = whole_route(resolve(group), clock, group, frames, hash, {});
  }
  if (edges_.size() == 1 && !lost_edge_.empty())
    add_fallbacks(route, {edges_.front().address, lost_edge_});
  if (!group.zone.empty()) pass_full_owners(route, group.zone, hash);
  if (const auto edges = route.edges_for(start, {}); spans_zones_ && edges.size() > 1)
    route.shelter = edges[1];
  return route;
}

std::optional<wire::Route> Router::route_for_edge(const NodeInfo& here, Duration clock,
                                                  const RouteKey& group, Frame frames) const {
  if (edges_.empty()) return std::nullopt;
  const Resolved& resolved =
      routes_home(group.zone, here.zone) ? resolve(group) : resolve(group.group());
  wire::Route route = whole_route(resolved, clock, group, frames, hash_name(here.name),
                                  find_edge(here.name), shelter(here, group.lecture, resolved));
  if (!route.shelter.empty()) route.sender = here.address;
  return shorten_for_edge(std::move(route), here.address);
}

Address Router::standby_edge(const NodeInfo& here, Duration clock, const RouteKey& group,
                             Frame frames, double position) const {
  if (!spans_zones_) return {};
  const RouteKey routed = routes_home(group.zone, here.zone) ? group : RouteKey(group.group());
  const std::vector<Address> edges =
      choices(band_at(clock, routed, frames, position), hash_name(here.name), find_edge(here.name));
  return edges.front() == here.address && edges.size() > 1
             ? edges[1]
             : shelter(here, group.lecture, resolve(routed));
}

bool Router::is_stray(const NodeName& here, Duration clock, const RouteKey& group, Frame frames,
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

const NodeInfo* Router::better_edge(const NodeName& here, Duration clock, const RouteKey& group,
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

const NodeInfo* Router::refuge(const NodeName& here, Duration clock, const RouteKey& group,
                               Frame frames, double position, std::size_t failed) const {
  if (edges_.empty()) return nullptr;
  const auto& on_route = band_at(clock, group, frames, position).edges;
  std::vector<const NodeInfo*> found;
  // The reserve is used only when no edge has other room.
  for (const auto taken : {&NodeInfo::full, &NodeInfo::spent}) {
    const auto finds_enough = [&](const std::vector<std::size_t>& choices, const ZoneName& zone) {
      for (const auto choice : choices) {
        const NodeInfo& edge = edges_[choice];
        if (edge.name == here || edge.*taken || edge.draining || !is_in_pool(choice, zone))
          continue;
        if (std::ranges::count(found, &edge) == 0) found.push_back(&edge);
        if (found.size() > failed) return true;
      }
      return false;
    };
    const auto finds_enough_in = [&](const ZoneName& zone) {
      return finds_enough(on_route, zone) ||
             finds_enough(ranking(group.lecture, edges_.size()), zone);
    };
    if ((!group.zone.empty() && finds_enough_in(group.zone)) || finds_enough_in({})) break;
  }
  return found.empty() ? nullptr : found[failed % found.size()];
}

}  // namespace convoy
