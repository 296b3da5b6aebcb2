#pragma once

#include <algorithm>

#include "roles/room/work.h"

namespace convoy::sim {

// What the whole cluster carries at one moment, at the prices by which its nodes admit.
struct Load {
  double slots = 0;
  Work stream_servers;
  Work origin;  // What is left of that beside the edges' memory.
  Work edges;
  Work booked;  // On the edges, which also keep a place for each viewer who is on no stream.

  void add(const Load& other, double times) {
    slots += other.slots * times;
    stream_servers += other.stream_servers * times;
    edges += other.edges * times;
    booked += other.booked * times;
  }

  // Keeps the larger of each figure.
  void raise_to(const Load& other) {
    slots = std::max(slots, other.slots);
    for (const auto role : {&Load::stream_servers, &Load::origin, &Load::edges, &Load::booked}) {
      (this->*role).processor = std::max((this->*role).processor, (other.*role).processor);
      (this->*role).bytes = std::max((this->*role).bytes, (other.*role).bytes);
    }
  }
};

}  // namespace convoy::sim
