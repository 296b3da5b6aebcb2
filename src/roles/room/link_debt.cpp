#include "roles/room/link_debt.h"

#include <cmath>
#include <utility>

#include "base/core/promises.h"
#include "roles/room/work.h"

namespace convoy {
namespace {

// What a link has left when owed demand has taken all that it may.
constexpr double kLeastSpareShare = 0.075;

}  // namespace

double Copies::key_frame_bytes() const {
  if (lecture.largest_frame_bytes == 0) return 0;
  return bytes_on_link(lecture.largest_frame_bytes) * static_cast<double>(viewers);
}

double Copies::usual_key_frame_bytes() const {
  const Work copy = work_of_sending(lecture, speed);
  const double booked = copy.bytes / copy.frames * lecture.key_interval;
  return std::min(key_frame_bytes(), booked * static_cast<double>(viewers));
}

double Copies::steady_bytes() const {
  const Work copy = work_of_sending(lecture, speed);
  const double key_frames = key_frame_bytes() * copy.frames / lecture.key_interval;
  return std::max(copy.bytes * static_cast<double>(viewers) - key_frames, 0.0);
}

void LinkDebt::set_rates(double link, double steady, double booked) {
  link_rate_ = link;
  steady_rate_ = steady;
  booked_rate_ = booked;
}

double LinkDebt::spare_rate() const {
  return std::max(link_rate_ - steady_rate_, kLeastSpareShare * link_rate_);
}

void LinkDebt::pay_until(Time now) {
  if (now <= now_) return;
  owed_ = std::max(owed_ - spare_rate() * to_seconds(now - std::exchange(now_, now)), 0.0);
  while (!key_frames_.empty() && key_frames_.begin()->first <= now)
    owed_ += key_frames_.extract(key_frames_.begin()).mapped();
}

bool LinkDebt::counts(const Copies& copies) const {
  return std::isfinite(link_rate_) && copies.lecture.largest_frame_bytes > 0;
}

LinkDebt::KeyFrame LinkDebt::key_frame(const Copies& copies, int later) {
  const double interval = copies.lecture.key_interval;
  return {copies.lecture.largest_frame_bytes,
          std::llround((std::ceil(copies.position / interval) + later) * interval)};
}

Time LinkDebt::due(const Copies& copies, int later) const {
  const auto frame = static_cast<double>(key_frame(copies, later).second);
  const Time exact =
      now_ + from_seconds((frame - copies.position) / nominal_frames_per_second(copies.speed));
  // Steps that no player notices bound the work of a question.
  return exact - exact.time_since_epoch() % promise::kLateFrame + promise::kLateFrame;
}

void LinkDebt::add_key_frames(const Copies& copies) {
  if (!counts(copies)) return;
  const double usual = copies.usual_key_frame_bytes();
  const double excess = copies.key_frame_bytes() - usual;
  for (const int later : {0, 1}) {
    const Time when = due(copies, later);
    key_frames_[when] += usual;
    if (excess > 0) excess_[{key_frame(copies, later), when}] += excess;
  }
}

void LinkDebt::forget_key_frames() {
  key_frames_.clear();
  excess_.clear();
}

bool LinkDebt::full() const { return time_for(owed_) > promise::kCoveredDelay; }

bool LinkDebt::full_for(const Copies& copies) const {
  return at_key_frames(copies) > promise::kCoveredDelay;
}

bool LinkDebt::may_gather(const Copies& copies) const {
  return !counts(copies) || at_key_frames(copies) <= time_for((link_rate_ - booked_rate_) *
                                                              to_seconds(promise::kCoveredDelay));
}

bool LinkDebt::has_gap_for(const Copies& copies) const {
  if (!counts(copies)) return true;
  const Time own = due(copies, 0);
  const auto next = key_frames_.upper_bound(own);
  return at_key_frames(copies) < promise::kLateFrame &&
         (next == key_frames_.end() ||
          own + time_for(copies.key_frame_bytes()) - next->first < promise::kLateFrame);
}

Duration LinkDebt::at_key_frames(const Copies& copies) const {
  if (!counts(copies)) return {};
  const Time own = due(copies, 0);
  Time paid = now_ + time_for(owed_);
  auto next = key_frames_.begin();
  for (; next != key_frames_.end() && next->first <= own; ++next)
    paid = std::max(paid, next->first) + time_for(next->second);
  paid = std::max(paid, own);
  Duration most = paid - own;
  for (; next != key_frames_.end() && next->first <= paid; ++next) {
    paid += time_for(next->second);
    most = std::max(most, paid - next->first);
  }
  const KeyFrame frame = key_frame(copies, 0);
  const auto end = excess_.upper_bound({frame, own + promise::kCoveredDelay});
  for (auto same = excess_.lower_bound({frame, own - promise::kCoveredDelay}); same != end; ++same)
    most += time_for(same->second);
  return most;
}

}  // namespace convoy
