#pragma once

#include "base/core/library.h"

namespace convoy {

// What something is expected to cost in each second. It need only be roughly right, as a Room
// scales it by what the node measures.
struct Work {
  double processor = 0;  // In cores.
  double bytes = 0;      // Sent.
  double frames = 0;     // Likewise.

  Work& operator+=(const Work& other) { return *this = *this + other; }
  Work& operator-=(const Work& other) { return *this = *this - other; }
  Work operator+(const Work& other) const {
    return {processor + other.processor, bytes + other.bytes, frames + other.frames};
  }
  Work operator-(const Work& other) const { return *this + other * -1; }
  Work operator*(double times) const { return {processor * times, bytes * times, frames * times}; }
};

inline constexpr int kBatchesPerSecond = 5;  // Full ones.

// What a message takes of a link.
double bytes_on_link(std::size_t message_bytes);
double video_bytes_per_second(const LectureInfo& lecture, SpeedPercent speed);
// Sending one copy of a stream in full batches, to a viewer or to an edge.
Work work_of_sending(const LectureInfo& lecture, SpeedPercent speed);
// What a copy costs beyond that, with so few frames in a message.
Work work_of_steering(SpeedPercent speed, int batch);
// An edge's taking in and pacing one stream, whoever is on it.
Work work_of_receiving(const LectureInfo& lecture, SpeedPercent speed);

}  // namespace convoy
