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

Time EdgeWatch::silence_deadline(const EdgeLink& link, bool flowing) const {
  const Time usual =
      std::max(link.silent_at(context_.path.silence_limit(link.gap())), link.overdue_at()) +
      doubts_in_a_row_ * timing::kSilence;
  const bool patient = flowing && link.heard() + promise::kRecovery < patient_until_;
  return patient ? std::max(usual, link.silent_at(timing::kPatientBeat + timing::kSilence)) : usual;
}

Time EdgeWatch::doubt_deadline(const EdgeLink& link, bool flowing) const {
  if (doubted_) return kNever;
  return std::min(silence_deadline(link, flowing),
                  after(flowing ? first_frame_due_ : kNever, first_frame_hedge_));
}

// Most screens will stall, so they have two thirds of the time.
Time EdgeWatch::standby_deadline(const EdgeLink& link, bool flowing, bool will_stall) const {
  if (standby_due_ == kNever || standing_by_ || !flowing) return standby_due_;
  const Duration lead = will_stall ? timing::kStandbyLead - 2 * turn_ : turn_;
  return std::min(standby_due_, silence_deadline(link, flowing) - lead);
}

// The wait keeps a herd's standbys apart from its arrival, and from each other.
void EdgeWatch::want_standby(Time now, bool wanted) {
  if (!wanted) standby_due_ = kNever;
  if (!wanted || (standby_due_ != kNever && standby_due_ > now + timing::kBeat)) return;
  standby_due_ = now + random_between(context_.random, timing::kBeat, timing::kStandbyBeat);
  turn_ = random_between(context_.random, 0s, timing::kStandbyLead / 3);
}

void EdgeWatch::on_standing_by(Time now) {
  standing_by_ = true;
  if (standby_due_ <= now) standby_due_ = now + timing::kStandbyBeat;
}

void EdgeWatch::on_save_sent(Time now, std::uint64_t sequence) {
  save_sent_ = std::min(save_sent_, now);
  last_save_ = sequence;
}

void EdgeWatch::on_save_answered(Time now, std::uint64_t sequence) {
  if (save_sent_ != kNever) save_sent_ = sequence < last_save_ ? now : kNever;
}

void EdgeWatch::expect_first_frame(Time now, Time due, Time answer_by) {
  using timing::kHedge;
  admitted_ = now;
  // The edge hears, and may have only just woken to find the save.
  if (save_sent_ != kNever) save_sent_ = now;
  first_frame_due_ = doubts_in_a_row_ == 0 ? due : kNever;
  if (first_frame_due_ == kNever) return;
  // It shares what is left of the action's time with a rival, unless none could answer in that.
  const Duration left = answer_by - due - context_.handshake_time();
  first_frame_hedge_ = left < kHedge / 4 ? kHedge : std::clamp(left / 2, kHedge / 4, kHedge);
}

void EdgeWatch::on_lead_in(Time now) {
  backlog_until_ = now + kLeadInSlack * (now - admitted_);
  first_frame_due_ = std::max(first_frame_due_, backlog_until_);
}

void EdgeWatch::on_frames() {
  first_frame_due_ = kNever;
  patient_until_ = Time::min();
  doubts_in_a_row_ = 0;
}

void EdgeWatch::doubt() {
  doubted_ = true;
  ++doubts_in_a_row_;
  first_frame_due_ = save_sent_ = kNever;
}

void EdgeWatch::on_link_changed() {
  standing_by_ = doubted_ = expects_answer_ = false;
  backlog_until_ = patient_until_ = Time::min();
  save_sent_ = kNever;
}

void EdgeWatch::excuse_silence(Time now) {
  if (save_sent_ != kNever) save_sent_ = now;
  first_frame_due_ = std::max(first_frame_due_, now);
}

}  // namespace convoy::player
