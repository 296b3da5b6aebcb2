// A replica's side of the format gate (format_gate.h).

#include <spdlog/spdlog.h>

#include "base/core/complaints.h"
#include "roles/store/replica.h"

namespace convoy::store {

// A disk that is new or salvaged has the present format on nobody's word, so it tells nothing.
bool Replica::has_raised_format() const { return !disk_.awaits_format() && keeper_.has_served(); }

void Replica::raise_format() {
  if (!disk_.awaits_format() || disk_failed_ || std::exchange(raising_format_, true)) return;
  disk_.raise_format([this](Time now, bool saved) {
    raising_format_ = false;
    on_saved(now, saved);
  });
}

Task<> Replica::await_format(Time now) {
  if (now >= next_format_complaint_) {
    next_format_complaint_ = now + kComplaintPeriod;
    spdlog::warn(
        "store: nothing is saved until every replica runs this release, and you have run "
        "`convoy positions raise-format`");
  }
  const auto shows_raise = [this](const Caller::Replies& replies) {
    return std::ranges::any_of(replies, [this](const auto& reply) {
      return reply.second.store() == layout().store && reply.second.status().raised_format();
    });
  };
  const Caller::Replies replies =
      co_await caller_.ask_all(now, layout().addresses(), pb::Request(), shows_raise);
  if (shows_raise(replies)) raise_format();
}

}  // namespace convoy::store
