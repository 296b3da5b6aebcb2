#include "tools/player/edge_chooser.h"

#include <algorithm>

#include "protocol/routing/short_route.h"

namespace convoy::player {
namespace {
// A long route names fewer for each band, and two dead edges and a full one would use them up.
constexpr std::size_t kLeastChoices = 4;
constexpr std::size_t kFormerEdgesKept = 3;
}  // namespace

EdgeChooser::EdgeChooser(Context& context, Time now, LectureId lecture)
    : context_(context), lecture_(lecture) {
  learn(now, context.host.route(now, {lecture, kNormalSpeed}));
  // A page is given the route around where the viewer starts, which the first request tells.
  distrust_route();
}

Choices EdgeChooser::choose(Time now, Frame frame, SpeedPercent speed, const EdgeLink* present,
                            bool unheard, bool fleeing) {
  if (!trusted_ || route_.speed != speed)
    learn(now, shorten_around(context_.host.route_from(now, {lecture_, speed}, frame), frame));
  std::vector<Address> edges;
  const auto add = [&edges](const Address& edge) {
    if (std::ranges::find(edges, edge) == edges.end()) edges.push_back(edge);
  };
  if (!route_.bands.empty()) {
    const std::vector<Address> routed = route_.edges_for(frame, now - received_);
    if (fleeing && !route_.sender.empty() && !route_.shelter.empty() &&
        routed.front() != route_.sender)
      add(route_.shelter);
    // If the owner is slow or declines, an open connection is the quickest rival.
    add(routed.front());
    if (present != nullptr) add(present->address());
    std::ranges::for_each(routed, add);
  }
  std::vector<Address> fallbacks = route_.named_edges(kMostChoices);
  for (const Address& edge : fallbacks) {
    if (edges.size() < kLeastChoices) add(edge);
  }
  if (present != nullptr) add(present->address());
  std::erase_if(fallbacks, [&](const Address& edge) { return std::ranges::count(edges, edge); });
  while (!fallbacks.empty() && edges.size() + fallbacks.size() > kMostChoices) fallbacks.pop_back();
  if (unheard && !fallbacks.empty())
    fallbacks = {fallbacks[random_below(context_.random, fallbacks.size())]};
  std::ranges::for_each(former_, add);
  std::ranges::for_each(fallbacks, add);
  for (const auto& [suspect, until] : context_.suspects) {
    const auto found = std::ranges::find(edges, suspect);
    if (now < until && found != edges.end()) std::rotate(found, found + 1, edges.end());
  }
  return {std::move(edges), std::move(fallbacks)};
}

void EdgeChooser::learn(Time now, const wire::Route& route) {
  const std::vector<Address> before = route_.named_edges(kMostChoices);
  const std::vector<Address> named = route.named_edges(kMostChoices);
  former_.insert(former_.begin(), before.begin(), before.end());
  std::erase_if(former_, [&](const Address& edge) { return std::ranges::count(named, edge); });
  former_.resize(std::min(former_.size(), kFormerEdgesKept));
  former_.shrink_to_fit();
  route_ = route;
  received_ = now;
  trusted_ = true;
}

bool EdgeChooser::suspects(Time now, const Address& edge) const {
  return std::ranges::any_of(context_.suspects, [&](const auto& suspect) {
    return suspect.first == edge && now < suspect.second;
  });
}

void EdgeChooser::trust(const Address& edge) {
  std::erase_if(context_.suspects, [&](const auto& suspect) { return suspect.first == edge; });
}

void EdgeChooser::suspect(Time now, const Address& edge) {
  std::erase_if(context_.suspects,
                [&](const auto& old) { return old.first == edge || old.second <= now; });
  context_.suspects.emplace_back(edge, now + timing::kSuspicion);
}

}  // namespace convoy::player
