#include "roles/room/room.h"

#include <cmath>
#include <limits>
#include <ranges>
#include <utility>

#include "base/core/promises.h"

namespace convoy {
namespace {

// The rest absorbs the jitter of bursts, and the headers that an interface may not count.
constexpr double kUsableLink = 0.85;
// A core's speed also varies with what its neighbours do, and newcomers need their answers.
constexpr double kUsableProcessor = 0.8;

// It spans a whole batch of frames.
constexpr Duration kReadingTime = 3 * Congestion::kLookEvery;
// Readings are averaged over this many, less the highest, which may hold a stall of the machine.
constexpr std::size_t kReadingsInSpan = 6;
// The best span in these dates from before a failure, for as long as its victims arrive.
constexpr std::size_t kReadingsKept = promise::kRecovery / kReadingTime + kReadingsInSpan;
// An idle node uses about this share, and so little work says as little about its cost.
constexpr double kIdleShare = 0.03;
// From this share on, what was expected has next to no part in the estimate.
constexpr double kTellingShare = 0.3;

// Until it has been measured: with more, the one thread that decides is the busiest.
constexpr double kMostUsefulThreads = 4;

// Greetings take room up to this share, so that an ordinary rush is answered on time. More of them
// must not close a node, as they give way.
constexpr double kGreetingShare = 0.08;

constexpr double kSaturated = 0.95;
// Longer than the burst of a failure's victims lasts, and shorter than peers wait for a busy node.
constexpr Duration kOverrun = 800ms;
// A thread that hardly runs is not kept waiting by its own work.
constexpr double kLeastRunToShed = 0.15;
constexpr double kLeastShed = 0.15;
constexpr double kLargestShed = 0.5;
// More than the surplus must go, or the queue that it has built would never drain.
constexpr double kLinkShedPerSurplus = 1.15;
constexpr double kThrottled = 0.92;
// For a handover to take effect.
constexpr Duration kBetweenSheds = 2500ms;

// A queue may be a passing one, so at first it only keeps newcomers out for a moment. One that
// stands shows the link's rate.
constexpr Duration kClosedAfterQueue = 1s;
// No link is too narrow for less than a megabit a second, so trouble then has another cause.
constexpr double kLeastTellingBytes = 125'000;
// Longer than the queue of any burst, or of a stall at either end.
constexpr Duration kLastingQueue = 1200ms;
// Less growth than this, in the last few seconds, explains no queue.
constexpr double kTellingGrowth = 0.08;
// Of the rate at which a queue stood. The first is kept, so that the queue drains.
constexpr double kShareWithoutQueue = 0.8;
constexpr double kShareKnownToFit = 0.85;
// Players leave an overflowing link by themselves, and their redialling keeps its queue up. So what
// still flows says little, and one trouble lowers a ceiling no further than this.
constexpr double kLeastOfPeak = 0.38;
constexpr Duration kPeakMemory = 12s;
// Trust in a ceiling doubles each time that it is borne out.
constexpr Duration kTrustInLink = 60s;
constexpr Duration kTrustInProcessor = 10s;
constexpr Duration kLongestTrust = 16min;
constexpr double kForgottenGrowth = 4;
constexpr Duration kCongestionLingers = 3s;

bool saturated(const Usage& usage) {
  return usage.processor > kSaturated && usage.ran > kLeastRunToShed;
}

}  // namespace

void Room::Ceiling::set(Time now, double work, Duration trust) {
  if (work_ > 0) trust = std::max(trust, growth_ > 1 ? 2 * trust_ : trust_);
  work_ = work_ > 0 ? std::min(work, work_ * growth_) : work;
  growth_ = 1;
  since_ = now;
  trust_ = std::min(trust, kLongestTrust);
}

void Room::Ceiling::age(Time now) {
  if (work_ == 0 || now - since_ < trust_) return;
  growth_ = 1 + std::pow(to_seconds(now - since_ - trust_) / to_seconds(trust_), 2);
  if (growth_ > kForgottenGrowth) *this = {};
}

Room::Line Room::Estimate::line(Demand demand, double usable) const {
  const Line& measured = demand == Demand::kOwed ? best : typical;
  const double room = demand == Demand::kOwed ? (1 + usable) / 2 : usable;
  return {measured.base / room, measured.slope / room};
}

Room::Load Room::load(const Work& work, Demand demand) const {
  return {
      std::max(processor_.line(demand, kUsableProcessor).at(work.processor),
               processor_ceiling_.share(work.processor)),
      std::max(link_.line(demand, kUsableLink).at(work.bytes), link_ceiling_.share(work.bytes))};
}

bool Room::closed_to(Demand demand, Time now) const {
  return demand == Demand::kNew ? now < closed_until_
                                : now < closed_until_ && congestion_.lagging();
}

double Room::spare(const Work& booked, const Work& each, Demand demand) const {
  double least = std::numeric_limits<double>::infinity();
  const auto limit = [&least](double share, double step) {
    if (step > 0) least = std::min(least, (1 - share) / step);
  };
  const Line processor = processor_.line(demand, kUsableProcessor);
  const Line link = link_.line(demand, kUsableLink);
  limit(processor.at(booked.processor), processor.slope * each.processor);
  limit(link.at(booked.bytes), link.slope * each.bytes);
  limit(processor_ceiling_.share(booked.processor), processor_ceiling_.share(each.processor));
  limit(link_ceiling_.share(booked.bytes), link_ceiling_.share(each.bytes));
  return least;
}

std::optional<Room::Excess> Room::poll(Time now, const Carried& carried) {
  next_look_ = now + Congestion::kLookEvery;
  congestion_.look(now);
  flowing_sum_ += carried.flowing;
  if (carried.late) late_until_ = now + kReadingTime;
  late_ = late_ || carried.late || congestion_.lagging();
  ++looks_;
  if (now >= last_reading_ + kReadingTime) read_gauges(now, carried);
  processor_ceiling_.age(now);
  link_ceiling_.age(now);
  if (carried.flowing.bytes >= peak_bytes_ || now - peak_at_ > kPeakMemory) {
    peak_bytes_ = carried.flowing.bytes;
    peak_at_ = now;
  }
  recent_bytes_.push_back(carried.flowing.bytes);
  if (recent_bytes_.size() > kJustAdded / Congestion::kLookEvery) recent_bytes_.pop_front();
  // A saturated thread also delays its own acknowledgements.
  const bool busy = !readings_.empty() && saturated(readings_.front().usage);
  const bool telling = !busy && peak_bytes_ >= kLeastTellingBytes;
  if (congestion_.queueing() && telling) {
    closed_until_ = now + kClosedAfterQueue;
    congested_until_ = now + kCongestionLingers;
  }

  if (carried.shedding) next_excess_ = std::max(next_excess_, now + kClosedAfterQueue / 2);
  if (now < next_excess_) return std::nullopt;
  std::optional<Excess> excess;
  if (!works_off_a_burst(carried.flowing))
    excess = find_processor_excess(now, carried.flowing.processor);
  if (!excess && telling) excess = find_link_excess(now, carried.flowing.bytes);
  if (!excess) return std::nullopt;
  congested_until_ = now + kCongestionLingers;
  next_excess_ = now + (excess->just_added ? kClosedAfterQueue : kBetweenSheds);
  return excess;
}

bool Room::has_just_grown(double flowing_bytes) const {
  return recent_bytes_.front() < (1 - kTellingGrowth) * flowing_bytes;
}

// The link runs at its stated rate, or has just been filled nearly to it, and has room for what
// flows. So its queue holds the first frames of new streams, and will drain.
bool Room::sends_a_burst(double flowing_bytes) const {
  if (readings_.empty()) return false;
  const Usage& usage = readings_.front().usage;
  const double share = link_.best.at(flowing_bytes);
  return usage.link_bytes_per_second > 0 && share < 1 &&
         (usage.bytes_per_second > kUsableLink * usage.link_bytes_per_second ||
          (share > kShareWithoutQueue && has_just_grown(flowing_bytes)));
}

// The work has just grown, and fits by what it cost before. So the thread is busy with the first
// frames of new streams. The fuller the node, the longer it takes to catch up.
bool Room::works_off_a_burst(const Work& flowing) const {
  return has_just_grown(flowing.bytes) && processor_.best.at(flowing.processor) < kSaturated;
}

// A queue that follows growth is probably the node's own doing, and undoing that costs little. To
// believe that a link has shrunk, and to give up viewers who were playing well, takes far more.
std::optional<Room::Excess> Room::find_link_excess(Time now, double flowing) {
  if (!congestion_.standing() || flowing <= 0 || sends_a_burst(flowing)) return std::nullopt;
  const double added = 1 - recent_bytes_.front() / flowing;
  // An edge's acknowledgements wait in the same queue, which may slow its stream servers down. Then
  // the backlog grows there, and shows here as frames that are late.
  const bool throttled = now < late_until_ && congestion_.share_of_usual() < kThrottled;
  if (congestion_.queueing_for() >= kLastingQueue && (throttled || congestion_.overflowing())) {
    const double through = throttled ? congestion_.share_of_usual() : congestion_.share_delivered();
    const double share = std::clamp((1 - through) * kLinkShedPerSurplus, kLeastShed, kLargestShed);
    const double kept = std::max(flowing * (1 - share), kLeastOfPeak * peak_bytes_);
    link_ceiling_.set(now, kept, kTrustInLink);
    if (kept >= flowing) return std::nullopt;
    return Excess{1 - kept / flowing, Shortage::kLink, 2 * added > share};
  }

  // Within what the link is known to carry, a queue that does no harm is a burst's.
  if (link_ceiling_.vouches_for(flowing)) return std::nullopt;
  if (added < kTellingGrowth) {
    if (congestion_.queueing_for() < 2 * kLastingQueue || link_ceiling_.share(flowing) >= 1) {
      return std::nullopt;
    }
    link_ceiling_.set(now, std::max(kShareKnownToFit * flowing, kLeastOfPeak * peak_bytes_),
                      kTrustInLink);
    return std::nullopt;
  }
  const double carried = std::max(congestion_.share_delivered(), 1 - added);
  link_ceiling_.set(now, std::max(kShareKnownToFit * carried * flowing, kLeastOfPeak * peak_bytes_),
                    kTrustInLink);
  return Excess{std::min(1 - kShareWithoutQueue * carried, added), Shortage::kLink, true};
}

void Room::read_gauges(Time now, const Carried& carried) {
  const Work flowing = std::exchange(flowing_sum_, {}) * (1.0 / std::exchange(looks_, 0));
  const bool late = std::exchange(late_, false);
  const Time began = std::exchange(last_reading_, now);
  if (gauges_ == nullptr) return;
  readings_.push_front({gauges_->read(now), flowing, late, began});
  if (readings_.size() > kReadingsKept) readings_.pop_back();
  if (saturated(readings_.front().usage)) congested_until_ = now + kCongestionLingers;

  const Usage& latest = readings_.front().usage;
  const double per_core = 1 / std::min<double>(latest.threads, kMostUsefulThreads);
  const double per_link = latest.link_bytes_per_second > 0 ? 1 / latest.link_bytes_per_second : 0;
  std::vector<Point> processor;
  std::vector<Point> link;
  for (const auto& [usage, work, was_late, since] : readings_) {
    const double lasting = usage.processor - std::max(usage.greeting - kGreetingShare, 0.0);
    processor.push_back({work.processor, lasting});
    link.push_back({work.bytes, usage.bytes_per_second * per_link});
  }
  processor_ = estimate(processor, slowness_ * per_core, carried.booked.processor);
  // Readings from before it lost capacity flatter a processor.
  if (processor_ceiling_.share(1) > 0) processor_.best = processor_.typical;
  link_ = per_link > 0 ? estimate(link, per_link, carried.booked.bytes) : Estimate{};
  if (processor_.best.at(flowing.processor) > kTellingShare && flowing.processor > 0) {
    slowness_ = processor_.best.slope / per_core;
  }
}

// The line goes through the mean of the points. Its slope starts as expected, and becomes the
// measured one as the work grows.
Room::Line Room::fit(std::span<const Point> points, double expected_slope) {
  const auto surplus = [&](const Point& point) {
    return point.share - expected_slope * point.work;
  };
  const Point* odd = points.size() > 1 ? &*std::ranges::max_element(points, {}, surplus) : nullptr;
  const auto count = static_cast<double>(std::max<std::size_t>(points.size() - 1, 1));
  Point mean;
  for (const Point& point : points) {
    if (&point != odd) mean = {mean.work + point.work / count, mean.share + point.share / count};
  }
  const double busy = std::max(mean.share - kIdleShare, 0.0);
  const double doubt = kIdleShare * std::max(1 - busy / kTellingShare, kIdleShare);
  const double slope = (busy + doubt) / (mean.work + doubt / expected_slope);
  return {mean.share - slope * mean.work, slope};
}

Room::Estimate Room::estimate(std::span<const Point> newest_first, double expected_slope,
                              double work) {
  const std::size_t size = std::min(newest_first.size(), kReadingsInSpan);
  std::vector<Line> spans;
  for (std::size_t first = 0; first + size <= newest_first.size(); ++first) {
    spans.push_back(fit(newest_first.subspan(first, size), expected_slope));
  }
  const auto share = [work](const Line& line) { return line.at(work); };
  // A node that has just begun to fall behind does less, which must not pass for cheaper work.
  return {std::ranges::max(spans | std::views::take(kReadingsInSpan), {}, share),
          std::ranges::min(spans, {}, share)};
}

std::optional<Room::Excess> Room::find_processor_excess(Time now, double flowing) {
  const auto overrun = [](const Reading& reading) {
    const Usage& usage = reading.usage;
    return saturated(usage) && reading.late && usage.processor - usage.greeting > kUsableProcessor;
  };
  const auto last_good = std::ranges::find_if_not(readings_, overrun);
  if (last_good == readings_.begin() || last_reading_ - std::prev(last_good)->began < kOverrun) {
    return std::nullopt;
  }
  // If the thread now gets less time for each piece of work than it used to need, that tells how
  // much fits. A core that has itself slowed down does not, and is relieved in steps.
  const auto time_for_work = [](const Reading& reading) {
    return reading.usage.ran / std::max(reading.flowing.processor, kIdleShare);
  };
  const double fits =
      time_for_work(readings_.front()) / std::max(time_for_work(readings_.back()), kIdleShare);
  const double share = std::clamp(1 - fits * kUsableProcessor, kLeastShed, kLargestShed);
  processor_ceiling_.set(now, flowing * (1 - share), kTrustInProcessor);
  return Excess{share, Shortage::kProcessor};
}

}  // namespace convoy
