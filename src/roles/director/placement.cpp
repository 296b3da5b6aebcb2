#include "roles/director/placement.h"

#include <cmath>
#include <set>
#include <utility>

#include "base/core/invariant.h"
#include "roles/director/band_layout.h"
#include "roles/director/heirs.h"
#include "roles/director/share.h"

namespace convoy {
namespace {

// In shares. A group is placed from the first size, until it has shrunk to a third of that.
constexpr double kBusyGroup = 0.03;
// An edge is given viewers up to this, so that no gift calls for another.
constexpr double kTakersMark = share::kHeavy - kBusyGroup;
// A larger band is halved, and two that hold less are joined: half as much, if their owners differ.
constexpr double kLargestBand = 0.25;
// An edge that owns less has nothing to give away, and cuts would only part its viewers if it
// failed.
constexpr double kLightOwner = 2 * kLargestBand;

// Viewers who ask for one place are a rush from this many a second, and a herd from this many
// shares a second.
constexpr std::uint32_t kRush = 8;
constexpr double kHerd = 0.1;
// One owner takes half a share of them a second, and at most half of what a core can greet.
constexpr double kMostGreeted = 1000;
// The most and the least of a rush's phases that change hands at once.
constexpr Frame kLongestTurn = 128 * kFramesPerSecond;
constexpr Frame kShortestTurn = 8 * kFramesPerSecond;
// Half of those who skip out of a herd land within this of it.
constexpr Frame kShortSkip = 40 * kFramesPerSecond;
// By then a change has reached the players.
constexpr Duration kNewsTakes = 2s;
// Long enough for a failure's victims to be reported again.
constexpr Duration kTidyEvery = 30s;

struct Sighting {
  std::optional<std::size_t> edge;  // None for one that drains.
  const GroupLoad* load = nullptr;
};
using Sightings = std::map<RouteKey, std::vector<Sighting>>;

// The placements as they should be. A legacy stands for each band of one owner, in their order.
struct Draft {
  std::vector<std::pair<RouteKey, GroupPlacement>> placements;
  std::vector<Legacy> legacies;
};

// One decision, for the students of one zone or for all the others. It counts a placed group's
// viewers against the edge that owns their band, wherever they are now. So a change shows at once,
// though viewers follow it only over minutes.
class Round {
 public:
  Round(Duration clock, const Router& router, std::span<const Holding> holdings, Sightings seen,
        bool short_of_slots);

  void tidy();
  void follow_rushes();
  void halve_large_bands();
  void even_out();
  void add_to(Draft& draft) const;

 private:
  struct Edge {
    double share = 0;
    double holds = 0;
    double owns = 0;
    double coming = 0;  // With a rush.
    double owned_shares() const { return owns / share; }
  };
  struct Group {
    BandLayout layout;
    std::vector<Sighting> sightings;
    Crowd rush;
    std::optional<Frame> herd;
    bool herd_is_new = false;
    bool forgotten = false;
  };

  double count_guests(const Sightings& seen) const;
  void consider(const RouteKey& key, Frame frames, std::vector<Sighting> sightings);
  std::optional<Frame> find_herd(const BandLayout& all, const Crowd& rush,
                                 std::optional<Frame> standing) const;
  bool is_in_pool(const Sighting& sighting) const {
    return sighting.edge && std::ranges::binary_search(pool_, *sighting.edge);
  }
  bool is_herds(const Crowd& rush) const { return rush.viewers >= kHerd * share_; }
  bool is_rush(const Crowd& rush) const { return rush.viewers >= kRush || is_herds(rush); }
  // The pool, from the least `rank` to the greatest.
  template <typename Rank>
  BandLayout::Owners edges_by(Rank rank) const {
    BandLayout::Owners edges = pool_;
    std::ranges::stable_sort(edges, {}, rank);
    return edges;
  }
  void count_owned();
  void own_where_it_is(Frame news, Group& group) const;
  void clear_the_way(Frame herd, BandLayout& layout) const;
  void pass_on(const RouteKey& key, Group& group);
  bool give_away_a_band(std::size_t from, BandLayout& layout);
  std::vector<Legacy> legacies(const RouteKey& key, const Group& group) const;

