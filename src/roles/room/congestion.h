#pragma once

#include <deque>
#include <vector>

#include "base/core/network.h"

namespace convoy {

// Finds a bottleneck that most of a node's links share, from what TCP knows about a panel of them.
// Each link is compared with its own past, and the panel's best links decide. So a distant or
// jittery path means nothing, and neither does one slow link or the burst of one batch.
class Congestion {
 public:
  // It does not divide the time between batches, so looks fall on every part of it.
  static constexpr Duration kLookEvery = 70ms;
  static constexpr std::size_t kPanel = 48;

  struct Tolerance {
    std::size_t least_links = 0;  // Fewer than these prove nothing.
    Duration queue{};             // What a round trip may gain.
    Duration lag{};               // How far delivery may fall behind. Twice that does harm.
  };

  Congestion(const Network& network, const Tolerance& tolerance)
      : network_(network), tolerance_(tolerance) {}

  // Ignored if the panel is full or has the link. A link leaves when it closes or falls idle.
  void offer(Time now, LinkId link);
  void drop(LinkId link);
  void look(Time now);

  // Bytes wait in front of nearly every link, or are lost there.
  bool queueing() const { return !looks_.empty() && looks_.back().queueing; }
  // That has outlasted any batch.
  bool standing() const;
  // How long it has lasted, less the time in between when it did not.
  Duration queueing_for() const { return queueing_for_; }
  // Most links deliver late enough to do harm, for whatever reason.
  bool lagging() const;
  // The queue does harm, and is not clearing.
  bool overflowing() const;
  // Lately, of what was sent, and of what is usually sent.
  double share_delivered() const { return share_delivered(&Signs::offered); }
  double share_of_usual() const { return share_delivered(&Signs::elapsed); }
  // The share of the panel that has acknowledged nothing for this long, though it has bytes to.
  double share_unheard_for(Duration silence) const;
  // What the last look saw, for a log.
  std::string evidence() const;

 private:
  struct Link {
    LinkId id = 0;
    Time joined;
    Time last_busy;
    Time last_heard;  // Or had nothing to acknowledge.
    PathState last;
    double usual_round_trip = 0;  // These three are in seconds.
    double lag = 0;               // From sending to acknowledgement, over a batch or two.
    double usual_lag = 0;
    double usual_loss = 0;
    double bytes_per_second = 0;
    double sent = 0;  // These two count packets, and fade within a second.
    double resent = 0;
  };
  // One link's, or the panel's.
  struct Signs {
    double queue = 0;  // These two are in seconds, above the usual.
    double lag = 0;
    double loss = 0;
    double offered = 0;  // In seconds of the usual traffic.
    double delivered = 0;
    double elapsed = 0;
  };
  struct Look {
    Signs signs;
    double mean_lag =
        0;  // A queue that drops packets holds some links up far longer than the best.
    bool queueing = false;
  };

  std::optional<Signs> examine(Time now, double elapsed, Link& link, const PathState& path) const;
  Look sum_up(std::vector<Signs>& signs) const;
  double share_delivered(double Signs::*of) const;

  const Network& network_;
  Tolerance tolerance_;
  std::vector<Link> panel_;
  std::deque<Look> looks_;
  Duration queueing_for_{};
  Time last_look_;
  Time outage_clears_ = Time::min();
};

}  // namespace convoy
