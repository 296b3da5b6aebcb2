#include "roles/room/capacity.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace convoy {
namespace {

// Over this long a stall or a herd weighs a few percent, and an evening's changes are followed.
constexpr Duration kMemory = 3min;
// A bottleneck shows only by filling, so a ceiling rises, and in the end lapses.
constexpr Duration kCeilingDoubles = 5 * kMemory;
// In its last minute it rises fourfold: just slowly enough to be found again with no harm, and so
// far that newcomers, who may get only half of it, pass what got through.
constexpr Duration kTest = 1min;
// A resource that has lain partly idle for this long lets a ceiling double each second, up to what
// the present work shows that it can carry.
constexpr Duration kShortestProof = 2s;
constexpr int kProofGrows = 4;
// A light load shows far too little. So this many times a ceiling is enough to begin.
constexpr double kShowsAnEnd = 4;
constexpr double kLeastShown = 0.01;  // Enough work to measure by.
// A light load is mostly the cost of waking threads, which more work would not add to, and which
// varies with a machine's neighbours. It may be all of the first share, and is gone by the second.
constexpr double kIdleShare = 0.25;
constexpr double kTellingShare = 0.4;
// Spans a key frame's burst, and forgets another program soon after it has ended.
constexpr Duration kRecent = 3s;
// Keeps the room a number, however much another program takes.
constexpr double kLeastRoom = 0.05;

double fading(Duration elapsed) { return std::exp(-to_seconds(elapsed) / to_seconds(kMemory)); }

}  // namespace

void SlowSum::add(double value, Duration elapsed) {
  sum_ = sum_ * fading(elapsed) + value * to_seconds(elapsed);
}

double Capacity::load(double work, Demand demand, double spare) const {
  const double room =
      demand == Demand::kOwed ? (1 + usable_) / 2 - firm_share_ : usable_ - others_share_;
  return std::max(price_ * (work + spare) / std::max(room, kLeastRoom), overload(work));
}

void Capacity::lower(double offered, double carried) {
  failed_at_ = std::isfinite(ceiling_) && !raised_ ? std::max(failed_at_, offered) : offered;
  // Until a known overload has gone, it is what keeps the rest from getting through.
  if (usable_ * offered <= ceiling_) ceiling_ = std::min(ceiling_, usable_ * carried);
  confirmed_ = ceiling_lasts_ > 0s;
  // Most trouble that outlasts a hiccup is over within a minute.
  ceiling_lasts_ = confirmed_ ? kCeilingDoubles : 2 * kTest;
  const bool misled = std::exchange(raised_, false);
  proof_ = proof_stands_ > 0s ? std::min(proof_ * (misled ? kProofGrows : 1), kCeilingDoubles)
                              : kShortestProof;
  proof_stands_ = proof_ + kMemory;
  spare_for_ = {};
}

void Capacity::raise_ceiling(Duration elapsed, const Reading& reading) {
  proof_stands_ -= std::min(elapsed, proof_stands_);
  spare_for_ = reading.spare ? spare_for_ + elapsed : 0s;
  if (spare_for_ == 0s) return;
  const double weight =
      std::min(to_seconds(elapsed) / to_seconds(std::min(spare_for_, kRecent)), 1.0);
  spare_work_ = std::lerp(spare_work_, reading.done, weight);
  spare_share_ = std::lerp(spare_share_, reading.share, weight);
  // With next to no work, the share is that of waking up, and shows nothing.
  const double shown =
      usable_ * std::max(spare_work_ / std::max(spare_share_, kLeastRoom), kLeastShown);
  // The cause has gone if the resource could now carry what it failed to.
  const bool ended = raised_ || shown >= std::min(usable_ * failed_at_, kShowsAnEnd * ceiling_);
  if (spare_for_ < proof_ || !ended || shown <= ceiling_) return;
  ceiling_ = std::min(ceiling_ * std::exp2(std::min(to_seconds(elapsed), 1.0)), shown);
  raised_ = true;
}

bool Capacity::is_own(Duration elapsed, const Reading& reading) {
  const double weight = 1 - std::exp(-to_seconds(elapsed) / to_seconds(kRecent));
  recent_work_ = std::lerp(recent_work_, reading.done, weight);
  recent_share_ = std::lerp(recent_share_, reading.share, weight);
  const bool others =
      std::isfinite(reading.most_price) && recent_share_ > reading.most_price * recent_work_;
  others_share_ = others ? std::max(recent_share_ - price_ * recent_work_, 0.0) : 0;
  // A transfer that would give way takes whatever is free, so one that leaves room will not.
  if (reading.share < usable_)
    firm_share_ = std::lerp(firm_share_, reading.share - price_ * reading.done, weight);
  firm_share_ = std::clamp(firm_share_, 0.0, others_share_);
  return !others;
}

void Capacity::calibrate(Duration elapsed, const Reading& reading) {
  ceiling_lasts_ -= std::min(elapsed, ceiling_lasts_);
  ceiling_ =
      ceiling_lasts_ > 0s
          ? ceiling_ * std::exp2(to_seconds(elapsed) /
                                 to_seconds(ceiling_lasts_ <= kTest ? kTest / 2 : kCeilingDoubles))
          : std::numeric_limits<double>::infinity();
  // A young node's load may be all that it has seen, so the heavier a reading the more it weighs.
  // By `done`, the readings that a batch falls into would weigh most, and make work seem cheap.
  const double weight = is_own(elapsed, reading) ? reading.booked : 0;
  raise_ceiling(elapsed, reading);
  const double lasting =
      std::clamp(price_ * reading.done, reading.share - reading.passing, reading.share);
  work_.add(weight * reading.done, elapsed);
  share_.add(weight * lasting, elapsed);
  price_ = reading.list_price;
  if (work_.value() <= 0 || share_.value() <= 0) return;
  double mean_price = share_.value() / work_.value();
  // Refusals keep away the work that would correct a price. So it never stays much above what the
  // present work takes.
  if (usable_ * mean_price * recent_work_ > recent_share_ && recent_share_ > 0)
    mean_price = recent_share_ / recent_work_ / usable_;
  // The lesser of the two, as one reading may be a spike and a light load's price is no guide.
  peak_share_ =
      std::max(std::min(reading.share, mean_price * reading.done), peak_share_ * fading(elapsed));
  peak_work_ = std::max(reading.done, peak_work_ * fading(elapsed));
  peak_share_ = std::min(peak_share_, mean_price * peak_work_);
  // The list stands until the readings disprove it, either way.
  const double for_work = (peak_share_ - kIdleShare) / (kTellingShare - kIdleShare) * kTellingShare;
  price_ = std::min(mean_price, std::max(price_, mean_price * for_work / peak_share_));
  price_ = std::max(price_, reading.least_price);
}

}  // namespace convoy
