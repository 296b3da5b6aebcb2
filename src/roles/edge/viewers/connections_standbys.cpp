// Connections that other edges' viewers open in calm times, so that a failure costs no handshakes.

#include "roles/edge/viewers/connections.h"

namespace convoy {
namespace {

constexpr Duration kSilentStandby = 60s;

}  // namespace

// Its successors hold about as many connections as it does.
bool Connections::asks_for_standbys() const {
  return admission_.places_taken() >= standbys_from_ && !admission_.pressed() &&
         viewers_.size() + standbys_.size() < most_connections_;
}

void Connections::handle(Time now, Viewer& viewer, const wire::StandBy& standby) {
  if (viewer.group) return expel(now, viewer, {"malformed", "stand_by comes before any play"});
  // The connection outlives its token, so it may serve only what that opens now.
  const std::optional<LectureInfo> lecture = library_.find(standby.lecture);
  if (Entitlements::lapse(now, viewer, true) || !lecture ||
      !viewer.grant.allows(standby.lecture, lecture->courses) ||
      !viewer.grant.finds_open(standby.lecture, *lecture)) {
    return close_all({viewer.link});
  }
  viewer.group = {.lecture = standby.lecture};
  rota_.remove(viewer);
  index_.erase(viewer.link);
  standbys_.insert(viewers_.extract(viewer.link));
}

void Connections::make_room_for_connection() {
  if (!standbys_.empty() && viewers_.size() + standbys_.size() >= most_connections_)
    close_all({standbys_.rbegin()->first});
}

void Connections::close_silent_standbys(Time now) {
  if (now < next_standby_check_) return;
  next_standby_check_ = now + kSilentStandby / 6;
  std::vector<LinkId> silent;
  for (const auto& [link, standby] : standbys_) {
    if (now - standby.conduct.last_heard_ > kSilentStandby) silent.push_back(link);
  }
  close_all(silent);
}

}  // namespace convoy
