#pragma once

#include <map>

#include "protocol/routing/load_report.h"
#include "roles/room/link_lag.h"

namespace convoy {

// Finds a bottleneck that all of a node's links share, from what TCP knows about a fair sample of
// them. Trouble that one of them is spared is not the node's.
class LinkWatch {
 public:
  struct Tolerance {
    std::size_t least_links = 0;  // Fewer than these prove nothing.
    Duration delay{};             // What a link's transit may gain without that being a rise.
    std::size_t least_audiences = least_links;  // Fewer may all be behind one way of their own.
  };
  // Links that are alike in any of these may well share a way. Each is a hash.
  struct Audience {
    std::uint64_t lecture = 0;
    std::uint64_t student = 0;
    std::uint64_t network = 0;
  };
  // Totals over the links while they were watched.
  struct Bytes {
    double sent = 0;
    double delivered = 0;
  };

  LinkWatch(const Network& network, const Tolerance& tolerance)
      : network_(network), tolerance_(tolerance) {}

  // A block of addresses that is large enough to hold a campus.
  std::uint64_t network_of(LinkId link) const;
  // For each busy link, as often as is convenient.
  void offer(Time now, LinkId link, const Audience& audience);
  void offer(Time now, LinkId link) { offer(now, link, {link, link}); }
  bool would_watch(LinkId link) const;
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
  // The last that has ended.
  const Silence& last_silence() const { return last_silence_; }
  // When most links were last seen to be silent.
  Time silent_at() const { return silence_.value_or(last_silence_).ended; }

 private:
  struct Link {
    LinkId id = 0;
    LinkLag lag;
    Audience audience;
  };

  bool is_silent(const Link& link) const;
  // Most links are silent in most audiences of this kind, and those are many.
  bool silence_spans(std::uint64_t Audience::*kind) const;
  Silence::Extent extent_of_silence() const;
  void watch_for_silence(Time now, Duration since_last_look);

  const Network& network_;
  Tolerance tolerance_;
  std::map<std::uint64_t, Link> sample_;  // The links with the lowest hashes, by those.
  Bytes bytes_;
  bool delayed_ = false;
  bool queueing_ = false;
  Duration backlog_{};
  Time flowed_;  // When the links last had no backlog that they were crawling through.
  Time last_look_;
  Time awake_since_;                // It has looked at its usual pace since then.
  std::optional<Silence> silence_;  // Under way.
  Silence last_silence_;
};

}  // namespace convoy
