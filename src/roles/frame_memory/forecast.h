#pragma once

#include <vector>

#include "base/core/types.h"

namespace convoy {

// Somebody who will take a video's frames from `position` on: a stream, or a viewer who waits for
// one.
struct Want {
  double position = 0;
  double rate = 0;  // Frames a second.
  Duration wait{};  // Until a waiting viewer needs a stream. 0 for a stream.
};

// When one video's frames are likely to be wanted next.
class Forecast {
 public:
  explicit Forecast(Frame frames) : frames_(frames) {}

  // Each round begins, adds all the wants of that moment, and ends.
  void begin_round() { takers_.clear(); }
  void add(const Want& want);
  // `weight` is this round's share of the recent past.
  void end_round(double weight);

  // In seconds, for the frames from `first` to `end`, so long after the last round. What is far off
  // counts as further still, as whoever is coming may seek or leave first.
  double next_use(Frame first, Frame end, Duration since_round) const;
  // Nobody wants it, and next to nobody has of late.
  bool forgotten() const;

 private:
  struct Taker {
    float position;
    float rate;
    float wait;
  };

  double next_known_use(Frame first, Frame end, double since_round) const;

  Frame frames_;
  std::vector<Taker> takers_;  // By position.
  double fastest_ = 0;
  double demand_ = 0;  // Frames a second that its streams have recently taken.
};

}  // namespace convoy
