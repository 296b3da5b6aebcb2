#include "roles/edge/streams/held_frames.h"

#include "base/core/invariant.h"

namespace convoy {

void HeldFrames::append(std::span<Slice> payloads) {
  if (payloads_.size() + payloads.size() > payloads_.capacity()) {
    payloads_.erase(payloads_.begin(), payloads_.end() - (end_ - first_));
  }
  std::ranges::move(payloads, std::back_inserter(payloads_));
  end_ += payloads.size();
}

void HeldFrames::extend_back(const HeldFrames& other) {
  if (first_ <= other.first_ || first_ > other.end_) return;
  const std::span<const Slice> earlier = other.payloads(other.first_, first_);
  payloads_.insert(payloads_.end() - (end_ - first_), earlier.begin(), earlier.end());
  first_ = other.first_;
}

Slice HeldFrames::take_first() {
  invariant(!empty(), "only a held frame is taken");
  Slice payload = std::move(payloads_[taken()]);
  ++first_;
  return payload;
}

std::span<const Slice> HeldFrames::payloads(Frame first, Frame end) const {
  invariant(first_ <= first && first <= end && end <= end_, "only held frames are read");
  return std::span(payloads_).subspan(taken() + first - first_, end - first);
}

}  // namespace convoy
