#pragma once

#include <map>

#include "base/core/library.h"
#include "base/core/time.h"

namespace convoy {

// What a copy of a key frame may need of a link at one moment, beyond what its mean rate has
// booked. That is nothing for most video, and nearly all of a still slide.
double key_frame_excess(const LectureInfo& lecture);
// So many copies of one key frame are as much as merging should bring together.
bool is_full_class(const LectureInfo& lecture, std::size_t viewers, double link_rate);

// When the next key frames of a node's viewers are due. Those that coincide queue for its link.
class KeyFrames {
 public:
  struct Audience {
    const LectureInfo& lecture;
    SpeedPercent speed = kNormalSpeed;
    double position = 0;  // In frames.
    std::size_t viewers = 1;
  };

  void clear() { bytes_.clear(); }
  void book(Time now, const Audience& audience);
  // With theirs, no key frame would wait for long enough to endanger the rate.
  bool fit(Time now, const Audience& audience, double link_rate) const;

 private:
  std::map<Time, double> bytes_;
};

}  // namespace convoy
