#pragma once

#include <algorithm>
#include <deque>

#include "base/core/network.h"

namespace convoy {

// Times the first byte of each message on one link, from its sending to its acknowledgement. A
// longer route, a slow acknowledgement or an outage raises that *transit* once. Only a backlog that
// keeps growing raises it again.
class LinkLag {
 public:
  // How long a rise or a loss is evidence.
  static constexpr Duration kEvidenceLasts = 3s;

  LinkLag(Time now, const PathState& path)
      : last_(path), looked_(now), heard_(now), disturbed_(now), at_loss_(path) {}

  // Looks come at an even pace, which is two thirds of `tolerance` at most.
  void look(Time now, const PathState& path, Duration tolerance);

  bool delayed(Time now) const { return rises_ >= 1 && now - levelled_ < kEvidenceLasts; }
  bool falling_behind(Time now) const { return rises_ >= 2 && delayed(now); }
  // It has lost much, got through, and lost much again, which no one outage explains.
  bool lossy(Time now) const { return losses_ >= 2 && now - last_loss_ < kEvidenceLasts; }
  // It is lossy, and its messages wait on the way: a queue that is full can grow no more.
  bool overflowing(Time now, Duration tolerance) const {
    return lossy(now) && transit_ > last_.least_round_trip + 2 * tolerance;
  }
  // It has lately got bytes through, and was still further behind than a viewer can cover.
  bool crawling(Time now) const { return now < crawls_until_; }
  // All its bytes have lately gone through at once, so nothing on its way is full.
  bool undisturbed(Time now) const { return now - disturbed_ > kEvidenceLasts; }
  // For how long it has acknowledged nothing, though it had bytes to.
  Duration silence(Time now) const { return now - heard_ - last_.least_round_trip; }
  // How much longer than usual its oldest message has been on its way.
  Duration overdue(Time now) const {
    return marks_.empty() ? 0s
                          : now - marks_.front().sent - usual_.value_or(last_.least_round_trip);
  }
  const PathState& last() const { return last_; }

 private:
  struct Mark {
    std::uint64_t offset = 0;
    Time sent;
  };

  void note_progress(Time now);
  void note_transit(Time now, Duration transit, Duration tolerance);

  PathState last_;
  Time looked_;
  Time heard_;
  Time disturbed_;
  std::deque<Mark> marks_;  // Not yet acknowledged.
  PathState at_loss_;       // When it last got through after one.
  int losses_ = 0;
  Time last_loss_;
  Duration transit_{};  // The latest.
  Time crawls_until_ = Time::min();
  int rises_ = 0;
  std::optional<Duration> usual_;  // The least transit before the first rise,
  Duration level_{};               // the transit at the latest,
  Time levelled_;                  // and when that was.
};

inline std::uint64_t handed_over(const PathState& path) {
  return path.acknowledged_bytes + path.undelivered_bytes;
}

}  // namespace convoy
