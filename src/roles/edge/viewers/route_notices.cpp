#include "roles/edge/viewers/route_notices.h"

#include <utility>

#include "roles/edge/streams/shared_stream.h"

namespace convoy {
namespace {

// For each viewer, on average: a sixth of what a synthetic lecture's frames take.
constexpr std::size_t kBytesPerSweep = 512;
constexpr std::size_t kMostSweeps = 10;
// Bands move with the clock. Within this time they move by a frame or two.
constexpr Duration kTextLife = 40ms;

RouteKey key_of(const Viewer& viewer) { return {*viewer.group, viewer.grant.zone}; }

}  // namespace

void RouteNotices::send_if_owed(Time now, Viewer& viewer) {
  const RouteKey group = key_of(viewer);
  const std::uint64_t revision = directory_.route_revision(group);
  Notice& notice = notices_[group];
  if (std::exchange(notice.last_sweep, sweep_) != sweep_) notice.revision_at_sweep = revision;
  if (!notice.text || notice.revision != revision) {
    write(now, viewer, notice);
    notice.revision = revision;
    notice.sweeps = std::min(1 + notice.text->size() / kBytesPerSweep, kMostSweeps);
  }
  const std::optional<std::uint64_t> known = viewer.told.route(group.speed);
  if (known && !is_due(viewer, *known, notice)) return;
  if (now >= notice.text_expires) write(now, viewer, notice);
  const auto send = [&](Viewer& to) {
    if (to.told.route(group.speed) == revision) return;
    to.told.on_route(group.speed, revision);
    sender_.send(now, to, Encoding::kText, notice.text);
  };
  send(viewer);
  if (const SharedStream* stream = viewer.seat.stream(); known && stream != nullptr) {
    for (Viewer* companion : stream->members()) {
      if (companion->grant.zone == group.zone) send(*companion);
    }
  }
}

void RouteNotices::begin_sweep() {
  std::erase_if(notices_, [this](const auto& entry) { return entry.second.last_sweep != sweep_; });
  ++sweep_;
}

void RouteNotices::write(Time now, const Viewer& viewer, Notice& notice) const {
  notice.text = make_bytes(wire::encode(
      wire::EdgeMessage(directory_.route(now, key_of(viewer), viewer.lecture.frames))));
  notice.text_expires = now + kTextLife;
}

bool RouteNotices::is_due(const Viewer& viewer, std::uint64_t known, const Notice& notice) const {
  if (notice.sweeps == 1) return known < notice.revision;
  // A change in the middle of a turn would reach only the companions who come late in the sweep.
  if (known >= notice.revision_at_sweep) return false;
  const std::uint64_t turn =
      viewer.seat.stream() != nullptr ? viewer.seat.stream()->id() : viewer.round;
  return (sweep_ + turn) % notice.sweeps == 0;
}

}  // namespace convoy
