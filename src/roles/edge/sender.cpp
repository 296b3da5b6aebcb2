#include "roles/edge/sender.h"

#include <utility>

#include "base/core/promises.h"

namespace convoy {
namespace {

// Any link's queue holds a burst this long, and no player takes it for a delay.
constexpr Duration kBurst = promise::kLateFrame / 2;

}  // namespace

bool Sender::spreads(double bytes) const { return bytes >= link_rate_ * to_seconds(kBurst); }

void Sender::send(Time now, Viewer& viewer, Encoding encoding, const Bytes& message,
                  double behind_bytes) {
  if (viewer.rider) send(now, viewer, Encoding::kText, std::exchange(viewer.rider, nullptr));
  viewer.last_sent = now;
  ++stats_.messages_sent;
  stats_.bytes_sent += message->size();
  if (const auto earlier = waiting_.extract(viewer.link))
    network_.send(viewer.link, earlier.mapped().encoding, earlier.mapped().message);
  if (!spreads(behind_bytes)) return network_.send(viewer.link, encoding, message);
  const Duration wait = std::min(from_seconds(behind_bytes / link_rate_), promise::kCoveredDelay);
  Waiting& waiting = waiting_[viewer.link] = {kNever, encoding, message};
  turns_.bring_forward(waiting.due, now + wait / kBurst * kBurst, viewer.link);
}

void Sender::tell(Time now, Viewer& viewer, const wire::EdgeMessage& message) {
  if (observer_ != nullptr) observer_->on_told(now, viewer, message);
  send(now, viewer, Encoding::kText, make_bytes(wire::encode(message)));
}

void Sender::tell_with_next(Time now, Viewer& viewer, const wire::EdgeMessage& message) {
  if (!crowded_ || viewer.rider || viewer.state() != Viewer::State::kMember)
    return tell(now, viewer, message);
  viewer.rider = make_bytes(wire::encode(message));
}

void Sender::tell_all(Time now, const std::vector<Viewer*>& viewers,
                      const wire::EdgeMessage& message) {
  const Bytes text = make_bytes(wire::encode(message));
  for (Viewer* viewer : viewers) send(now, *viewer, Encoding::kText, text);
}

Time Sender::poll(Time now) {
  while (const auto turn = turns_.pop_due(now)) {
    const auto found = waiting_.find(turn->second);
    if (found == waiting_.end() || found->second.due != turn->first) continue;
    network_.send(found->first, found->second.encoding, found->second.message);
    waiting_.erase(found);
  }
  return turns_.next();
}

}  // namespace convoy
