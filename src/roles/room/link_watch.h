#pragma once

#include <map>

#include "roles/room/link_lag.h"

namespace convoy {

// Finds a bottleneck that all of a node's links share, from what TCP knows about a fair sample of
// them. Trouble that one of them is spared is not the node's.
class LinkWatch {
 public:
  struct Tolerance {
    std::size_t least_links = 0;  // Fewer than these prove nothing.
    Duration delay{};             // What a link's transit may gain without that being a rise.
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

  // No link is spared, and most take longer than they did. The way may only have grown.
  bool delayed() const { return delayed_; }
  // And their backlogs keep growing, overflow, or stay deep.
  bool queueing() const { return queueing_; }
  // How far behind most are at this moment, if none is spared.
  Duration backlog() const { return backlog_; }
  bool backlogged() const { return backlog_ > tolerance_.delay; }
  // Most backlogs keep growing, though some links may be spared.
  bool most_fall_behind() const;
  const Bytes& bytes() const { return bytes_; }
  // The share of the links that have acknowledged nothing for this long, though they have bytes to.
  double share_silent_for(Duration silence) const;

 private:
  struct Link {
    LinkId id = 0;
    LinkLag lag;
  };

  const Network& network_;
  Tolerance tolerance_;
  std::map<std::uint64_t, Link> sample_;  // The links with the lowest hashes, by those.
  Bytes bytes_;
  bool delayed_ = false;
  bool queueing_ = false;
  Duration backlog_{};
  Time flowed_;  // When the links last had no backlog that they were crawling through.
  Time last_look_;
};

}  // namespace convoy
