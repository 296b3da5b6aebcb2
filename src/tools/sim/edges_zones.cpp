#include "roles/room/work.h"
#include "tools/sim/edges.h"

namespace convoy::sim {

// As roles/edge/moves/route_keys.h has it.
ZoneName Edges::route_zone(const Stream& stream) const {
  if (options_.zones.students.empty()) return {};
  const ZoneNumber own = directory_.zone_of(stream.group->edge);
  const bool local =
      std::ranges::any_of(stream.receivers, [&](ViewerId viewer) { return homes_[viewer] == own; });
  const ZoneName home = zone_name(local ? own : homes_[stream.receivers.front()]);
  return local || directory_.routes_home(home) ? home : ZoneName();
}

void Edges::count_crossings(Duration span) {
  const Zones& zones = options_.zones;
  if (zones.students.empty() && !zones.central_streams) return;
  const double seconds = to_seconds(span);
  for (const Stream& stream : streams_) {
    if (stream.group == nullptr) continue;
    Meter& meter = stream.group->meter;
    const ZoneNumber zone = directory_.zone_of(stream.group->edge);
    if (zones.central_streams && zone > 1) {
      const GroupKey key = stream.group->key;
      meter.add(kCrossingSeconds, seconds);
      meter.add(kCrossingBytes,
                seconds * video_bytes_per_second(options_.lecture(key.lecture), key.speed));
    }
    for (const ViewerId viewer : stream.receivers) {
      if (homes_[viewer] != 0)
        meter.add(homes_[viewer] == zone ? kHomeSeconds : kAwaySeconds, seconds);
    }
  }
}

}  // namespace convoy::sim
