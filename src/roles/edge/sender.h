#pragma once

#include <limits>
#include <unordered_map>

#include "roles/edge/deadlines.h"
#include "roles/edge/viewing_observer.h"

namespace convoy {

// Sends to viewers, in order, and counts what is sent.
class Sender {
 public:
  Sender(Network& network, EdgeStats& stats, ViewingObserver* observer = nullptr)
      : network_(network), stats_(stats), observer_(observer) {}

  EdgeStats& stats() { return stats_; }
  // Null if nobody listens.
  ViewingObserver* observer() const { return observer_; }

  // One of many copies names the bytes that go before it, and waits until the link has had time for
  // those. So a class's batch does not overflow the link's queue, and none of it arrives later than
  // it could have.
  void send(Time now, Viewer& viewer, Encoding encoding, const Bytes& message,
            double behind_bytes = 0);
  void tell(Time now, Viewer& viewer, const wire::EdgeMessage& message);
  // For news that can wait 400 ms. On a crowded edge it shares the write of the viewer's next
  // frames, or of whatever else they are sent first.
  void tell_with_next(Time now, Viewer& viewer, const wire::EdgeMessage& message);
  void set_crowded(bool crowded) { crowded_ = crowded; }
  void tell_all(Time now, const std::vector<Viewer*>& viewers, const wire::EdgeMessage& message);

  void set_link_rate(double bytes_per_second) { link_rate_ = bytes_per_second; }
  double link_rate() const { return link_rate_; }
  // Whether copies of so many bytes in all would have to wait.
  bool spreads(double bytes) const;
  void drop_waiting() { waiting_.clear(); }
  Time poll(Time now);

 private:
  struct Waiting {
    Time due;
    Encoding encoding;
    Bytes message;
  };

  Network& network_;
  EdgeStats& stats_;
  ViewingObserver* observer_;
  bool crowded_ = false;
  double link_rate_ = std::numeric_limits<double>::infinity();
  // A viewer's next message pushes the waiting one out.
  std::unordered_map<LinkId, Waiting> waiting_;
  Deadlines<LinkId> turns_;
};

}  // namespace convoy
