#pragma once

#include <vector>

#include "player/context.h"

namespace convoy::player {

// Holds a lecture's route, and puts its edges in the order to ask them.
class EdgeChooser {
 public:
  EdgeChooser(Context& context, Time now, LectureId lecture);

  Frame lecture_frames() const { return route_.frames; }
  std::vector<Address> edges_for(Time now, Frame frame, SpeedPercent speed);

  void learn(Time now, const wire::Route& route);
  // The next choice starts from the host's route.
  void distrust_route() { trusted_ = false; }
  // The map takes a while to show a crash. Until then this edge is asked last.
  void suspect(Time now, const Address& edge);

 private:
  Context& context_;
  LectureId lecture_;
  wire::Route route_;
  Time received_;
  bool trusted_ = true;
  Address suspect_;
  Time suspected_until_ = Time::min();
};

}  // namespace convoy::player
