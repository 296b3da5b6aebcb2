#include "fanout/feed.h"

#include "protocol/wire/viewer_messages.h"

namespace convoy::fanout {
namespace {
constexpr Duration kPeriod = Duration(1s) / kFramesPerSecond;
}

Feed::Feed(const FeedShape& shape, Sink sink)
    : shape_(shape), sink_(std::move(sink)), library_(shape.frame_bytes) {
  for (LectureId lecture = 0; lecture < shape.streams; ++lecture) {
    readers_.push_back(library_.open(lecture, 0));
  }
}

Time Feed::due() const {
  return start_ + Duration(kPeriod * messages_ * shape_.frames_per_message / shape_.streams);
}

Time Feed::poll(Time now) {
  start_ = std::min(start_, now);
  for (; due() <= now; ++messages_) {
    const std::size_t stream = messages_ % shape_.streams;
    std::vector<Slice> payloads(shape_.frames_per_message);
    for (Slice& payload : payloads) payload = readers_[stream]->next().value_or(Slice());
    const wire::OutgoingFrames frames{
        .shared = true,
        .stream = stream + 1,
        .first = static_cast<Frame>(messages_ / shape_.streams * shape_.frames_per_message),
        .period = kPeriod,
        .payloads = payloads};
    sink_(stream, wire::encode(frames));
  }
  return due();
}

}  // namespace convoy::fanout
