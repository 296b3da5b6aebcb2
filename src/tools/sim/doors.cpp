#include "tools/sim/doors.h"

#include <ranges>
#include <utility>

#include "base/core/promises.h"
#include "tools/player/timing.h"

namespace convoy::sim {
namespace {

// What one core makes beside its viewers, with TLS.
constexpr int kHandshakesPerSecond = 2000;

}  // namespace

Doors::Outcome Doors::ask(Time now, std::uint32_t viewer, std::span<const EdgeIndex> choices,
                          const Directory& directory) {
  Outcome outcome;
  for (const EdgeIndex edge : choices) {
    if (directory.is_lost(edge)) {
      ++outcome.dialled;
      outcome.overflowed = true;
      continue;
    }
    outcome.edge = edge;
    if (edge == edge_of_[viewer]) return outcome;
    ++outcome.dialled;
    std::uint32_t limit = directory.capacity(edge);
    if (edge_of_[viewer]) limit = std::min(limit, directory.standing(edge).crowded_from);
    if (greet(now, edge) <= player::timing::kHedge && edges_[edge].viewers < limit) {
      seat(viewer, edge);
      return outcome;
    }
    outcome.overflowed = true;
  }
  outcome.refused = true;
  outcome.edge = emptiest(directory);
  seat(viewer, outcome.edge);
  return outcome;
}

EdgeIndex Doors::emptiest(const Directory& directory) const {
  return std::ranges::min(
      std::views::iota(EdgeIndex{0}, static_cast<EdgeIndex>(edges_.size())), {},
      [&](EdgeIndex edge) { return std::pair(directory.is_lost(edge), viewers(edge)); });
}

EdgeIndex Doors::busiest() const {
  return std::ranges::max_element(edges_, {}, &Edge::viewers) - edges_.begin();
}

void Doors::move(Time now, std::uint32_t viewer, EdgeIndex edge) {
  greet(now, edge);
  seat(viewer, edge);
}

void Doors::leave(std::uint32_t viewer) {
  if (const auto old = std::exchange(edge_of_[viewer], std::nullopt)) --edges_[*old].viewers;
}

// A caller has hung up by the end of the start promise, so the queue grows no longer than that.
Duration Doors::greet(Time now, EdgeIndex edge) {
  if (victims_) return {};
  Time& until = edges_[edge].greeting_until;
  until =
      std::min(std::max(until, now) + Duration(1s) / kHandshakesPerSecond, now + promise::kStart);
  return until - now;
}

void Doors::seat(std::uint32_t viewer, EdgeIndex edge) {
  leave(viewer);
  edge_of_[viewer] = edge;
  ++edges_[edge].viewers;
}

}  // namespace convoy::sim
