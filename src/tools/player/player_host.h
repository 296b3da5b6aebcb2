#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/core/time.h"
#include "base/core/types.h"
#include "merging/timeshift/timeshift.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy {

// What a course page gives its player. No call may block, or call back into the player.
class PlayerHost {
 public:
  virtual ~PlayerHost() = default;
  // The route as of `now`. With no bands, no edge is known.
  virtual wire::Route route(Time now, GroupKey group) = 0;
  // The same, for a page that expects the viewer to start at `frame`. Asked at each request.
  virtual wire::Route route_from(Time now, GroupKey group, Frame /*frame*/) {
    return route(now, group);
  }
  // Asked at each dial, so that an expired token can be replaced.
  virtual std::string token(Time now) = 0;
  // Where the lecture begins, which a trim may put after frame 0.
  virtual Frame first_frame(LectureId /*lecture*/) const { return 0; }
  // After an action or a link event, Player::poll is next needed `when`, whatever the player last
  // said. For an owner of many players, who cannot afford to poll them all after each event.
  virtual void wake_at(Time /*now*/, Time /*when*/) {}
  // The player is about to use it.
  virtual void prefetch() const {}
};

struct PlayerSettings {
  // How much video is kept. Zero is a player with no time-shift.
  Duration timeshift = kDefaultTimeshift;
  // The round trip to the edges as the page measured it. The player refines it.
  Duration round_trip{};
  // If set, the buffer keeps this digest of each payload, and ViewerEvents::on_shown gets the
  // digest's four bytes, in the machine's byte order, in place of the payload.
  std::uint32_t (*digest)(std::string_view payload) = nullptr;
};

}  // namespace convoy
