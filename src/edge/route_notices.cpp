#include "edge/route_notices.h"

namespace convoy {
namespace {

constexpr Duration kAnnounceEvery = 10s;
// Bands move with the clock. Within this time they move by a frame or two.
constexpr Duration kTextLife = 40ms;

}  // namespace

void RouteNotices::send_if_owed(Time now, Viewer& viewer) {
  const GroupKey group = *viewer.group;
  const std::uint64_t revision = directory_.route_revision(group);
  Notice& notice = notices_.try_emplace(group, Notice{revision, now}).first->second;
  notice.used = now;
  if (revision != notice.announced && now >= notice.next_announcement) {
    notice.announced = revision;
    notice.next_announcement = now + kAnnounceEvery;
  }
  if (viewer.route_sent && viewer.route_sent->first == group.speed &&
      viewer.route_sent->second >= notice.announced) {
    return;
  }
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
