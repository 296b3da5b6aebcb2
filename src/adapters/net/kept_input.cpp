#include "adapters/net/kept_input.h"

#include <algorithm>

#include "adapters/net/channel.h"

namespace convoy::net {
namespace {

// The start of a message that the block has no room for is copied to the next.
constexpr std::size_t kBlockBytes = 512 << 10;

}  // namespace

std::span<char> KeptInput::room() {
  if (room_.size() >= kLeastChannelSpaceBytes) return room_;
  const std::size_t size = std::max(kBlockBytes, 2 * unused_.size());
  std::shared_ptr<char[]> next = std::make_unique_for_overwrite<char[]>(size);
  std::ranges::copy(unused_, next.get());
  block_ = std::move(next);
  unused_ = {block_.get(), unused_.size()};
  room_ = std::span(block_.get(), size).subspan(unused_.size());
  return room_;
}

std::span<char> KeptInput::fill(std::size_t bytes) {
  room_ = room_.subspan(bytes);
  unused_ = {unused_.data(), unused_.size() + bytes};
  return unused_;
}

}  // namespace convoy::net
