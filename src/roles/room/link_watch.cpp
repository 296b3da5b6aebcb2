#include "roles/room/link_watch.h"

#include <algorithm>

#include "protocol/routing/hashing.h"

namespace convoy {
namespace {

constexpr std::size_t kSample = 64;

}  // namespace

void LinkWatch::offer(Time now, LinkId link) {
  const std::uint64_t key = mix(link, 0);
  if (sample_.contains(key) || (sample_.size() == kSample && key > sample_.rbegin()->first)) return;
  if (const auto path = network_.path(link)) sample_.emplace(key, Link{link, {now, *path}});
  if (sample_.size() > kSample) sample_.erase(std::prev(sample_.end()));
}

void LinkWatch::drop(LinkId link) { sample_.erase(mix(link, 0)); }

void LinkWatch::look(Time now) {
  last_look_ = now;
  bool shared = true;
  for (auto next = sample_.begin(); next != sample_.end();) {
    auto& [id, lag] = next->second;
    const std::optional<PathState> path = network_.path(id);
    if (!path) {
      next = sample_.erase(next);
      continue;
    }
    bytes_.sent +=
        static_cast<double>(handed_over(*path)) - static_cast<double>(handed_over(lag.last()));
    bytes_.delivered +=
        static_cast<double>(path->acknowledged_bytes - lag.last().acknowledged_bytes);
    lag.look(now, *path, tolerance_.delay);
    shared = shared && !lag.undisturbed(now);
    ++next;
  }
  delayed_ = shared && sample_.size() >= tolerance_.least_links && most(&LinkLag::delayed);
  queueing_ = delayed_ && most(&LinkLag::falling_behind);
}

bool LinkWatch::most(bool (LinkLag::*are)(Time) const) const {
  return 2 * std::ranges::count_if(
                 sample_, [&](const auto& entry) { return (entry.second.lag.*are)(last_look_); }) >
         std::ssize(sample_);
}

double LinkWatch::share_silent_for(Duration silence) const {
  if (sample_.size() < tolerance_.least_links) return 0;
  const auto silent = std::ranges::count_if(
      sample_, [&](const auto& entry) { return entry.second.lag.silence(last_look_) > silence; });
  return static_cast<double>(silent) / static_cast<double>(sample_.size());
}

}  // namespace convoy
