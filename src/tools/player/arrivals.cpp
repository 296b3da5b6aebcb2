#include "tools/player/arrivals.h"

#include <boost/container/small_vector.hpp>
#include <utility>

#include "tools/player/timing.h"

namespace convoy::player {

void Arrivals::on_admitted(Time now, const wire::Admitted& admitted, bool goes_on) {
  request_ = admitted.request;
  quickest_ = quickest_before_ = Duration::max();
  transits_ = 0;
  note_transit(now, admitted.stamp);
  if (!goes_on) recent_.clear();
  for (Arrival& arrival : recent_) arrival.transit.reset();
  unjudged_ = recent_.size();
  judge_at_ = goes_on ? now : now + timing::kReportEvery;
  judged_by_ = Duration::min();
  first_report_ = true;
}

void Arrivals::renumber(std::int64_t by) {
  for (Arrival& arrival : recent_) arrival.first += by;
}

std::vector<wire::Late> Arrivals::take_holds(Time now, SpeedPercent speed) const {
  std::vector<wire::Late> holds;
  for (const Arrival& arrival : recent_) {
    const Duration left = arrival.at + promise::kRateWindow - now;
    if (left <= 0s) continue;
    if (holds.empty() || holds.back().hold.size() == wire::Late::kMostFrames) holds.emplace_back();
    holds.back().hold.push_back(
        std::max<std::int64_t>(arrival.first + promise::most_frames_in_window(speed), 0));
    holds.back().hold_for.emplace_back(std::chrono::floor<std::chrono::milliseconds>(left) + 1ms);
  }
  return holds;
}

Duration Arrivals::note_transit(Time now, wire::Stamp stamp) {
  // Forgetting follows two clocks that drift apart.
  if (now >= spell_end_) {
    spell_end_ = now + promise::kRateWindow;
    quickest_before_ = std::exchange(quickest_, Duration::max());
  }
  const Duration transit = now - wire::time_of_stamp(stamp);
  quickest_ = std::min(quickest_, transit);
  ++transits_;
  return transit;
}

std::optional<Duration> Arrivals::on_frames(Time now, const wire::Frames& frames, bool own) {
  if (!frames.stamp) return std::nullopt;
  Arrival& arrival = recent_.emplace_back(Arrival{now, frames.first});
  ++unjudged_;
  if (!own) return std::nullopt;
  const Duration transit = note_transit(now, *frames.stamp);
  if (!frames.apart) arrival.transit = transit;
  arrival.delay = transit - std::min(quickest_, quickest_before_);
  return arrival.delay;
}

// A queue that never empties hides the quickest transit, but its length wavers.
Duration Arrivals::doubt() const {
  boost::container::small_vector<Duration, 128> delays;
  for (const Arrival& arrival : recent_) delays.push_back(arrival.delay);
  const auto median = delays.begin() + std::ssize(delays) / 2;
  std::ranges::nth_element(delays, median);
  const Duration usual = delays.empty() ? 0s : *median;
  // What is beyond the brake's own doubt counts twice, as the median of a queue wavers too.
  const Duration wavering = usual + std::max<Duration>(usual - promise::kQuickestPathDoubt, 0s);
  return std::clamp(wavering, timing::kMostDoubt / transits_, timing::kMostDoubt);
}

std::vector<wire::Late> Arrivals::take_reports(Time now) {
  std::vector<wire::Late> reports;
  if (now < judge_at_) return reports;
  judge_at_ = now + timing::kReportEvery;
  const Duration quickest = std::min(quickest_, quickest_before_) - doubt();
  Duration worst{};
  Time burst_began = Time::min();
  // A queue that has drained hid how late the earlier ones were, so they are judged again.
  const bool drained = quickest + promise::kQuickestPathDoubt < judged_by_;
  judged_by_ = drained ? quickest : std::max(judged_by_, quickest);
  const auto fresh = recent_.end() - std::exchange(unjudged_, 0);
  for (auto each = drained ? recent_.begin() : fresh; each != recent_.end(); ++each) {
    if (each->transit) {
      if (*each->transit - quickest <= promise::kLateFrame) continue;
      if (each >= fresh) worst = std::max(worst, *each->transit - quickest);
    }
    if (each->first < 0) continue;
    const wire::Stamp stamp = wire::stamp_of(std::max(each->at - quickest, Time{})) + 1;
    if (each->at - timing::kBurst <= burst_began) {
      reports.back().stamps.back() = stamp;
      continue;
    }
    burst_began = each->at;
    if (reports.empty() || reports.back().frames.size() == wire::Late::kMostFrames) {
      reports.push_back({.request = request_});
    }
    reports.back().frames.push_back(each->first);
    reports.back().stamps.push_back(stamp);
  }
  if (reports.empty() && worst > 0s) reports.push_back({.request = request_});
  if (!reports.empty()) reports.front().worst = worst;
  std::erase_if(losses_, [now](Time loss) { return loss < now - 2 * wire::kRoughSpell; });
  if (std::exchange(first_report_, false) && !losses_.empty()) {
    if (reports.empty()) reports.push_back({.request = request_});
    for (const Time loss : losses_) reports.front().losses_ago.push_back(now - loss);
  }
  if (worst >= wire::kDelayOfALoss) losses_.push_back(now);
  if (losses_.size() > 2) losses_.erase(losses_.begin());
  while (!recent_.empty() && recent_.front().at < now - promise::kRateWindow) recent_.pop_front();
  return reports;
}

}  // namespace convoy::player
