#include "edge/route_notices.h"

#include "edge/shared_stream.h"

namespace convoy {
namespace {

constexpr Duration kAnnounceEvery = 10s;
// Bands move with the clock. Within this time they move by a frame or two.
constexpr Duration kTextLife = 40ms;

bool has_turn(Time now, const Viewer& viewer) {
  const std::uint64_t turn = viewer.stream != nullptr ? viewer.stream->id() : viewer.round;
  return (now.time_since_epoch() / 1s + turn) % (kAnnounceEvery / 1s) == 0;
}

}  // namespace

void RouteNotices::send_if_owed(Time now, Viewer& viewer) {
  const GroupKey group = *viewer.group;
  const std::uint64_t revision = directory_.route_revision(group);
  if (viewer.route_sent && viewer.route_sent->first == group.speed &&
      (viewer.route_sent->second == revision || !has_turn(now, viewer))) {
    return;
  }
  Notice& notice = notices_[group];
  notice.used = now;
  if (!notice.text || notice.text_revision != revision || now >= notice.text_expires) {
    notice.text = make_bytes(
        wire::encode(wire::EdgeMessage(directory_.route(now, group, viewer.lecture.frames))));
    notice.text_revision = revision;
    notice.text_expires = now + kTextLife;
  }
  viewer.route_sent = {group.speed, revision};
  outbox_.send(now, viewer, Encoding::kText, notice.text);
}

void RouteNotices::forget_unused(Time now) {
  std::erase_if(notices_,
                [now](const auto& entry) { return now - entry.second.used > kAnnounceEvery; });
}

}  // namespace convoy
