#pragma once

#include <map>

#include "base/core/network.h"

namespace convoy {

// Finds a bottleneck that most of a node's links share, from what TCP knows about a fair sample of
// them. One slow link means nothing, and neither does a distant one.
class LinkWatch {
 public:
  struct Tolerance {
    std::size_t least_links = 0;  // Fewer than these prove nothing.
    Duration delay{};             // Beyond twice a link's least round trip.
    Duration round_trip{};        // What that may gain on a link's own past.
    Duration backlog{};           // What a rush may add to that, in time at the links' whole rate.
    // Among a few long flows, a bottleneck holds back the largest and spares the rest. So it is
    // enough that the late links carry more than this share.
    double share_of_bytes = 1;
  };
  // Totals over the links while they were watched.
  struct Bytes {
    double sent = 0;
    double delivered = 0;
  };

  LinkWatch(const Network& network, const Tolerance& tolerance)
      : network_(network), tolerance_(tolerance) {}

  // For each busy link, as often as is convenient.
  void offer(Time now, LinkId link);
  void drop(LinkId link);
  void look(Time now);

  // Bytes wait in front of most links or are lost there, though some still get through.
  bool queueing() const { return queueing_; }
  const Bytes& bytes() const { return bytes_; }
  // The share of the links that have acknowledged nothing for this long, though they have bytes to.
  double share_silent_for(Duration silence) const;

 private:
  // A byte whose way is being timed.
  struct Mark {
    std::uint64_t offset = 0;
    Time overdue;
    bool missed = false;
  };
  struct Link {
    LinkId id = 0;
    PathState last;
    PathState at_progress;  // When it last acknowledged something,
    Time heard;             // and when it did so or had nothing to acknowledge.
    Duration usual_round_trip{};
    bool slowed = false;  // Its round trip has grown.
    std::optional<Mark> mark;
    bool late = false;  // By the latest mark that has a verdict.
  };

  // Returns the bytes that it has delivered since the last look.
  double examine(Time now, Link& link, const PathState& path);

  const Network& network_;
  Tolerance tolerance_;
  std::map<std::uint64_t, Link> sample_;  // The links with the lowest hashes, by those.
  Bytes bytes_;
  double sent_ = 0;  // These two count packets, and fade.
  double resent_ = 0;
  bool queueing_ = false;
  Time last_look_;
  Time last_progress_;
  Time outage_clears_ = Time::min();
};

}  // namespace convoy
