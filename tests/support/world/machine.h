#pragma once

#include "base/core/gauges.h"

namespace convoy::testing {

// A host's processor and its outgoing link. Both are endless until they are set.
class Machine final : public Gauges {
 public:
  // What waits for a full link waits this long in its queue, and then in its own socket.
  static constexpr Duration kLinkQueue = 100ms;

  // For a message that is sent or received.
  struct Cost {
    double seconds_per_message = 0;
    double seconds_per_byte = 0;
  };

  // `share` is what other programs leave of the core.
  void set_core(const Cost& cost, double share = 1);
  // `stated` is what the gauges say, and 0 for nothing.
  void set_link(double bytes_per_second, double stated);

  void work_on(std::size_t bytes);
  // How long the work since the last call keeps the process from its next turn.
  Duration end_turn();
  // When the link will have sent this message, after all that it was given before.
  Duration transmit(Time now, std::size_t bytes);

  Usage read(Time now) override;

 private:
  Cost cost_;
  double share_ = 1;
  double rate_ = 0;
  double stated_ = 0;
  double owed_seconds_ = 0;
  Time link_free_;
  // What no reading has shown yet.
  Time last_read_;
  double ran_seconds_ = 0;
  double bytes_ = 0;
};

}  // namespace convoy::testing
