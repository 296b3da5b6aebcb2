#include "tools/player/edge_watch.h"

namespace convoy::player {
namespace {
// The next part of a lead-in may take this many times as long as all before it.
constexpr int kLeadInSlack = 4;
}  // namespace

Time EdgeWatch::after(Time since, Duration limit) const {
  return since == kNever ? kNever : since + limit + context_.reading_lag;
}

Time EdgeWatch::loss_deadline(const EdgeLink& link) const {
  return std::min(
      link.silent_at(timing::kIdleSilence),
      std::max(after(save_sent_, timing::kSaveAnswer + context_.path.delay()), backlog_until_));
}

Time EdgeWatch::doubt_deadline(const EdgeLink& link, bool flowing) const {
  if (doubted_) return kNever;
  const Time silent = std::max(link.silent_at(context_.path.silence_limit()), link.overdue_at());
  return std::min(silent + doubts_in_a_row_ * timing::kSilence,
                  after(flowing ? first_frame_due_ : kNever, first_frame_hedge()));
}

// A distant viewer must ask sooner for a rival to answer in time, unless none could.
Duration EdgeWatch::first_frame_hedge() const {
  const Duration left =
      timing::kAnswerBy - context_.round_trip - context_.handshake_time() - wire::kShortestAnswer;
  return left < timing::kHedge / 4 ? timing::kHedge : std::min(left, timing::kHedge);
}

void EdgeWatch::expect_first_frame(Time now, Time due) {
  admitted_ = now;
  first_frame_due_ = doubts_in_a_row_ == 0 ? due : kNever;
}

void EdgeWatch::on_lead_in(Time now) {
  backlog_until_ = now + kLeadInSlack * (now - admitted_);
  first_frame_due_ = std::max(first_frame_due_, backlog_until_);
}

void EdgeWatch::on_frames() {
  first_frame_due_ = kNever;
  doubts_in_a_row_ = 0;
}

void EdgeWatch::doubt() {
  doubted_ = true;
  ++doubts_in_a_row_;
  first_frame_due_ = save_sent_ = kNever;
}

void EdgeWatch::on_link_changed() {
  doubted_ = expects_answer_ = false;
  backlog_until_ = Time::min();
  save_sent_ = kNever;
}

void EdgeWatch::excuse_silence(Time now) {
  if (save_sent_ != kNever) save_sent_ = now;
  first_frame_due_ = std::max(first_frame_due_, now);
}

}  // namespace convoy::player
