#pragma once

#include <vector>

#include "tools/player/edge_link.h"

namespace convoy::player {

struct Choices {
  std::vector<Address> edges;
  std::vector<Address> fallbacks;  // Those of them that are asked only while no edge has answered.
};

// Holds a lecture's route, and puts its edges in the order to ask them.
class EdgeChooser {
 public:
  EdgeChooser(Context& context, Time now, LectureId lecture);

  Frame lecture_frames() const { return route_.frames; }
  // The owner, the `present` edge, the successors, former edges and the fallbacks, with suspects
  // last. Any edge will serve. A player that is `unheard` tries one fallback in each round. One
  // that is `fleeing` from its edge may have a shelter to ask first.
  Choices choose(Time now, Frame frame, SpeedPercent speed, const EdgeLink* present, bool unheard,
                 bool fleeing = false);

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
  // A route can be 10 s old, and may then name a dead edge alone while a drained one is back.
  std::vector<Address> former_;
  Time received_;
  bool trusted_ = true;
};

}  // namespace convoy::player
