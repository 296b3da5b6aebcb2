#include "roles/edge/admission/waiting_list.h"

#include <algorithm>
#include <utility>

#include "base/core/promises.h"

namespace convoy {
namespace {

// Their requests take about half of a round.
constexpr std::ptrdiff_t kMostCalls = 400;

}  // namespace

void WaitingList::forget(LinkId link) {
  if (const auto entry = waiting_.extract(link); entry && entry.mapped().since <= counted_until_)
    --counted_;
}

void WaitingList::call_some(Time now, bool has_time) {
  // Many leave straight after a refusal, with room or without.
  counted_until_ = now - promise::kStart;
  const std::ptrdiff_t count = std::ranges::count_if(
      waiting_, [this](const auto& each) { return each.second.since <= counted_until_; });
  const std::ptrdiff_t left = std::exchange(counted_, count) - count;
  if (!has_time) return;
  auto next = waiting_.upper_bound(last_called_);
  for (auto calls = std::min({2 * left, count, kMostCalls}); calls > 0; --calls, ++next) {
    if (next == waiting_.end()) next = waiting_.begin();
    last_called_ = next->first;
    sender_.tell(now, *next->second.viewer, wire::AskAgain{});
  }
}

}  // namespace convoy
