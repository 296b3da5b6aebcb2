#include "roles/room/work.h"

namespace convoy {
namespace {

constexpr double kBytesPerMillislot = 1.5e6 / 8 / 1000;
// From docs/viewer-cost.md, between the figures with and without TLS.
constexpr double kCoresPerCopy = 1.0 / 10'000;
constexpr double kCoresPerByte = 1e-9;
// The headers of five messages a second, and of the packets that the bytes fill.
constexpr double kHeaderBytes = 600;
constexpr double kPacketOverhead = 1.05;

}  // namespace

Work work_of_sending(const LectureInfo& lecture, SpeedPercent speed) {
  const double normal = lecture.frame_bytes > 0
                            ? static_cast<double>(lecture.frame_bytes) * kFramesPerSecond
                            : lecture.millislots * kBytesPerMillislot;
  const double bytes = normal * speed / kNormalSpeed;
  return {kCoresPerCopy + bytes * kCoresPerByte, kHeaderBytes + bytes * kPacketOverhead};
}

Work work_of_receiving(const LectureInfo& lecture, SpeedPercent speed) {
  return {.processor = work_of_sending(lecture, speed).processor};
}

}  // namespace convoy
