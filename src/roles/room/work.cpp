#include "roles/room/work.h"

#include <algorithm>

namespace convoy {
namespace {

constexpr double kBytesPerMillislot = 1.5e6 / 8 / 1000;
// With TLS, from docs/viewer-cost.md. The bytes include the headers of every layer.
constexpr Work kWrite{.processor = 15e-6, .bytes = 120};
constexpr Work kByte{.processor = 0.7e-9, .bytes = 1.05};

}  // namespace

double bytes_on_link(std::size_t message_bytes) {
  return kWrite.bytes + kByte.bytes * static_cast<double>(message_bytes);
}

double video_bytes_per_second(const LectureInfo& lecture, SpeedPercent speed) {
  const double frame_bytes = lecture.frame_bytes > 0
                                 ? lecture.frame_bytes
                                 : lecture.millislots * kBytesPerMillislot / kFramesPerSecond;
  return frame_bytes * nominal_frames_per_second(speed);
}

Work work_of_sending(const LectureInfo& lecture, SpeedPercent speed) {
  // Saves and other upkeep cost about one more write.
  return kWrite * (kBatchesPerSecond + 1) + kByte * video_bytes_per_second(lecture, speed) +
         Work{.frames = nominal_frames_per_second(speed)};
}

Work work_of_steering(SpeedPercent speed, int batch) {
  return kWrite * std::max(nominal_frames_per_second(speed) / batch - kBatchesPerSecond, 0.0);
}

Work work_of_receiving(const LectureInfo& lecture, SpeedPercent speed) {
  return {.processor = work_of_sending(lecture, speed).processor};
}

}  // namespace convoy
