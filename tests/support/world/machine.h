#pragma once

#include "base/core/gauges.h"
#include "base/core/random.h"

namespace convoy::testing {

// A host's processor and its outgoing link. Both are endless until they are set.
class Machine final : public Gauges {
 public:
  // What waits for a full link waits this long in its queue, and then in its own socket.
  static constexpr Duration kLinkQueue = 100ms;
  static constexpr std::size_t kPacketBytes = 1500;

  // For a message that is sent or received.
  struct Cost {
    double seconds_per_message = 0;
    double seconds_per_byte = 0;
  };

  // `share` is what other programs leave of the core.
  void set_core(const Cost& cost, double share = 1);
  // `stated` is what the gauges say, and 0 for nothing.
  void set_link(double bytes_per_second, double stated);
  // A limit of the machine's network that no gauge shows.
  void set_packets_per_second(double limit) { seconds_per_packet_ = 1 / limit; }
  // Handshakes have a core of their own, and take turns on it.
  void set_handshake_time(Duration each) { handshake_time_ = each; }
  // Each reading of the processor is off by up to this share, either way.
  void set_noise(double spread, std::uint32_t seed);

  // When a viewer's TLS handshake that begins now will be over.
  Duration shake_hands(Time now);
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
  double seconds_per_packet_ = 0;
  double noise_ = 0;
  Random random_;
  Duration handshake_time_{};
  Time handshakes_end_;
  double owed_seconds_ = 0;
  Time link_free_;
  // What no reading has shown yet.
  Time last_read_;
  double ran_seconds_ = 0;
  double bytes_ = 0;
};

}  // namespace convoy::testing
