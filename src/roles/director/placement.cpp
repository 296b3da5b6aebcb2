#include "roles/director/placement.h"

#include <cmath>

namespace convoy {
namespace {

// Shares of an edge's capacity. A group may be moved from the first, and is pinned from the second,
// so that a new edge does not draw it away. Below the third it goes back to hashing.
constexpr double kMovableGroup = 0.03;
constexpr double kBusyGroup = 0.05;
constexpr double kQuietGroup = 0.01;
// A slice is cut to the first share, and cut again past the second: the room kept on its heir.
constexpr double kSliceSize = 0.15;
constexpr double kSliceLimit = 0.20;
constexpr double kUnevenSlices = 1.5;

// Of an edge's measured room, so that viewers are moved before the edge has to give up steering.
constexpr double kPlannedRoom = 0.9;

constexpr std::size_t kMaxSlicesPerBand = 6;
// Every viewer is sent the route, so one with many bands makes do with coarser slices.
constexpr std::size_t kMaxSlicesPerGroup = 192;

constexpr Duration kPatience = 30s;  // Before tidying up after an audience that has shrunk.
constexpr Duration kHandoverTime = 5s;

struct Audience {
  Frame frames = 0;
  double viewers = 0;
  std::vector<Crowd> crowds;
  std::vector<std::pair<std::size_t, double>> viewers_by_edge;
};

// The groups that are placed, or large enough to be.
std::map<GroupKey, Audience> find_audiences(const Router& router, double edge_capacity,
                                            const std::map<NodeName, LoadReport>& reports) {
  std::map<GroupKey, Audience> audiences;
  for (const auto& [name, report] : reports) {
    const auto edge = router.find_edge(name);
    for (const GroupLoad& load : report.groups) {
      Audience& audience = audiences[load.group];
      if (audience.frames == 0) audience.frames = load.frames;
      if (audience.frames != load.frames) continue;
      double viewers = 0;
      for (const Crowd& crowd : load.crowds) viewers += crowd.viewers;
      audience.viewers += viewers;
      audience.crowds.insert(audience.crowds.end(), load.crowds.begin(), load.crowds.end());
      if (edge) audience.viewers_by_edge.emplace_back(*edge, viewers);
    }
  }
  const auto& placements = router.map().placements;
  std::erase_if(audiences, [&](const auto& entry) {
    return entry.second.viewers < kMovableGroup * edge_capacity &&
           !placements.contains(entry.first);
  });
  for (const auto& [group, placement] : placements) {
    audiences.try_emplace(group, Audience{.frames = placement.frames});
  }
  return audiences;
}

const GroupPlacement* standing_placement(const Router& router, GroupKey group) {
  const auto found = router.map().placements.find(group);
  return found == router.map().placements.end() ? nullptr : &found->second;
}

// The bands as viewers now use them: a missing owner's slices belong to its heirs.
std::vector<BandLayout::Owned> bands_in_force(const Router& router, GroupKey group, Frame frames) {
  const auto& slices = router.slices(group);
  const GroupPlacement* standing = standing_placement(router, group);
  if (standing == nullptr || standing->frames != frames) return {{0, slices.front().edges.front()}};
  if (standing->bands.size() == 1) {
    const Band& band = standing->bands.front();
    if (const auto owner = router.find_edge(band.owner)) return {{band.start, *owner}};
  }
  std::vector<BandLayout::Owned> bands;
  bands.reserve(slices.size());
  for (const Router::Slice& slice : slices) bands.push_back({slice.start, slice.edges.front()});
  return bands;
}

// Keeps the standing cuts while they are good enough, as each change is sent to every viewer.
std::vector<Frame> choose_cuts(const BandLayout& layout, std::size_t band, std::size_t heirs,
                               double edge_capacity, const GroupPlacement* standing) {
  const Stretch stretch = layout.stretch(band);
  const std::size_t most = std::min({heirs, kMaxSlicesPerBand, kMaxSlicesPerGroup / layout.size()});
  const auto needed =
      static_cast<std::size_t>(std::ceil(stretch.expected / (kSliceSize * edge_capacity)));
  const std::size_t count = std::max<std::size_t>(std::min(needed, most), 1);
  std::vector<Frame> fresh = layout.even_cuts(band, count);
  if (standing == nullptr) return fresh;

  const auto same = std::ranges::find(standing->bands, stretch.start, &Band::start);
  if (same == standing->bands.end()) return fresh;
  std::vector<Frame> cuts = same->cuts;
  std::erase_if(cuts, [&](Frame cut) { return cut >= stretch.length; });
  const double limit =
      std::max(kSliceLimit * edge_capacity, kUnevenSlices * layout.heaviest_slice(band, fresh));
  return cuts.size() <= count + 1 && layout.heaviest_slice(band, cuts) <= limit ? cuts : fresh;
}

GroupPlacement write_placement(const BandLayout& layout, const Router& router, double edge_capacity,
                               const GroupPlacement* standing) {
  GroupPlacement placement{.frames = layout.frames()};
  for (std::size_t band = 0; band < layout.size(); ++band) {
    placement.bands.push_back(
        {layout.stretch(band).start, router.edges()[layout.edge(band)].name,
         choose_cuts(layout, band, router.edges().size() - 1, edge_capacity, standing)});
  }
  return placement;
}

}  // namespace

std::vector<Balancer::Edge> Placement::describe_edges(
    const Router& router, const std::map<NodeName, LoadReport>& reports) const {
  std::vector<Balancer::Edge> edges;
  for (const NodeInfo& node : router.edges()) {
    Balancer::Edge& edge = edges.emplace_back();
    edge.capacity = node.capacity > 0 ? node.capacity : kUsualEdgeViewers;
    const auto report = reports.find(node.name);
    if (report == reports.end()) continue;
    const NodeLoad& load = report->second.load;
    edge.load = std::max(load.used, report->second.receiving);
    if (load.room == 0) continue;
    const double measured = kPlannedRoom * load.room;
    edge.capacity = node.capacity > 0 ? std::min(edge.capacity, measured) : measured;
  }
  // While viewers are being handed over, both edges report them.
  for (const Handover& handover : handovers_) {
    if (const auto edge = router.find_edge(handover.to)) edges[*edge].tolerance += handover.viewers;
  }
  return edges;
}

MapDelta Placement::decide(Duration clock, const Router& router,
                           const std::map<NodeName, LoadReport>& reports) {
  if (router.edges().empty()) return {};
  std::erase_if(handovers_, [clock](const Handover& handover) { return handover.ends <= clock; });
  std::vector<Balancer::Edge> edges = describe_edges(router, reports);
  double capacity = 0;
  for (const auto& edge : edges) capacity += edge.capacity / static_cast<double>(edges.size());

  // A busy group's viewers count against the edge that should have them, wherever they are now.
  const auto audiences = find_audiences(router, capacity, reports);
  std::erase_if(histories_, [&](const auto& entry) { return !audiences.contains(entry.first); });
  std::map<GroupKey, Balancer::Group> groups;
  std::vector<Balancer::Group*> movable;
  for (const auto& [key, audience] : audiences) {
    for (const auto& [edge, viewers] : audience.viewers_by_edge) edges[edge].load -= viewers;
    History& history =
        histories_.try_emplace(key, History{.last_busy = clock, .last_folded = clock})
            .first->second;
    if (audience.viewers >= kQuietGroup * capacity) history.last_busy = clock;
    BandLayout layout(audience.frames, bands_in_force(router, key, audience.frames),
                      history.forecast.update(clock, key.speed, audience.frames, audience.crowds));
    movable.push_back(&groups.emplace(key, Balancer::Group{std::move(layout)}).first->second);
  }

  Balancer balancer(std::move(edges), std::move(movable));
  balancer.relieve_overloaded_edges();

  MapDelta delta;
  for (auto& [key, group] : groups) {
    History& history = histories_.at(key);
    if (clock - history.last_folded >= kPatience) {
      history.last_folded = clock;
      balancer.fold_small_bands(group);
    }
    if (group.moved > 0) history.forecast.distrust_until(clock + kHandoverTime);
    const GroupPlacement* standing = standing_placement(router, key);
    if (standing != nullptr && clock - history.last_busy >= kPatience) {
      delta.placements[key] = std::nullopt;
    } else if (standing != nullptr || group.changed ||
               audiences.at(key).viewers >= kBusyGroup * capacity) {
      GroupPlacement placement = write_placement(group.layout, router, capacity, standing);
      if (standing == nullptr || placement != *standing)
        delta.placements[key] = std::move(placement);
    }
  }
  for (std::size_t edge = 0; edge < router.edges().size(); ++edge) {
    const double viewers = balancer.edges()[edge].received;
    if (viewers > 0)
      handovers_.push_back({clock + kHandoverTime, router.edges()[edge].name, viewers});
  }
  return delta;
}

}  // namespace convoy
