#include "player/edge_chooser.h"

#include <algorithm>

namespace convoy::player {
namespace {
constexpr Duration kSuspicion = 5s;
}

EdgeChooser::EdgeChooser(Context& context, Time now, LectureId lecture)
    : context_(context), lecture_(lecture) {
  learn(now, context.host.route(now, {lecture, kNormalSpeed}));
}

std::vector<Address> EdgeChooser::edges_for(Time now, Frame frame, SpeedPercent speed,
                                            const EdgeLink* present) {
  const wire::Route hosts = context_.host.route(now, {lecture_, speed});
  if (!trusted_ || route_.speed != speed) learn(now, hosts);
  std::vector<Address> edges;
  const auto add = [&edges](const Address& edge) {
    if (std::ranges::find(edges, edge) == edges.end()) edges.push_back(edge);
  };
  if (!route_.bands.empty()) std::ranges::for_each(route_.edges_for(frame, now - received_), add);
  if (!hosts.bands.empty()) std::ranges::for_each(hosts.edges_for(frame, 0s), add);
  if (present != nullptr) add(present->address());
  if (now < suspected_until_) {
    std::ranges::stable_partition(edges, [this](const Address& edge) { return edge != suspect_; });
  }
  return edges;
}

void EdgeChooser::learn(Time now, const wire::Route& route) {
  route_ = route;
  received_ = now;
  trusted_ = true;
}

void EdgeChooser::suspect(Time now, const Address& edge) {
  suspect_ = edge;
  suspected_until_ = now + kSuspicion;
}

}  // namespace convoy::player
