#include "roles/edge/edge.h"

#include "merging/planner/settings.h"
#include "roles/edge/moves/route_keys.h"
#include "roles/edge/viewers/connections.h"

#include "protocol/routing/control_link.h"

namespace convoy {

Edge::Edge(Network& network, PositionStore& store, EdgeDirectory& directory, const Library& library,
           const EdgeSettings& settings, std::uint32_t seed)
    : directory_(directory),
      connections_(
          std::make_unique<Connections>(network, store, directory, library, settings, seed)) {
  validate(settings.planner);
}

Edge::~Edge() = default;

EdgeStats Edge::stats() const { return connections_->stats(); }

NodeLoad Edge::report(std::uint64_t shards_reached) const {
  const EdgeStats now = stats();
  return {.used = static_cast<std::uint32_t>(now.viewers),
          .indicators = {.admitted = now.admitted,
                         .refused = now.refused,
                         .slow_starts = now.slow_admissions,
                         .late_frames = now.late_frames,
                         .interrupted = now.interrupted + now.cut_short,
                         .saved = now.saved,
                         .unsaved = now.unsaved,
                         .refused_slots = now.refused_for.of(Shortage::kSlots),
                         .refused_processor = now.refused_for.of(Shortage::kProcessor),
                         .refused_link = now.refused_for.of(Shortage::kLink),
                         .refused_ceiling = now.refused_for.of(Shortage::kCeiling),
                         .recovered = now.recovered,
                         .unfed = now.unfed,
                         .late_starts = now.denied_for.of(wire::Cause::kSlowStreamServer)},
          .shards_reached = shards_reached,
          .room = static_cast<std::uint32_t>(now.room),
          .tightest = now.tightest,
          .resources = now.resources,
          .from_memory = static_cast<std::uint32_t>(now.streams_from_memory),
          .booked = now.booked,
          .last_stall = now.last_stall,
          .strained = now.strained,
          .held_up = static_cast<std::uint32_t>(now.held_up),
          .unfed = static_cast<std::uint32_t>(now.viewers - std::min(now.fed_viewers, now.viewers)),
          .steering = now.steering,
          .newcomers = now.newcomers,
          .last_silence = now.last_silence};
}

std::size_t Edge::viewers() const { return connections_->places_taken(); }

Time Edge::cut_off_at() const { return connections_->cut_off_at(); }

double Edge::spare_bytes_per_second() const {
  return connections_->admission().spare_bytes_per_second();
}

std::vector<StreamSample> Edge::sample_streams(Time now) const {
  std::vector<StreamSample> samples;
  for (const auto& [id, stream] : connections_->table().streams()) {
    const double position = stream.running() ? stream.schedule().position(now) : stream.next();
    // The director goes by the old edge's report of a moved stream for up to three beats more.
    const bool arriving =
        stream.start_time > stream.created && now < stream.start_time + 3 * control::kBeatInterval;
    samples.push_back({stream.group().routed(), stream.lecture().frames, id,
                       std::max(position, 0.0), stream.schedule().drift,
                       static_cast<std::uint32_t>(stream.audience_size()), now - stream.created,
                       stream.running(), route_key(stream, directory_).zone, arriving});
  }
  return samples;
}

void Edge::close_withdrawn(Time now, const Withdrawal& withdrawal) {
  connections_->close_withdrawn(now, withdrawal);
}

void Edge::on_viewer(Time now, LinkId link, const Grant& grant) {
  connections_->on_viewer(now, link, grant);
}

void Edge::on_message(Time now, LinkId link, Encoding encoding, std::string_view message) {
  connections_->on_message(now, link, encoding, message);
}

void Edge::on_close(Time, LinkId link) { connections_->on_close(link); }

Time Edge::poll(Time now) { return connections_->poll(now); }

}  // namespace convoy
