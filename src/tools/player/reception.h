#pragma once

#include "tools/player/arrivals.h"
#include "tools/player/edge_link.h"

namespace convoy::player {

// Follows the frames of the latest admission, and tells the edge how they arrive.
class Reception {
 public:
  explicit Reception(Context& context) : context_(context) {}

  Frame next() const { return next_; }
  // Of the latest frames.
  StreamId stream() const { return stream_; }
  bool shared() const { return shared_; }
  std::optional<Duration> wait_for_company() const { return company_.wait; }
  // The admission was for an action of the viewer's, and has brought no frame.
  bool owed_first_frame() const { return owed_first_frame_; }
  void prefetch() const { arrivals_.prefetch(); }

  void on_admitted(Time now, const wire::Play& play, const wire::Admitted& admitted,
                   EdgeLink& link);
  void on_handed_over(Time now, const wire::Admitted& admitted);
  void on_company(const wire::Company& company) { company_ = company; }
  // After a failure, the same run goes on from this frame, which may be an earlier one.
  void go_on_from(Frame frame);
  // False if they are out of order. `own` is false if they came on another link than `present`.
  bool on_frames(Time now, const wire::Frames& frames, bool own, EdgeLink& present);

  void send_holds(Time now, EdgeLink& link);
  // Asks a stream of the viewer's own to run fast while the cushion lacks much.
  void note_shortfall(Time now, Duration shortfall, EdgeLink& link);

 private:
  Context& context_;
  Arrivals arrivals_;
  Frame next_ = 0;
  SpeedPercent speed_ = kNormalSpeed;
  StreamId stream_ = 0;
  Time hurry_again_at_ = Time::min();
  bool hurried_ = false;
  bool shared_ = false;
  bool owed_first_frame_ = false;
  wire::Company company_;
};

}  // namespace convoy::player
