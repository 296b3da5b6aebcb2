#pragma once

#include <vector>

#include "base/core/network.h"
#include "base/core/random.h"

namespace convoy {

// A member's calls to the directors, while it hears none. It calls all of them at once and then
// waits. Hanging up on a slow director to try the next would bury an overloaded one under calls
// whose callers have gone.
class DirectorCalls {
 public:
  // All of these outlive it.
  DirectorCalls(Network& network, const std::vector<Address>& directors, LinkHandler& handler,
                Random& random)
      : network_(network),
        directors_(directors),
        handler_(handler),
        random_(random),
        calls_(directors.size()) {}

  // Dials those that are due, but not the last chosen one while its link is open.
  Time poll(Time now, bool chosen_is_open);
  // The link of a call that was answered becomes the caller's. The other calls end.
  void choose(LinkId link);
  void hang_up();
  // No new call is made before then.
  void wait_until(Time time);
  void on_close(Time now, LinkId link);

 private:
  struct Call {
    LinkId link = 0;
    Time redial{};
  };

  Duration redial_delay();

  Network& network_;
  const std::vector<Address>& directors_;
  LinkHandler& handler_;
  Random& random_;
  std::vector<Call> calls_;  // One for each director.
  std::size_t chosen_ = 0;
};

}  // namespace convoy
