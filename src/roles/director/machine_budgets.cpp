#include "roles/director/machine_budgets.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "roles/director/rounds.h"
#include "roles/room/margins.h"

namespace convoy {
namespace {

// A failure first makes a machine look emptier for a second or two, and then fuller for several.
// So of this many rounds' estimates, it has the room that the fourth highest gives.
constexpr std::size_t kRounds = 15;
constexpr std::size_t kPassingRounds = 3;
// With fewer, a director that took over in a failure would go by that alone.
constexpr std::size_t kLeastRounds = 8;

// Beyond this share, handshakes and starts make playing viewers' frames late.
constexpr double kUsableWithStarts = 0.85;
// Below this share a load is mostly the cost of waking threads.
constexpr double kLightShare = 0.25;
// What a viewer may cost the whole machine, in their edge's list prices: while the load is light,
// and at all. The rest is work for other machines' viewers, or for none.
constexpr double kMostLightPrices = 2;
constexpr double kMostPrices = 10;

struct Tenants {
  std::size_t nodes = 0;
  std::vector<Roster::Entry*> edges;
  double cores = 0;
  double ran = 0;
  double steering = 0;  // These two are parts of `ran` that give way.
  double greeting = 0;
  double idle = 0;  // This and `list_price` are sums over the edges.
  double list_price = 0;
  double viewers = 0;
};

// The share of a machine's room that newcomers may fill. A node that fails on this machine leaves
// its processor time to its victims, so the reserve covers only nodes elsewhere.
double level_of(std::uint64_t machine, const std::map<NodeName, Roster::Entry>& nodes,
                double reserve_nodes) {
  double serving = 0;
  double built = 0;
  double largest = 0;
  double largest_zone = 0;
  std::map<std::string_view, double> zones;
  for (const auto& [name, node] : nodes) {
    if (node.info.role != NodeRole::kEdge) continue;
    const double room = node.room > 0 ? node.common_room : node.recorded_room;
    const bool here = node.use.machine == machine;
    built += room;
    if (here || node.backs_reserve()) serving += room;
    if (here || !node.takes_load()) continue;
    largest = std::max(largest, room);
    if (!node.info.zone.empty())
      largest_zone = std::max(largest_zone, zones[node.info.zone] += room);
  }
  if (largest == 0) return 1;
  // One zone that has every edge cannot be covered.
  const bool zoned = std::ranges::any_of(nodes, [&](const auto& named) {
    const NodeInfo& node = named.second.info;
    return node.role == NodeRole::kEdge && !zones.empty() && node.zone != zones.begin()->first;
  });
  const double left = std::min(serving - reserve_nodes * largest, built - zoned * largest_zone);
  return std::clamp(left, std::min(largest, serving / 2), serving) / serving;
}

}  // namespace

void MachineBudgets::review(Time now, std::map<NodeName, Roster::Entry>& nodes,
                            double reserve_nodes) {
  std::map<std::uint64_t, Tenants> machines;
  for (auto& [name, node] : nodes) {
    node.allowance.reset();
    if (node.use.machine == 0 || !is_heard(now, node)) continue;
    Tenants& tenants = machines[node.use.machine];
    ++tenants.nodes;
    tenants.cores = node.use.cores;
    tenants.ran += node.use.ran;
    if (node.info.role != NodeRole::kEdge) continue;
    tenants.edges.push_back(&node);
    tenants.steering += std::max(node.use.ran - node.use.greeting, 0.0) * node.steering;
    tenants.greeting += node.use.greeting;
    tenants.idle += node.use.idle;
    tenants.list_price += node.resources.front().each;
    tenants.viewers += node.used;
  }
  // A node that is alone goes by its own room.
  std::erase_if(machines, [](const auto& each) {
    return each.second.nodes < 2 || each.second.list_price == 0;
  });
  std::erase_if(machines_, [&](const auto& known) { return !machines.contains(known.first); });
  for (const auto& [id, tenants] : machines) {
    Machine& machine = machines_[id];
    double starts = 0;
    for (Roster::Entry* edge : tenants.edges)
      starts += static_cast<double>(std::exchange(edge->uncounted_newcomers, 0));
    machine.newcomers += starts;

    const auto edges = static_cast<double>(tenants.edges.size());
    // Beside a rival nothing is left idle, though there is more to be had.
    const double could_have =
        std::clamp(tenants.ran + tenants.idle / edges, kFairShare * tenants.cores, tenants.cores);
    const double list_price = tenants.list_price / edges;
    const double firm = std::max(tenants.ran - tenants.steering - tenants.greeting, 0.0);
    const double lasting = std::max(firm - starts / to_seconds(kDirectorRound) * kMostForARequest,
                                    std::min(firm, tenants.viewers * list_price));
    const bool telling = lasting > kLightShare * could_have;
    const double price =
        std::clamp(lasting / std::max(tenants.viewers, 1.0), list_price / kMostPrices,
                   list_price * (telling ? kMostPrices : kMostLightPrices));
    const double room = kUsableProcessor * could_have;
    double free = level_of(id, nodes, reserve_nodes) * room - lasting;
    if (telling) free = std::min(free, kUsableWithStarts * could_have - firm - tenants.greeting);
    machine.estimates.push_back({machine.newcomers + free / price, telling, tenants.ran > room});
    if (machine.estimates.size() > kRounds) machine.estimates.pop_front();
    if (machine.estimates.size() >= kLeastRounds) share_out(machine, tenants.edges);
  }
}

void MachineBudgets::share_out(const Machine& machine, const std::vector<Roster::Entry*>& edges) {
  // An earlier light load must not keep the door open for a herd.
  std::vector<double> rooms;
  for (const Estimate& estimate : machine.estimates) {
    if (estimate.telling || &estimate == &machine.estimates.back())
      rooms.push_back(estimate.newcomers);
  }
  std::ranges::sort(rooms, std::greater{});
  double free = rooms[std::min(kPassingRounds, rooms.size() - 1)] - machine.newcomers;
  const bool tight = std::all_of(machine.estimates.end() - kPassingRounds, machine.estimates.end(),
                                 [](const Estimate& estimate) { return estimate.tight; });
  const auto takers = std::ranges::count_if(edges, &Roster::Entry::takes_load);
  free = std::max(free, 0.0) / static_cast<double>(std::max<std::ptrdiff_t>(takers, 1));
  for (Roster::Entry* edge : edges)
    edge->allowance = {edge->newcomers + static_cast<std::uint64_t>(free), tight};
}

}  // namespace convoy