  Duration clock_;
  const Router& router_;
  const std::vector<std::size_t>& pool_;  // The edges that may own bands, and have shares.
  std::vector<Edge> edges_;
  double share_ = 0;  // The mean.
  std::map<RouteKey, Group> groups_;
};

Round::Round(Duration clock, const Router& router, std::span<const Holding> holdings,
             Sightings seen, bool short_of_slots)
    : clock_(clock), router_(router), pool_(router.pool(seen.begin()->first.zone)) {
  for (const Holding& edge : holdings) edges_.push_back({.holds = edge.used});
  const auto size = static_cast<double>(pool_.size());
  const double guests = count_guests(seen);
  std::vector<Holding> pool;
  pool.reserve(pool_.size());
  for (const std::size_t edge : pool_)
    pool.push_back({holdings[edge].used + guests / size, holdings[edge].room});
  const std::vector<double> shares = share::of(pool, short_of_slots);
  for (std::size_t index = 0; index < shares.size(); ++index) {
    edges_[pool_[index]].share = shares[index];
    share_ += shares[index] / size;
  }

  for (auto& [key, sightings] : seen) {
    const Frame frames =
        sightings.empty() ? router.map().placements.at(key).frames : sightings.front().load->frames;
    std::erase_if(sightings,
                  [frames](const Sighting& each) { return each.load->frames != frames; });
    consider(key, frames, std::move(sightings));
  }
}

// The zone's students who are on other zones' edges, and will come back.
double Round::count_guests(const Sightings& seen) const {
  double guests = 0;
  for (const auto& [key, sightings] : seen) {
    for (const Sighting& sighting : sightings) {
      if (sighting.edge && !is_in_pool(sighting)) guests += sighting.load->receiving;
    }
  }
  return guests;
}

void Round::consider(const RouteKey& key, Frame frames, std::vector<Sighting> sightings) {
  std::vector<Crowd> loose;
  std::vector<Crowd> everyone;
  std::vector<Crowd> rushes;
  for (const Sighting& sighting : sightings) {
    std::ranges::copy(sighting.load->crowds, std::back_inserter(loose));
    std::ranges::copy(sighting.load->classes, std::back_inserter(everyone));
    rushes.push_back(sighting.load->rush);
  }
  std::ranges::copy(loose, std::back_inserter(everyone));
  const BandLayout all(frames, {{}}, std::move(everyone));
  const auto standing = router_.map().placements.find(key);
  const bool placed = standing != router_.map().placements.end();
  // Until a lecture is placed its starts are spread, so the first few of a herd must not place it.
  const double starting = all.viewers_in(phase_of(0, clock_, key.speed, frames), kNearby);
  if (!placed && all.viewers() - starting < kBusyGroup * share_ && all.viewers() < share_) return;

  std::vector<BandLayout::Owned> bands;
  for (const Router::LiveBand& band : router_.bands(key)) {
    const auto owners = std::span(band.edges).first(band.owners);
    bands.push_back({band.start, {owners.begin(), owners.end()}});
  }
  const bool stands = placed && standing->second.frames == frames;
  if (!stands) bands = {{0, bands.front().owners}};
  const Crowd rush = densest(std::move(rushes), frames);
  const std::optional<Frame> old_herd = stands ? standing->second.herd : std::nullopt;
  const auto herd = find_herd(all, rush, old_herd);
  // A herd's classes are on many edges and stay there, so its bands are drawn for the others.
  BandLayout layout(frames, std::move(bands), herd ? loose : all.crowds());
  groups_.emplace(
      key, Group{std::move(layout), std::move(sightings), rush, herd, herd && herd != old_herd});
}

std::optional<Frame> Round::find_herd(const BandLayout& all, const Crowd& rush,
                                      std::optional<Frame> standing) const {
  // It lasts while it holds a share of viewers.
  const auto is_herd = [&](Frame phase) {
    return all.viewers_in(all.shift(phase, -std::int64_t{kHerdRadius}), 2 * kHerdRadius) >= share_;
  };
  if (standing && !is_herd(*standing)) standing.reset();
  if (!is_herds(rush) || !is_herd(rush.phase)) return standing;
  // The last of a herd come some way behind its first.
  const bool same =
      standing && (is_in_herd(rush.phase, *standing, all.frames()) ||
                   distance_ahead(rush.phase, *standing, all.frames()) < 3 * kHerdRadius);
  return same ? standing : rush.phase;
}

void Round::tidy() {
  for (auto& [key, group] : groups_) {
    BandLayout& layout = group.layout;
    group.forgotten = !group.herd && layout.viewers() * 3 < kBusyGroup * share_;
    // The bands that a rush is about to fill are empty only because they are new.
    const auto awaits_rush = [&group = group, &layout, this](std::size_t band) {
      const Frame reach = layout.shift(group.rush.phase, -std::int64_t{kShortestTurn});
      return is_rush(group.rush) &&
             (layout.band_at(reach) == band % layout.size() ||
              distance_ahead(reach, layout.start(band), layout.frames()) <= kShortestTurn);
    };
    for (std::size_t band = 0; band < layout.size() && layout.size() > 1;) {
      const double first = layout.viewers(band);
      const double second = layout.viewers(band + 1);
      // The bands round a herd were dealt out to be filled, and their few viewers have a stream
      // each. Joined, they would all move, and move back once their owner is heavy.
      const double across_owners = group.herd ? 0 : 0.5;
      const double most = kLargestBand * share_ *
                          (layout.owner(band) == layout.owner(band + 1) ? 1 : across_owners);
      if (first + second < most && !awaits_rush(band) && !awaits_rush(band + 1)) {
        layout.join(band, layout.owners(first >= second ? band : band + 1));
      } else {
        ++band;
      }
    }
  }
}

void Round::halve_large_bands() {
  for (auto& [key, group] : groups_) {
    BandLayout& layout = group.layout;
    for (std::size_t band = 0; band < layout.size();) {
      const auto owner = layout.owner(band);
      const bool large = owner && edges_[*owner].owned_shares() > kLightOwner &&
                         layout.viewers(band) > kLargestBand * share_;
      if (!large || !layout.halve(band)) ++band;
    }
  }
}

void Round::count_owned() {
  for (Edge& edge : edges_) edge.owns = edge.holds;
  for (const auto& [key, group] : groups_) {
    const auto count = [&layout = group.layout, this](const std::vector<Crowd>& crowds,
                                                      std::optional<std::size_t> holder) {
      for (const Crowd& crowd : crowds) {
        const auto owner = layout.owner(layout.band_at(crowd.phase));
        if (owner) edges_[*owner].owns += crowd.viewers;
        if (owner && holder) edges_[*holder].owns -= crowd.viewers;
      }
    };
    for (const Sighting& sighting : group.sightings) {
      count(sighting.load->crowds, sighting.edge);
      if (!group.herd) count(sighting.load->classes, sighting.edge);
    }
  }
}

void Round::follow_rushes() {
  for (auto& [key, group] : groups_) {
    BandLayout& layout = group.layout;
    if (group.herd && group.herd_is_new) clear_the_way(*group.herd, layout);
    if (is_herds(group.rush)) {
      own_where_it_is(frames_in(kNewsTakes, key.speed), group);
      continue;
    }
    // Later requests are few, and merge best on one edge.
    for (std::size_t band = 0; band < layout.size(); ++band) {
      const auto holds = [this](std::size_t edge) { return edges_[edge].holds; };
      layout.give(band, {std::ranges::min(layout.owners(band), {}, holds)});
    }
  }
  count_owned();
  for (auto& [key, group] : groups_) {
    // Those who rewind from a herd are a rush too, but its phases are not empty. So passing them on
    // costs streams, and pays only while they are many.
    const bool at_start =
        position_of(group.rush.phase, clock_, key.speed, group.layout.frames()) < kNearby;
    const bool few = group.herd && !at_start && group.rush.viewers < kBusyGroup * share_;
    if (is_rush(group.rush) && !few) pass_on(key, group);
  }
}

// A herd comes before the map can say where it should go. So the edges that have it own it.
void Round::own_where_it_is(Frame news, Group& group) const {
  BandLayout& layout = group.layout;
  if (!layout.owner(layout.band_at(group.rush.phase))) return;
  const Frame start = layout.shift(group.rush.phase, -std::int64_t{news});
  const Frame length = std::min(news + kNearby, layout.frames());
  BandLayout::Owners holders;
  std::uint32_t largest = 0;
  for (const Sighting& sighting : group.sightings) {
    const Crowd& part = sighting.load->rush;
    if (is_in_pool(sighting) && part.viewers > 0 &&
        distance_ahead(start, part.phase, layout.frames()) < length) {
      holders.push_back(*sighting.edge);
      largest = std::max(largest, part.viewers);
    }
  }
  // Otherwise the map is already steering it.
  if (holders.size() > 1 && 2 * largest < group.rush.viewers) {
    layout.draw(start, length, std::move(holders));
  }
}

// A herd's viewers will skip into the phases round it for as long as it lasts. While those are
// empty they change hands for nothing, so the lightest edges get them.
void Round::clear_the_way(Frame herd, BandLayout& layout) const {
  const std::int64_t reach = std::min(kHerdReach, layout.frames() / 2);
  if (reach <= kShortSkip) return;
  const BandLayout::Owners lightest =
      edges_by([this](std::size_t edge) { return edges_[edge].holds / edges_[edge].share; });
  std::size_t turn = 0;
  const auto give = [&](std::int64_t from, std::int64_t to) {
    layout.draw(layout.shift(herd, from), to - from, {lightest[turn++ % lightest.size()]});
  };
  const auto is_empty = [&](std::int64_t from) {
    return layout.viewers_in(layout.shift(herd, from), reach - kHerdRadius) <=
           kLargestBand * share_;
  };
  if (is_empty(kHerdRadius)) {
    give(kShortSkip, reach);
    give(kNearby, kShortSkip);
  }
  if (is_empty(-reach)) {
    give(-reach, -std::int64_t{kShortSkip});
    give(-std::int64_t{kShortSkip}, -std::int64_t{kHerdRadius});
  }
}

// Those who ask for one frame fill the phases behind one another. Nobody is there yet, so those
// phases change hands for nothing.
void Round::pass_on(const RouteKey& key, Group& group) {
  BandLayout& layout = group.layout;
  const double per_frame = group.rush.viewers / nominal_frames_per_second(key.speed);
  Frame end = group.rush.phase;
  for (Frame frame = frames_in(kNewsTakes, key.speed); frame > 0; --frame) {
    end = layout.shift(end, -1);
    const BandLayout::Owners& owners = layout.owners(layout.band_at(end));
    for (const std::size_t edge : owners) {
      edges_[edge].coming += per_frame / static_cast<double>(owners.size());
    }
  }
  // The edges ahead of a herd keep their room for those who skip.
  if (const std::optional<Frame> herd = group.herd) {
    for (const Frame skip : {kShortSkip - 1, kShortSkip}) {
      const auto owner = layout.owner(layout.band_at(layout.shift(*herd, skip)));
      if (owner) edges_[*owner].coming += share_;
    }
  }
  const double needed = std::ceil(group.rush.viewers / std::min(share_ / 2, kMostGreeted));
  const double next_second = group.rush.viewers / needed;
  // The present owners go on until they would be heavy, and then the lightest edges take over.
  const BandLayout::Owners& present = layout.owners(layout.band_at(layout.shift(end, -1)));
  const auto rank = [&](std::size_t index) {
    const Edge& edge = edges_[index];
    const double shares =
        (std::max(edge.holds, edge.owns) + edge.coming + next_second) / edge.share;
    return std::pair(shares > kTakersMark || std::ranges::count(present, index) == 0, shares);
  };
  BandLayout::Owners owners = edges_by(rank);
  owners.resize(std::min(static_cast<std::size_t>(needed), owners.size()));
  if (std::ranges::is_permutation(owners, present)) return;

  Frame length = std::min(owners.size() > 1 ? kShortestTurn : kLongestTurn, layout.frames() / 2);
  const auto start = [&] { return layout.shift(end, -std::int64_t{length}); };
  const auto is_empty = [&] {
    return layout.viewers_in(start(), length) <= kBusyGroup * share_ + group.rush.viewers;
  };
  while (length > kShortestTurn && !is_empty()) length /= 2;
  if (length > 0 && (is_empty() || is_herds(group.rush))) {
    layout.draw(start(), length, std::move(owners));
  }
}

// The least busy lectures go first: their viewers seldom share, so they soon ask anew and follow.
void Round::even_out() {
  count_owned();
  std::vector<BandLayout*> layouts;
  for (auto& [key, group] : groups_) {
    if (!group.forgotten) layouts.push_back(&group.layout);
  }
  const auto is_heavy = [this](std::size_t edge) {
    return edges_[edge].owned_shares() > share::kHeavy;
  };
  std::ranges::stable_sort(layouts, {}, [](const BandLayout* each) { return each->viewers(); });
  for (BandLayout* layout : layouts) {
    std::set<std::size_t> heavy;
    for (std::size_t band = 0; band < layout->size(); ++band) {
      if (const auto owner = layout->owner(band); owner && is_heavy(*owner)) heavy.insert(*owner);
    }
    for (const std::size_t edge : heavy) {
      while (is_heavy(edge) && give_away_a_band(edge, *layout)) {
      }
    }
  }
}

// A dense band has the fewest streams for its viewers. Of those, it gives the one that adds the
// fewest boundaries, each of which costs streams and lengthens the route.
bool Round::give_away_a_band(std::size_t from, BandLayout& layout) {
  const std::size_t lightest =
      std::ranges::min(pool_, {}, [this](std::size_t edge) { return edges_[edge].owned_shares(); });
  struct Gift {
    std::size_t band = 0;
    std::size_t taker = 0;
    double density = 0;
    std::ptrdiff_t boundaries = 0;
  };
  std::vector<Gift> gifts;
  for (std::size_t band = 0; band < layout.size(); ++band) {
    if (layout.owner(band) != from) continue;
    const double viewers = layout.viewers(band);
    if (viewers * 3 < kBusyGroup * share_) continue;
    const std::array neighbours{layout.owner(band + layout.size() - 1), layout.owner(band + 1)};
    for (const auto to : {neighbours[0], neighbours[1], std::optional(lightest)}) {
      if (!to || edges_[*to].owns + viewers > kTakersMark * edges_[*to].share) continue;
      gifts.push_back({band, *to, viewers / layout.length(band),
                       std::ranges::count(neighbours, from) - std::ranges::count(neighbours, to)});
    }
  }
  if (gifts.empty()) return false;
  const double densest = std::ranges::max(gifts, {}, &Gift::density).density;
  const Gift gift = std::ranges::min(gifts, {}, [densest](const Gift& each) {
    return std::tuple(2 * each.density < densest, each.boundaries, -each.density);
  });
  invariant(gift.taker != from, "a band is given to another edge");
  edges_[from].owns -= layout.viewers(gift.band);
  edges_[gift.taker].owns += layout.viewers(gift.band);
  layout.give(gift.band, {gift.taker});
  return true;
}

// One for each band. Its heir so far is the first successor that the routes name there.
std::vector<Legacy> Round::legacies(const RouteKey& key, const Group& group) const {
  const BandLayout& layout = group.layout;
  std::vector<Legacy> legacies;
  for (std::size_t band = 0; band < layout.size(); ++band) {
    const Router::LiveBand& standing = band_of(router_.bands(key), layout.start(band));
    Legacy& legacy = legacies.emplace_back(Legacy{layout.owners(band).front()});
    if (standing.owners == 1) legacy.heir = standing.edges.at(1);
  }
  for (const Sighting& sighting : group.sightings) {
    for (const auto* crowds : {&sighting.load->crowds, &sighting.load->classes}) {
      for (const Crowd& crowd : *crowds) {
        Legacy& legacy = legacies[layout.band_at(crowd.phase)];
        (sighting.edge == legacy.owner ? legacy.viewers : legacy.elsewhere) += crowd.viewers;
      }
    }
  }
  return legacies;
}

void Round::add_to(Draft& draft) const {
  for (const auto& [key, group] : groups_) {
    if (group.forgotten) continue;
    const BandLayout& layout = group.layout;
    GroupPlacement placement{.frames = layout.frames(), .herd = group.herd};
    double viewers = 0;
    for (std::size_t band = 0; band < layout.size(); ++band) {
      Band& written = placement.bands.emplace_back(Band{layout.start(band)});
      for (const auto edge : layout.owners(band)) {
        written.owners.push_back(router_.edges().at(edge).name);
      }
      viewers += layout.viewers(band);
    }
    invariant(is_valid(placement), "bands have owners, and are in order within their lecture");
    invariant(viewers == layout.viewers(), "each viewer is in exactly one band");
    draft.placements.emplace_back(key, std::move(placement));
    if (!router_.spans_zones()) continue;
    const std::vector<Legacy> all = legacies(key, group);
    for (std::size_t band = 0; band < layout.size(); ++band) {
      if (layout.owner(band)) draft.legacies.push_back(all[band]);
    }
  }
}

std::vector<Holding> holdings_of(const Router& router,
                                 const std::map<NodeName, LoadReport>& reports) {
  std::vector<Holding> holdings;
  for (const NodeInfo& edge : router.edges()) {
    const auto report = reports.find(edge.name);
    const NodeLoad load = report != reports.end() ? report->second.load : NodeLoad{};
    holdings.push_back(share::holding(load.used, capacity_of(load.room, edge.capacity)));
  }
  return holdings;
}

std::map<ZoneName, Sightings> sightings_by_zone(const Router& router,
                                                const std::map<NodeName, LoadReport>& reports) {
  std::map<ZoneName, Sightings> seen;
  for (const auto& [key, placement] : router.map().placements) seen[key.zone][key];
  for (const auto& [name, report] : reports) {
    const auto edge = router.find_edge(name);
    for (const GroupLoad& load : report.groups)
      seen[load.zone][{load.group, load.zone}].push_back({edge, &load});
  }
  return seen;
}

void write_heirs(const Router& router, Draft& draft) {
  auto legacy = draft.legacies.begin();
  for (auto& [key, placement] : draft.placements) {
    for (Band& band : placement.bands) {
      if (band.owners.size() == 1) band.heir = router.edges()[*(legacy++)->heir].name;
    }
  }
}

MapDelta changes_to(const ClusterMap& map, Draft&& draft) {
  MapDelta delta;
  for (const auto& [key, placement] : map.placements)
    delta.placements.emplace_hint(delta.placements.end(), key, std::nullopt);
  for (auto& [key, placement] : draft.placements) {
    const auto standing = map.placements.find(key);
    if (standing != map.placements.end() && standing->second == placement) {
      delta.placements.erase(key);
    } else {
      delta.placements[key] = std::move(placement);
    }
  }
  return delta;
}

}  // namespace

MapDelta Placement::decide(Duration clock, const Router& router,
                           const std::map<NodeName, LoadReport>& reports, bool short_of_slots) {
  if (router.edges().empty()) return {};
  if (std::exchange(edges_, reports.size()) != reports.size()) next_tidy_ = clock + kTidyEvery;
  const bool tidies = clock >= next_tidy_;
  if (tidies) next_tidy_ = clock + kTidyEvery;
  const std::vector<Holding> holdings = holdings_of(router, reports);
  Draft draft;
  for (auto& [zone, seen] : sightings_by_zone(router, reports)) {
    Round round(clock, router, holdings, std::move(seen), short_of_slots);
    if (tidies) round.tidy();
    round.follow_rushes();
    round.halve_large_bands();
    round.even_out();
    round.add_to(draft);
  }
  if (router.spans_zones()) {
    name_heirs(router.edges(), holdings, draft.legacies);
    write_heirs(router, draft);
  }
  return changes_to(router.map(), std::move(draft));
}

}  // namespace convoy
