#pragma once

#include <optional>
#include <string_view>

#include "base/core/time.h"
#include "base/core/types.h"

namespace convoy {

// What one viewer did, received and saw, on the client's clock. The player reports these facts
// and the promise checkers judge them; the two share nothing else.
class ViewerEvents {
 public:
  virtual ~ViewerEvents() = default;

  // No event: some are about to follow, so their memory is worth fetching.
  virtual void prefetch() const {}

  // The viewer's actions. A play without a frame continues from the saved position.
  virtual void on_play(Time, LectureId, std::optional<Frame>, SpeedPercent) {}
  virtual void on_seek(Time, Frame /*target*/) {}
  virtual void on_pause(Time) {}
  virtual void on_resume(Time) {}
  virtual void on_speed(Time, SpeedPercent) {}
  // The player's own step: the latest action goes on at this speed, as a faster one has no answer.
  virtual void on_speed_deferred(Time, SpeedPercent) {}
  virtual void on_stop(Time) {}
  // The latest action is served from the buffer.
  virtual void on_absorbed(Time) {}
  // The latest action is refused, and what was playing goes on.
  virtual void on_refused(Time, std::string_view /*reason*/, Duration /*retry*/) {}

  // A connection is opened, for whatever reason.
  virtual void on_dialled(Time) {}
  // A request goes to this edge, on a new connection or the present one. Not for handovers.
  virtual void on_asked(Time, std::string_view /*edge*/) {}
  // This edge admits one. Its connection has been open since `opened`, and TCP measures this round
  // trip on it, which leaves out the edge's work but includes delayed acknowledgements.
  virtual void on_answered(Time, std::string_view /*edge*/, Time /*opened*/,
                           Duration /*round_trip*/) {}
  // An edge offers a move, and the player goes over to the new edge.
  virtual void on_handover_offered(Time) {}
  virtual void on_called(Time) {}  // An edge has ended the wait after a refusal.
  virtual void on_handover_completed(Time) {}

  // The socket's run ends because the player asked for that.
  virtual void on_feed_halted(Time) {}
  // A request of the player's is admitted, and a new run starts at the socket. A handover is not
  // reported here, as it breaks nothing. `recovery` marks a request made because of a failure.
  virtual void on_feed_started(Time, std::optional<Frame> /*asked*/, SpeedPercent,
                               Frame /*lecture_frames*/, bool /*recovery*/) {}
  // The nodes behind the frames from now on.
  virtual void on_served_by(Time, std::string_view /*edge*/, std::string_view /*stream_server*/) {}
  // The edge said `interrupted` or `detached`, closed the link, or fell silent.
  virtual void on_feed_lost(Time, std::string_view /*cause*/) {}
  virtual void on_rewound(Time, Frame) {}
  // The viewing has begun from this stored place, which is its first acknowledged position.
  virtual void on_continued(Time, Frame) {}
  // One message has brought the frames that follow.
  virtual void on_batch(Time) {}
  virtual void on_received(Time, StreamId, Frame, std::string_view /*payload*/) {}

  virtual void on_shown(Time, Frame, std::string_view /*payload*/) {}
  virtual void on_ended(Time) {}

  virtual void on_save_sent(Time, LectureId, std::uint64_t /*sequence*/, Frame /*position*/) {}
  virtual void on_saved(Time, std::uint64_t /*sequence*/, Frame /*position*/) {}
  virtual void on_unsaved(Time, std::uint64_t /*sequence*/, bool /*superseded*/) {}
};

}  // namespace convoy
