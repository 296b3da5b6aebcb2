#pragma once

#include "base/core/library.h"

namespace convoy {

// What something is expected to cost in each second. It need only be roughly right: a Room scales
// it by what the node measures, and relies on it for what has not been measured yet.
struct Work {
  double processor = 0;  // In cores.
  double bytes = 0;      // Sent.

  Work& operator+=(const Work& other) { return *this = *this + other; }
  Work& operator-=(const Work& other) { return *this = *this + other * -1; }
  Work operator+(const Work& other) const {
    return {processor + other.processor, bytes + other.bytes};
  }
  Work operator*(double times) const { return {processor * times, bytes * times}; }
};

// Sending one copy of a stream, to a viewer or to an edge.
Work work_of_sending(const LectureInfo& lecture, SpeedPercent speed);
// An edge's taking in and pacing one stream, whoever is on it.
Work work_of_receiving(const LectureInfo& lecture, SpeedPercent speed);

}  // namespace convoy
