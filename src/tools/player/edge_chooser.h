#pragma once

#include <vector>

#include "tools/player/edge_link.h"

namespace convoy::player {

// Holds a lecture's route, and puts its edges in the order to ask them.
class EdgeChooser {
 public:
  EdgeChooser(Context& context, Time now, LectureId lecture);

  Frame lecture_frames() const { return route_.frames; }
  // The owner, then the `present` edge, the successors and the host's choices. Any edge will serve.
  std::vector<Address> edges_for(Time now, Frame frame, SpeedPercent speed,
                                 const EdgeLink* present);

  void learn(Time now, const wire::Route& route);
  // The next choice starts from the host's route.
  void distrust_route() { trusted_ = false; }
  // For a while this edge is asked last, as the map is slow to show its trouble.
  void suspect(Time now, const Address& edge);
  void trust(const Address& edge);
  bool suspects(Time now, const Address& edge) const;

 private:
  Context& context_;
  LectureId lecture_;
  wire::Route route_;
  Time received_;
  bool trusted_ = true;
};

}  // namespace convoy::player
