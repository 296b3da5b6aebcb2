#include "check/recovery_checker.h"

#include <fmt/format.h>

namespace convoy::check {
namespace {

// Less than this only smooths out jitter: the viewer is stalled at the first missing frame.
constexpr Duration kSomeVideo = 500ms;

std::string in_words(std::optional<Frame> position) {
  return position ? std::to_string(*position) : "none";
}

}  // namespace

void RecoveryChecker::on_lost(Duration time, Duration last_frame, std::string_view cause,
                              std::optional<Frame> screen, Duration buffered) {
  if (pending_) return;
  pending_ = std::make_unique<Pending>(
      Pending{{.where = witness_.describe(Promise::kResume, last_frame, std::string(cause)),
               .noticed = time},
              screen,
              buffered > kSomeVideo});
}

void RecoveryChecker::on_moved() {
  if (pending_) pending_->screen.reset();
}

void RecoveryChecker::on_no_quorum() {
  if (pending_ && pending_->has_video) pending_->screen.reset();
}

void RecoveryChecker::on_rewound(Duration time, Frame frame, std::optional<Frame> acknowledged) {
  ++witness_.findings.rewinds;
  on_moved();
  if (acknowledged && frame > *acknowledged) {
    witness_.violation(Promise::kResume, time,
                       fmt::format("sent back to frame {}, past the acknowledged position {}",
                                   frame, *acknowledged));
  }
  witness_.suspicion(Promise::kOrder, time, fmt::format("sent back to frame {}", frame),
                     (pending_ ? pending_->outage.where.time : time) - kRecoveryLimit, time);
}

void RecoveryChecker::on_frame(Duration time, Frame frame, std::optional<Frame> acknowledged) {
  if (!pending_) return;
  if (const std::optional<Frame> screen = pending_->screen) {
    const Frame place = pending_->has_video ? *screen : frame;
    if (!acknowledged || *acknowledged < place) {
      pending_->outage.unsaved =
          fmt::format("went on from frame {} after a failure, with the acknowledged position {}",
                      place, in_words(acknowledged));
    }
  }
  pending_->outage.continued = true;
  abandon(time);
}

void RecoveryChecker::abandon(Duration time) {
  if (!pending_) return;
  Outage& outage = pending_->outage;
  outage.ended = time;
  outage.services = witness_.services_since(outage.where.time - kRecoveryLimit);
  witness_.findings.add(std::move(outage));
  pending_.reset();
}

}  // namespace convoy::check
