#pragma once

#include <array>
#include <cstdint>

#include "base/core/time.h"

namespace convoy::sim {

enum Quantity : std::uint8_t {
  kStreamSeconds,
  kMemorySeconds,  // Of those, fed from an edge's memory.
  kPlayingSeconds,
  kLastHopSeconds,
  kUnwatchedSeconds,   // Of the last hop: received, then skipped or thrown away.
  kSteeredSeconds,     // Of the last hop: on a stream that is off nominal.
  kOffNominalSeconds,  // Of the playing time: with the screen off nominal.
  kWrites,
  kSplits,     // Streams opened for a viewer.
  kHandovers,  // Viewers.
  kConnections,
  kOverflows,  // Requests that their first choice did not serve.
  kRefusals,
  kRateChanges,
  kCrossingSeconds,  // Of the streams: from a server in another zone than the edge's.
  kCrossingBytes,
  kHomeSeconds,  // Of listed students' last hop: from an edge of their own zone,
  kAwaySeconds,  // and from another's.
  kQuantities,
};

using Totals = std::array<double, kQuantities>;

// One lecture's running totals. A quantity grows at a rate, by lumps, or both.
class Meter {
 public:
  void add(Quantity quantity, double amount) { base_[quantity] += amount; }

  void change_rate(Time now, Quantity quantity, double change) {
    rate_[quantity] += change;
    base_[quantity] -= change * to_seconds(now.time_since_epoch());
  }

  double total(Time now, Quantity quantity) const {
    return base_[quantity] + rate_[quantity] * to_seconds(now.time_since_epoch());
  }

 private:
  Totals base_{};
  Totals rate_{};
};

}  // namespace convoy::sim
