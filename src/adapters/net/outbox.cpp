#include "adapters/net/outbox.h"

namespace convoy::net {

void Outbox::push(const Prefix& prefix, Bytes body) {
  size_ += prefix.size + body->size();
  pieces_.push_back({prefix, std::move(body)});
}

std::string_view Outbox::Reader::take(std::size_t most) {
  const Piece& piece = outbox_.pieces_[piece_];
  const std::string_view part =
      offset_ < piece.prefix.size
          ? piece.prefix.view().substr(offset_, most)
          : piece.body->part_from(offset_ - piece.prefix.size).substr(0, most);
  offset_ += part.size();
  left_ -= part.size();
  if (offset_ == piece.prefix.size + piece.body->size()) {
    ++piece_;
    offset_ = 0;
  }
  return part;
}

std::size_t Outbox::Reader::copy_to(std::span<char> space) {
  std::size_t filled = 0;
  while (!at_end() && filled < space.size()) {
    const std::string_view part = take(space.size() - filled);
    filled += part.copy(space.data() + filled, part.size());
  }
  return filled;
}

std::span<const char> Outbox::peek(std::span<char> space) const {
  return space.first(Reader(*this).copy_to(space));
}

void Outbox::pop(std::size_t bytes) {
  size_ -= bytes;
  popped_of_front_ += bytes;
  for (; front_ < pieces_.size(); ++front_) {
    Piece& piece = pieces_[front_];
    const std::size_t length = piece.prefix.size + piece.body->size();
    if (popped_of_front_ < length) break;
    popped_of_front_ -= length;
    piece.body.reset();
  }
  if (2 * front_ >= pieces_.size()) {
    pieces_.erase(pieces_.begin(), pieces_.begin() + static_cast<std::ptrdiff_t>(front_));
    front_ = 0;
  }
}

}  // namespace convoy::net
