#include "roles/edge/moves/route_keys.h"

namespace convoy {

RouteKey route_key(const Viewer& viewer, const EdgeDirectory& directory) {
  const ZoneName& home = viewer.grant.zone;
  return {*viewer.group, directory.routes_home(home) ? home : ZoneName()};
}

RouteKey route_key(const SharedStream& stream, const EdgeDirectory& directory) {
  const std::string_view own = directory.own_zone();
  if (own.empty() || stream.audience_size() == 0) return stream.group();
  const auto zone_of = [&](const std::vector<Viewer*>& viewers) {
    const auto local = std::ranges::find_if(
        viewers, [own](const Viewer* each) { return each->grant.zone == own; });
    return route_key(local != viewers.end() ? **local : *viewers.front(), directory).zone;
  };
  return {stream.group(),
          stream.members().empty() ? zone_of(stream.audience()) : zone_of(stream.members())};
}

}  // namespace convoy
