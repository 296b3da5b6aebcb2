#include "tools/player/splice.h"

#include <utility>

namespace convoy::player {
namespace {
constexpr std::size_t kMostEarlyMessages = 100;
// One late answer spoils two: its own, and the next by the guess that it leaves.
constexpr int kMostTries = 5;
}  // namespace

void Splice::on_offer(Time now, const wire::Handover& offer) {
  due_ = now + offer.due_in;
  offers_delay_ = context_.path.delay();
  tries_ = 0;
}

Duration Splice::on_open(Time now) {
  // A delay that held up the offer, and is over, will not hold up the frame.
  const Duration over = offers_delay_ - context_.path.delay();
  if (tries_++ == 0 && over > promise::kLateFrame) due_ -= over;
  opened_at_ = now;
  return due_ - now - context_.round_trip - timing::kHandoverEarly;
}

bool Splice::schedules_agree(Time now, const wire::Admitted& admitted) {
  const Duration step_back = now + admitted.due_in - due_;
  if (step_back <= timing::kLargestStepBack && -step_back <= timing::kLargestStepForward)
    return true;
  // The guess at the round trip was wrong.
  context_.round_trip = now - opened_at_;
  return false;
}

bool Splice::may_ask_again(Time now) const {
  return tries_ < kMostTries && now + context_.round_trip + timing::kHandoverEarly < due_;
}

void Splice::begin(Time now, std::unique_ptr<EdgeLink> old_link, Frame boundary) {
  old_link_ = std::move(old_link);
  boundary_ = boundary;
  old_link_->send(now, wire::Halt{boundary});
}

void Splice::trim(wire::Frames& frames) const {
  const Frame wanted = boundary_ - std::min(frames.first, boundary_);
  frames.payloads.resize(std::min<std::size_t>(frames.payloads.size(), wanted));
}

bool Splice::hold_back(Early message) {
  early_.push_back(std::move(message));
  return early_.size() <= kMostEarlyMessages;
}

std::vector<Splice::Early> Splice::end() {
  old_link_.reset();
  return std::exchange(early_, {});
}

}  // namespace convoy::player
