#include "tools/check/rate_checker.h"

#include <fmt/format.h>

#include <cmath>

namespace convoy::check {
namespace {

constexpr double kLargestError = kRateTolerance + 1e-12;

}  // namespace

void RateChecker::start_run(Duration time, SpeedPercent speed) {
  end_run(time);
  micros_per_frame_ = 1e6 / nominal_frames_per_second(speed);
}

void RateChecker::end_run(Duration time) {
  close_windows(time, /*at_frame=*/false);
  // The run's last 10 s start at no frame.
  if (has_whole_window_ && !open_.empty()) {
    judge_window(time - kRateWindow, time, 0, std::max(count_error(open_.size()), 0.0));
  }
  file_episode();
  has_whole_window_ = false;
  micros_per_frame_ = 0;
  last_.reset();
  open_.set_capacity(0);
  recoveries_.clear();
}

void RateChecker::on_frame(Duration time) {
  if (micros_per_frame_ == 0) return;
  close_windows(time, /*at_frame=*/true);
  last_ = time;
  if (open_.full()) open_.set_capacity(open_.capacity() + 288);
  open_.push_back(static_cast<std::uint32_t>(time.count()));
}

void RateChecker::on_recovery(Duration time) {
  if (micros_per_frame_ != 0) recoveries_.push_back(time);
}

void RateChecker::close_windows(Duration time, bool at_frame) {
  // A window that ends with a silence is filed with it.
  check_silence(time);
  for (; !open_.empty() && time - oldest_open() >= kRateWindow; open_.pop_front()) {
    has_whole_window_ = true;
    const Duration start = oldest_open();
    const std::size_t frames = open_.size();
    const double pace = static_cast<double>(frames) * micros_per_frame_ /
                        static_cast<double>((time - start).count());
    // Frames that come exactly 10 s later belong to the window that starts just after.
    const double fewest = time - start > kRateWindow ? std::min(count_error(frames - 1), 0.0) : 0;
    const double most = count_error(frames);
    judge_window(start, time, at_frame ? pace - 1 : 0, most > -fewest ? most : fewest);
  }
}

Duration RateChecker::oldest_open() const {
  const Duration last = last_.value_or(Duration{});
  return last - Duration(static_cast<std::uint32_t>(last.count()) - open_.front());
}

double RateChecker::count_error(std::size_t frames) const {
  return static_cast<double>(frames) * micros_per_frame_ / kRateWindow.count() - 1;
}

void RateChecker::judge_window(Duration start, Duration end, double pace_error,
                               double count_error) {
  if (!recoveries_.empty()) pass_recoveries(start);
  const double error = std::max(std::abs(pace_error), std::abs(count_error));
  Findings& findings = witness_.findings;
  (place_ == Place::kSocket ? findings.socket_rate_error : findings.screen_rate_error)
      .raise(end, static_cast<std::int64_t>(1e6 * error));
  if (error > kLargestError) {
    Episode& episode = episode_for(start, end, std::max(pace_error, count_error) > kLargestError);
    if (std::abs(pace_error) > std::abs(episode.worst_pace)) episode.worst_pace = pace_error;
    if (std::abs(count_error) > std::abs(episode.worst_count)) episode.worst_count = count_error;
  } else if (episode_ && start >= episode_->first_end) {
    file_episode();
  }
}

void RateChecker::check_silence(Duration time) {
  if (!last_ || time - *last_ <= kSilence) return;
  if (const double error = count_error(open_.size()); error > kLargestError) {
    judge_window(oldest_open(), *last_, 0, error);
  }
  pass_recoveries(*last_);
  Episode& episode = episode_for(*last_, *last_ + kSilence, /*overfull=*/false);
  episode.silence = std::max(episode.silence, time - *last_);
  // The windows across a silence have nothing more to add.
  open_.clear();
  file_episode();
}

void RateChecker::pass_recoveries(Duration start) {
  while (!recoveries_.empty() && recoveries_.front() <= start) {
    file_episode();
    last_passed_recovery_ = recoveries_.front();
    recoveries_.erase(recoveries_.begin());
  }
}

RateChecker::Episode& RateChecker::episode_for(Duration start, Duration end, bool overfull) {
  if (episode_ && (episode_->overfull != overfull || start >= episode_->first_end ||
                   start - episode_->last_start > kSilence)) {
    file_episode();
  }
  if (!episode_) episode_ = Episode{.first_start = start, .first_end = end, .overfull = overfull};
  episode_->last_start = start;
  return *episode_;
}

void RateChecker::file_episode() {
  if (!episode_) return;
  const Episode episode = *episode_;
  episode_.reset();
  std::string what =
      episode.silence > 0s
          ? fmt::format("no frame {} for {:.3f} s", name_of(place_), to_seconds(episode.silence))
          : fmt::format(
                "{:+.2f}% from nominal {} by pace and {:+.1f}% by count, in windows that end from "
                "{:.3f} s on",
                100 * episode.worst_pace, name_of(place_), 100 * episode.worst_count,
                to_seconds(episode.first_end));
  // Every window in it must span a failure or the recovery from one. A failure from before the last
  // recovery is spent, unless that was made of frames in flight: then another outage followed, or
  // the node that sent them had just failed.
  const bool lost_again = !recoveries_.empty();
  const Duration spent = last_passed_recovery_ - (lost_again ? kInFlight : kLastHop);
  const Duration from = std::max(episode.first_start - kRecoveryLimit, spent);
  const Duration served_since =
      std::max(from - kRecoveryLimit, lost_again ? 0us : last_passed_recovery_ + 1us);
  Violation violation = witness_.describe(Promise::kRate, episode.last_start, std::move(what));
  violation.on_screen = place_ == Place::kScreen;
  std::vector<Service> services = witness_.services_since(served_since);
  // The edge sets the schedule, so a stream server's failure is no excuse for too many frames.
  if (episode.overfull) {
    for (Service& service : services) service.stream_server.clear();
  }
  witness_.findings.add(
      Suspicion{.violation = std::move(violation),
                .from = from,
                .to = episode.first_end,
                .services = std::move(services),
                .slide = std::max(episode.last_start - kRecoveryLimit - from, Duration{})});
}

}  // namespace convoy::check
