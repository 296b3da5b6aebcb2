#include "support/world/machine.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace convoy::testing {
namespace {

constexpr double kHeaderBytes = 70;
constexpr std::size_t kHandshakeBytes = 2000;
// Shorter work is added to the next turn's.
constexpr double kShortestTurn = 1e-3;

}  // namespace

void Machine::set_core(const Cost& cost, double share) {
  cost_ = cost;
  share_ = share;
}

void Machine::set_link(double bytes_per_second, double stated) {
  rate_ = bytes_per_second;
  stated_ = stated;
}

void Machine::set_noise(double spread, std::uint32_t seed) {
  noise_ = spread;
  random_ = Random(seed);
}

Duration Machine::shake_hands(Time now) {
  if (handshake_time_ == 0s) return {};
  handshakes_end_ = std::max(handshakes_end_, now) + handshake_time_;
  return handshakes_end_ - now + std::min(transmit(now, kHandshakeBytes), kLinkQueue);
}

void Machine::work_on(std::size_t bytes) {
  const double seconds =
      cost_.seconds_per_message + static_cast<double>(bytes) * cost_.seconds_per_byte;
  ran_seconds_ += seconds;
  owed_seconds_ += seconds / share_;
}

Duration Machine::end_turn() {
  return owed_seconds_ < kShortestTurn ? 0s : from_seconds(std::exchange(owed_seconds_, 0));
}

Duration Machine::transmit(Time now, std::size_t bytes) {
  if (rate_ == 0 && seconds_per_packet_ == 0) return {};
  const double on_the_wire = static_cast<double>(bytes) + kHeaderBytes;
  bytes_ += on_the_wire;
  link_free_ = std::max(link_free_, now) +
               from_seconds(std::max(rate_ > 0 ? on_the_wire / rate_ : 0,
                                     std::ceil(on_the_wire / kPacketBytes) * seconds_per_packet_));
  return link_free_ - now;
}

Usage Machine::read(Time now) {
  const double elapsed = to_seconds(std::max<Duration>(now - std::exchange(last_read_, now), 1ms));
  const double ran = std::min(ran_seconds_ / elapsed, share_);
  const double sent = std::min(bytes_ / elapsed, rate_);
  ran_seconds_ -= ran * elapsed;
  bytes_ -= sent * elapsed;
  return {.processor = ran / share_ * (1 + noise_ * to_seconds(random_between(random_, -1s, 1s))),
          .saturated = ran > 0.9 * share_,
          .bytes_per_second = sent,
          .link_bytes_per_second = stated_};
}

}  // namespace convoy::testing
