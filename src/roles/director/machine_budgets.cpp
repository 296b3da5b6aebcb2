#include "roles/director/machine_budgets.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>
#include <utility>

#include "protocol/routing/reserve.h"
#include "roles/director/rounds.h"
#include "roles/director/zone_levels.h"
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
  std::map<std::uint64_t, double> quotas;  // By group. A node that has none has an endless one.
  double ran = 0;
  double steering = 0;  // These two are parts of `ran` that give way.
  double greeting = 0;
  double cores = 0;  // These three are the means of what the edges say.
  double idle = 0;
  double list_price = 0;
  double viewers = 0;
  double unfed = 0;  // These two are parts of `viewers`.
  double held_up = 0;
  double sure = 0;  // The cores that they could have, whatever else runs.

  void add(Roster::Entry& node) {
    ++nodes;
    quotas[node.use.quota.group] = node.use.quota.group != 0 ? node.use.quota.cores : HUGE_VAL;
    ran += node.use.ran;
    if (node.info.role != NodeRole::kEdge) return;
    edges.push_back(&node);
    const double weight = 1 / static_cast<double>(edges.size());
    cores = std::lerp(cores, node.use.cores, weight);
    idle = std::lerp(idle, node.use.idle, weight);
    list_price = std::lerp(list_price, node.resources.front().each, weight);
    steering += std::max(node.use.ran - node.use.greeting, 0.0) * node.steering;
    greeting += node.use.greeting;
    viewers += node.used;
    unfed += std::min(node.unfed, node.used);
    held_up += std::min(node.held_up, node.used);
  }

  // What they may run before the machine is `share` busy. The margin is a part of all the cores, as
  // another program's work fills the same queues.
  double room_up_to(double share) const {
    // Work at a low priority counts as idle time, and handshakes are such work.
    const double unused = std::max(idle - greeting, 0.0);
    const double others = std::max(cores - ran - unused, 0.0);
    double allowed = 0;
    for (const auto& [group, quota] : quotas) allowed += quota;
    return std::min(std::max(share * cores - others, share * sure), share * allowed);
  }
};

// The share of a machine's room that newcomers may fill. A node that fails on this machine leaves
// its processor time to its victims, so the reserve covers only nodes elsewhere.
double level_of(std::uint64_t machine, std::span<Roster::Entry* const> edges,
                double reserve_nodes) {
  double serving = 0;
  double largest = 0;
  for (const Roster::Entry* edge : edges) {
    const double room = edge->room > 0 ? edge->common_room : edge->recorded_room;
    const bool here = edge->use.machine == machine;
    if (here || edge->backs_reserve()) serving += room;
    if (!here && edge->takes_load()) largest = std::max(largest, room);
  }
  if (largest == 0) return 1;
  const double reserve = reserve_for(reserve_nodes * largest, serving, largest);
  return std::min(serving - reserve, most_admitted(edges, machine)) / serving;
}

}  // namespace

void MachineBudgets::review(Time now, std::map<NodeName, Roster::Entry>& nodes,
                            double reserve_nodes) {
  std::map<std::uint64_t, Tenants> machines;
  std::vector<Roster::Entry*> all_edges;
  for (auto& [name, node] : nodes) {
    node.allowance.reset();
    if (node.info.role == NodeRole::kEdge) all_edges.push_back(&node);
    if (node.use.machine != 0 && is_heard(now, node)) machines[node.use.machine].add(node);
  }
  // A node that is alone goes by its own room.
  std::erase_if(machines, [](const auto& each) {
    return each.second.nodes < 2 || each.second.list_price == 0;
  });
  std::erase_if(machines_, [&](const auto& known) { return !machines.contains(known.first); });
  for (auto& [id, tenants] : machines) {
    Machine& machine = machines_[id];
    double starts = 0;
    for (Roster::Entry* edge : tenants.edges)
      starts += static_cast<double>(std::exchange(edge->uncounted_newcomers, 0));
    machine.newcomers += starts;

    // Beside a rival nothing is left idle, though there is more to be had. Viewers who are late in
    // every round show that there is not, as when a host takes the time.
    const double late = tenants.held_up / std::max(tenants.viewers, 1.0);
    double always_late = late;
    for (const Estimate& earlier : machine.estimates)
      always_late = std::min(always_late, earlier.late);
    tenants.sure = kFairShare * tenants.cores * (1 - always_late);

    const double list_price = tenants.list_price;
    const double fed = tenants.viewers - tenants.unfed;
    const double firm = std::max(tenants.ran - tenants.steering - tenants.greeting, 0.0);
    const double passing = starts / to_seconds(kDirectorRound) * kMostForARequest;
    const double lasting = std::max(firm - passing, std::min(firm, fed * list_price));
    const bool telling = lasting > kLightShare * tenants.room_up_to(1);
    const double price = std::clamp(lasting / std::max(fed, 1.0), list_price / kMostPrices,
                                    list_price * (telling ? kMostPrices : kMostLightPrices));
    const double room = tenants.room_up_to(kUsableProcessor);
    // Those who have paused may all resume at once.
    double free = level_of(id, all_edges, reserve_nodes) * room - lasting - tenants.unfed * price;
    if (telling)
      free = std::min(free, tenants.room_up_to(kUsableWithStarts) - firm - tenants.greeting);
    machine.estimates.push_back(
        {machine.newcomers, free, price, late, telling, tenants.ran > room});
    if (machine.estimates.size() > kRounds) machine.estimates.pop_front();
    if (machine.estimates.size() >= kLeastRounds) share_out(machine, tenants.edges);
  }
}

void MachineBudgets::share_out(const Machine& machine, const std::vector<Roster::Entry*>& edges) {
  // A round's free cores go at the lowest price that a heavy load has shown since. A light load's
  // is a guess, and a high one has the cost of waking threads or of a peak in it.
  std::vector<double> rooms;
  std::optional<double> shown;
  for (const Estimate& estimate : machine.estimates | std::views::reverse) {
    if (estimate.telling) shown = std::min(shown.value_or(estimate.price), estimate.price);
    rooms.push_back(estimate.newcomers + estimate.free / shown.value_or(estimate.price));
  }
  std::ranges::sort(rooms, std::greater{});
  double free = rooms[kPassingRounds] - machine.newcomers;
  const bool tight = std::all_of(machine.estimates.end() - kPassingRounds, machine.estimates.end(),
                                 [](const Estimate& estimate) { return estimate.tight; });
  const auto takers = std::ranges::count_if(edges, &Roster::Entry::takes_load);
  free = std::max(free, 0.0) / static_cast<double>(std::max<std::ptrdiff_t>(takers, 1));
  for (Roster::Entry* edge : edges)
    edge->allowance = {edge->newcomers + static_cast<std::uint64_t>(free), tight};
}

}  // namespace convoy
