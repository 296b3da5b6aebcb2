#pragma once

#include <span>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/types.h"

namespace convoy {

// The consecutive frames that an edge holds of one stream.
class HeldFrames {
 public:
  explicit HeldFrames(Frame first) : first_(first), end_(first) {}
  HeldFrames(const HeldFrames&) = delete;
  HeldFrames& operator=(const HeldFrames&) = delete;

  Frame first() const { return first_; }
  Frame end() const { return end_; }
  bool empty() const { return first_ == end_; }

  // Requires that it is empty.
  void move_to(Frame first) { first_ = end_ = first; }
  // Moves them away.
  void append(std::span<Slice> payloads);
  // Takes on the frames before first() that `other` holds, unless that would leave a gap.
  void extend_back(const HeldFrames& other);
  Slice take_first();
  // Requires that all are held. Valid until the next change.
  std::span<const Slice> payloads(Frame first, Frame end) const;

 private:
  std::size_t taken() const { return payloads_.size() - (end_ - first_); }

  Frame first_;
  Frame end_;
  std::vector<Slice> payloads_;  // After the empty places of those that were taken.
};

}  // namespace convoy
