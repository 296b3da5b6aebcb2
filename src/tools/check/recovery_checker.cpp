#include "tools/check/recovery_checker.h"

#include <fmt/format.h>

namespace convoy::check {

void RecoveryChecker::on_lost(Duration time, Duration last_frame, std::string_view cause,
                              std::optional<Frame> screen) {
  const bool silence = cause == "silent" || cause == "silence";
  if (!pending_) {
    pending_ = std::make_unique<Pending>();
    pending_->outage.where = witness_.describe(Promise::kResume, last_frame, std::string(cause));
    pending_->outage.noticed = time;
    pending_->place = screen;
    pending_->only_doubted = silence;
  }
  // If frames came and stopped again before any was shown, the outage goes on.
  pending_->awaits_screen = false;
  pending_->only_interrupted &= cause == "interrupted";
  if (silence) return;
  pending_->only_doubted = false;
  pending_->awaits_source = cause == "interrupted";
}

void RecoveryChecker::on_new_source() {
  if (pending_) pending_->awaits_source = false;
}

void RecoveryChecker::waive_place() {
  if (pending_) pending_->place.reset();
}

void RecoveryChecker::on_no_quorum(std::optional<Frame> acknowledged) {
  if (awaits_socket() || (pending_ && !acknowledged)) pending_->outage.told_no_quorum = true;
}

void RecoveryChecker::on_rewound(Duration time, Frame frame, std::optional<Frame> acknowledged) {
  ++witness_.findings.rewinds;
  waive_place();
  on_new_source();
  if (!acknowledged) {
    witness_.violation(Promise::kResume, time,
                       fmt::format("sent back to frame {}, with no acknowledged position", frame));
  } else if (frame > *acknowledged) {
    witness_.violation(Promise::kResume, time,
                       fmt::format("sent back to frame {}, past the acknowledged position {}",
                                   frame, *acknowledged));
  }
  witness_.suspicion(Promise::kOrder, time, fmt::format("sent back to frame {}", frame),
                     (pending_ ? pending_->outage.where.time : time) - kRecoveryLimit, time,
                     NoQuorum::kNeededToo);
}

void RecoveryChecker::on_received(Duration time, bool out_of_video,
                                  std::optional<Frame> acknowledged) {
  if (out_of_video) {
    pending_->awaits_screen = true;
    // With no quorum, a viewer who has stalled must go back, if they have a place to go to.
    if (acknowledged) pending_->outage.told_no_quorum = false;
  } else {
    // A doubted edge that speaks again is judged on the screen, which has not stopped.
    go_on(time, pending_->only_doubted ? std::nullopt : pending_->place, acknowledged);
  }
}

void RecoveryChecker::on_shown(Duration time, Frame frame, std::optional<Frame> acknowledged) {
  go_on(time, pending_->place ? std::optional(frame) : std::nullopt, acknowledged);
}

void RecoveryChecker::go_on(Duration time, std::optional<Frame> place,
                            std::optional<Frame> acknowledged) {
  if (place && acknowledged < place) {
    pending_->outage.unsaved =
        fmt::format("went on from frame {} after a failure, with the acknowledged position {}",
                    *place, acknowledged ? std::to_string(*acknowledged) : "missing");
  }
  pending_->outage.continued = true;
  abandon(time);
}

void RecoveryChecker::end(Outage& outage, Duration time) const {
  outage.ended = time;
  outage.services = witness_.services_since(outage.where.time - kRecoveryLimit);
}

void RecoveryChecker::abandon(Duration time) {
  if (!pending_) return;
  end(pending_->outage, time);
  witness_.findings.add(std::move(pending_->outage));
  pending_.reset();
}

void RecoveryChecker::on_left_to_buffer(Duration time) {
  if (!pending_) return;
  stop_watching_screen();
  left_to_buffer_ = std::make_unique<Outage>(std::move(pending_->outage));
  pending_.reset();
  end(*left_to_buffer_, time);
}

void RecoveryChecker::watch_screen(Duration time, bool stalled) {
  if (!left_to_buffer_) return;
  if (stalled) end(*left_to_buffer_, time);
  if (stalled || time - left_to_buffer_->noticed > kRecoveryLimit) stop_watching_screen();
}

void RecoveryChecker::stop_watching_screen() {
  if (!left_to_buffer_) return;
  witness_.findings.add(std::move(*left_to_buffer_));
  left_to_buffer_.reset();
}

}  // namespace convoy::check
