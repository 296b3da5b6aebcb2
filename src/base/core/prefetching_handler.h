#pragma once

#include "base/core/network.h"

namespace convoy {

// The handler of one link among thousands, whose memory leaves the cache between two messages. Each
// pointer in it can be followed only when the last has arrived. So a network that has messages for
// several asks all of them for one depth and then for the next, and their misses overlap.
class PrefetchingHandler : public LinkHandler {
 public:
  static constexpr int kDepths = 4;

  // At depth 0 it reads only its own first bytes, and then only what it has fetched before.
  virtual void prefetch(int depth) const = 0;
};

}  // namespace convoy
