#pragma once

#include <boost/container/deque.hpp>
#include <limits>

#include "base/core/prefetch.h"
#include "base/core/time.h"
#include "base/core/types.h"
#include "roles/edge/streams/schedule.h"

namespace convoy {

// Times before which frames may not be sent. A hold on one frame holds every later frame too.
class Brake {
 public:
  static constexpr Frame kNoFrame = std::numeric_limits<Frame>::max();

  void hold(Frame frame, Time until);
  void add(const Brake& other);
  // The frames to come will be so many earlier in the lecture.
  void step_back(Frame by);
  void forget_until(Time now);
  void clear() { holds_.clear(); }

  std::size_t size() const { return holds_.size(); }
  // Time::min() if the frame is not held.
  Time until(Frame frame) const;
  // kNoFrame if every frame may go at that time.
  Frame first_held(Time time) const;
  // The end of the last hold that puts its frame more than `most` behind the schedule, if any.
  Time lags_until(const Schedule& schedule, Duration most) const;
  void prefetch_ends() const { fetch_ends_early(holds_); }

 private:
  struct Hold {
    Frame frame;
    Time until;
  };
  boost::container::deque<Hold> holds_;  // Both fields rise.
};

}  // namespace convoy
