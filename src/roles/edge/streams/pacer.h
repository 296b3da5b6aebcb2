#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/core/network.h"
#include "roles/room/link_debt.h"

namespace convoy {

// Hands all viewers' frames to the edge's link no faster than it carries them. So a burst waits
// here, where others can pass it, and does not overflow the link's own queue.
class Pacer {
 public:
  // The first goes first.
  enum class Priority : std::uint8_t { kFrames, kLeadIn, kRestOfClass };

  explicit Pacer(Network& network) : network_(network) {}

  // Whoever admits or gathers viewers keeps this low, and with it the waits.
  LinkDebt& debt() { return debt_; }
  const LinkDebt& debt() const { return debt_; }

  // So much may go at once.
  double burst_bytes() const;
  // One link's messages keep their order. None waits for longer than the covered delay.
  void send(Time now, LinkId link, const Bytes& frames, Priority priority);
  // Sends what waits for this link at once.
  void flush(LinkId link);
  void drop_waiting() { waiting_.clear(); }
  Time poll(Time now);

 private:
  struct Turn {
    Time since;
    LinkId link = 0;
  };
  struct Waiting {
    Time since;
    boost::container::small_vector<Bytes, 2> messages;
  };

  void transmit(LinkId link, const Bytes& frames);
  // It has carried all but a burst of what it was given.
  bool link_is_free(Time now);

  Network& network_;
  LinkDebt debt_;
  double given_bytes_ = 0;  // That the link had not carried
  Time given_at_;           // by this time.
  boost::unordered_flat_map<LinkId, Waiting> waiting_;
  std::array<std::deque<Turn>, 3> turns_;  // By priority. One whose link was flushed is skipped.
};

}  // namespace convoy
