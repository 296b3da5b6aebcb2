#include "roles/edge/moves/mover.h"

#include <algorithm>

namespace convoy {
namespace {

// Each move costs the other edge a handshake, and both edges a slot until the switch.
constexpr std::size_t kDrainedPerSecond = 500;
constexpr std::size_t kMovedPerSecond = 100;
// A sick edge is named within 10 s. Its offers, and a second for any that its stalls spoil, must
// have been taken up after 20.
constexpr Duration kSickDrain = 10s - 2 * Mover::kOfferLife;
// By then the map shows a crash or a herd that put a stream where it is.
constexpr Duration kYoungestToMove = 3s;
// A move saves one stream at most, which is not worth more handshakes than this.
constexpr std::size_t kLargestStray = 8;
constexpr Duration kLongestBackOff = 60s;

}  // namespace

void Mover::begin_round(Time now, const Orders& orders) {
  const std::size_t left = std::min(orders_.surplus, orders.surplus);
  // A crowded edge was still sent viewers while the map that relieves it was on its way.
  newest_ = orders.surplus > 0 ? kYoungestToMove : now - round_;
  round_ = now;
  orders_ = orders;
  if (most_severed_ == 0) severed_at_ = now;
  most_severed_ = orders.severed > 0 ? std::max(most_severed_, orders.severed) : 0;
  most_sick_ = orders.sick > 0 ? std::max(most_sick_, orders.sick) : 0;
  // The director's figure still counts those who are on offer.
  if (now < surplus_known_from_) orders_.surplus = left;
}

std::size_t Mover::viewers_to_offer(const Candidate& stream) const {
  if (orders_.stranded) return stream.viewers;
  if (paced_until_ >= next_round()) return 0;
  if (orders_.draining || orders_.severed > 0) return stream.viewers;
  // Those who have been moved once, perhaps because they were shed, are never handed back.
  if (stream.moved_here || round_ < backed_off_until_ || stream.age < kYoungestToMove) return 0;
  // One who is alone in a quiet lecture has nobody to meet, and goes home at their next request.
  const bool pays =
      stream.stray && stream.viewers <= kLargestStray && (stream.placed || stream.viewers > 1);
  return pays ? stream.viewers : std::min({stream.viewers, orders_.surplus, kMovedPerSecond});
}

void Mover::on_offer(std::size_t viewers) {
  if (orders_.stranded) return;
  if (orders_.surplus > 0 && round_ >= surplus_known_from_)
    surplus_known_from_ = round_ + 2 * kOfferLife;
  orders_.surplus -= std::min(orders_.surplus, viewers);
  paced_until_ = std::max(paced_until_, round_) + time_to_offer(viewers);
}

bool Mover::awaits_turn(std::uint64_t hash) const {
  return most_severed_ > 0 && next_round() <= severed_at_ + time_to_offer(hash % most_severed_);
}

Duration Mover::time_to_offer(std::size_t viewers) const {
  const std::size_t rate = std::max<std::size_t>(
      {orders_.draining || orders_.severed > 0 ? kDrainedPerSecond : kMovedPerSecond,
       most_severed_ * 1s / (2 * kOfferLife), most_sick_ * 1s / kSickDrain});
  return from_seconds(static_cast<double>(viewers) / static_cast<double>(rate));
}

void Mover::on_outcome(Time now, bool went) {
  back_off_ = went ? 0s : std::clamp(2 * back_off_, kOfferLife, kLongestBackOff);
  backed_off_until_ = now + back_off_;
}

}  // namespace convoy
