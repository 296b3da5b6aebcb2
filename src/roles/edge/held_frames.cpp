#include "roles/edge/held_frames.h"

#include "base/core/invariant.h"
#include "base/core/prefetch.h"

namespace convoy {

HeldFrames::Block::Block(Frame first_frame, Payloads payloads)
    : first(first_frame), end(first_frame + payloads.size()) {
  constexpr std::size_t kWord = sizeof(std::uint32_t);
  std::uint32_t offset = (payloads.size() + 1) * kWord;
  std::size_t size = offset;
  for (const std::string_view payload : payloads) size += payload.size();
  words = std::make_unique_for_overwrite<std::uint32_t[]>((size + kWord - 1) / kWord);
  for (std::size_t index = 0; index < payloads.size(); ++index) {
    words[index] = offset;
    offset += payloads[index].copy(reinterpret_cast<char*>(words.get()) + offset, size - offset);
  }
  words[payloads.size()] = offset;
}

std::string_view HeldFrames::Block::payload(Frame frame) const {
  const auto* bytes = reinterpret_cast<const char*>(words.get());
  return {bytes + words[frame - first], bytes + words[frame - first + 1]};
}

void HeldFrames::append(Payloads payloads) {
  if (!payloads.empty()) end_ = blocks_.emplace_back(end_, payloads).end;
}

void HeldFrames::extend_back(const HeldFrames& other) {
  if (first_ <= other.first_ || first_ > other.end_) return;
  blocks_.emplace(blocks_.begin(), other.first_, other.payloads(other.first_, first_));
  first_ = other.first_;
}

void HeldFrames::drop_first() {
  invariant(!empty(), "only a held frame is dropped");
  if (++first_ == blocks_.front().end) blocks_.erase(blocks_.begin());
}

std::vector<std::string_view> HeldFrames::payloads(Frame first, Frame end) const {
  invariant(first_ <= first && first <= end && end <= end_, "only held frames are read");
  std::vector<std::string_view> found;
  found.reserve(end - first);
  for (const Block& block : blocks_) {
    for (; first < std::min(block.end, end); ++first) found.push_back(block.payload(first));
  }
  return found;
}

// The processor follows a longer block by itself.
void HeldFrames::prefetch_frame(Frame frame) const {
  constexpr std::size_t kBytes = 192;
  for (const Block& block : blocks_) {
    if (frame < block.end) return fetch_early(block.words.get(), kBytes);
  }
}

}  // namespace convoy
