#include "roles/edge/streams/pacer.h"

#include <utility>

#include "base/core/promises.h"

namespace convoy {
namespace {

// Any link's queue holds a burst this long, and no player takes it for a delay.
constexpr Duration kBurst = promise::kLateFrame / 2;

}  // namespace

double Pacer::burst_bytes() const { return debt_.link_rate() * to_seconds(kBurst); }

bool Pacer::link_is_free(Time now) {
  if (now > given_at_) {
    const double rate = debt_.link_rate();
    // A link that was given more than it could carry in the longest wait has dropped the rest, or
    // is faster than stated.
    given_bytes_ = std::clamp(given_bytes_ - rate * to_seconds(now - std::exchange(given_at_, now)),
                              0.0, rate * to_seconds(promise::kCoveredDelay));
  }
  return given_bytes_ < burst_bytes();
}

// Headers are left out: they add little to the queue, and a guess that is too high idles the link.
void Pacer::transmit(LinkId link, const Bytes& frames) {
  given_bytes_ += static_cast<double>(frames->size());
  network_.send(link, Encoding::kBinary, frames);
}

void Pacer::send(Time now, LinkId link, const Bytes& frames, Priority priority) {
  if (waiting_.empty() && link_is_free(now)) return transmit(link, frames);
  const auto [entry, first] = waiting_.try_emplace(link, Waiting{now});
  entry->second.messages.push_back(frames);
  if (first) turns_[static_cast<std::size_t>(priority)].push_back({now, link});
}

void Pacer::flush(LinkId link) {
  const auto found = waiting_.find(link);
  if (found == waiting_.end()) return;
  for (const Bytes& frames : found->second.messages) transmit(link, frames);
  waiting_.erase(found);
}

Time Pacer::poll(Time now) {
  for (std::deque<Turn>& turns : turns_) {
    for (; !turns.empty(); turns.pop_front()) {
      const auto [since, link] = turns.front();
      const auto found = waiting_.find(link);
      if (found == waiting_.end() || found->second.since != since) continue;
      if (!link_is_free(now) && now - since < promise::kCoveredDelay) break;
      flush(link);
    }
  }
  return waiting_.empty() ? kNever : now + kBurst / 2;
}

}  // namespace convoy
