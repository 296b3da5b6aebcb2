#include "tools/player/frame_buffer.h"

#include <utility>

namespace convoy::player {

void FrameBuffer::Clip::cut_at(Frame frame) {
  end = frame;
  digests.forget_from(end);
  if (!payloads.empty()) payloads.resize(end - oldest);
}

FrameBuffer::FrameBuffer(const PlayerSettings& settings)
    : digest_(settings.digest), capacity_(timeshift_capacity(settings.timeshift)) {}

std::string_view FrameBuffer::at(Frame frame) const {
  if (digest_ == nullptr) return clip_.payloads[frame - oldest()];
  last_read_ = clip_.digests.at(frame);
  return {reinterpret_cast<const char*>(&last_read_), sizeof last_read_};
}

bool FrameBuffer::append(std::string_view payload, Frame screen) {
  for (; end() - oldest() >= capacity_ && oldest() < std::min(screen, end()); ++clip_.oldest) {
    digest_ != nullptr ? clip_.digests.forget_before(oldest()) : clip_.payloads.pop_front();
  }
  if (end() - oldest() >= capacity_ + kSpareFrames) return false;
  if (digest_ != nullptr) {
    clip_.digests.append(end(), digest_(payload));
  } else {
    clip_.payloads.emplace_back(payload);
  }
  ++clip_.end;
  shelf_.shrink_to(static_cast<double>(capacity_) - (end() - oldest()));
  return true;
}

void FrameBuffer::continue_from(Frame frame) {
  if (frame >= oldest() && frame <= end()) return clip_.cut_at(frame);
  switch_to({frame, frame});
}

bool FrameBuffer::recall(Frame first, Frame count) {
  if (holds(first)) return false;
  std::optional<Clip> clip = shelf_.take(first, count);
  if (!clip) return false;
  switch_to(*std::move(clip));
  return true;
}

std::optional<Frame> FrameBuffer::end_from(Frame first, Frame count) const {
  const Clip* clip = holds(first) ? &clip_ : shelf_.find(first, count);
  if (clip == nullptr || clip->end - first < count) return std::nullopt;
  return clip->end;
}

void FrameBuffer::clear() {
  clip_.cut_at(oldest());
  shelf_ = {};
}

void FrameBuffer::switch_to(Clip clip) {
  std::swap(clip, clip_);
  if (capacity_ > 0) shelf_.put(std::move(clip));
}

}  // namespace convoy::player
