#pragma once

#include <deque>

#include "adapters/net/event_loop.h"

namespace convoy::load {

// The load generator samples its own lag this often, at its timers and at its sockets.
inline constexpr Duration kProbeInterval = 10ms;

// Measures how long a loop's sockets wait to be read, by sending itself a message over loopback. A
// timer cannot show that: a saturated loop serves its timers between batches of a long queue.
class ReadProbe : public LinkHandler, public Actor {
 public:
  using Listener = std::function<void(Time now, Duration lag)>;

  // The loop needs a cluster secret. Any will do.
  ReadProbe(net::EventLoop& loop, Time start, Listener listener);

  Time poll(Time now) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time /*now*/, LinkId /*link*/) override {}

 private:
  net::EventLoop& loop_;
  Listener listener_;
  LinkId link_;
  Time next_;
  std::deque<Time> sent_;
};

}  // namespace convoy::load
