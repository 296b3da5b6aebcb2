#include "roles/director/ailment.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/core/promises.h"

namespace convoy {
namespace {

// So three short stalls in 9 s make a node sick, or two failures in 10 s. One never does.
constexpr Duration kHalfLife = 20s;
constexpr double kSickFrom = 2.55;
constexpr double kWeightOfFailure = 1.5;
// After a stall this long, a node's peers have given it up.
constexpr Duration kFailingStall = 800ms;

// Without a fault. Each relapse doubles it.
constexpr Duration kFirstRest = 30s;
constexpr std::uint32_t kMostDoublings = 6;
constexpr Duration kProbation = 1min;
constexpr Duration kForgiveAfter = 1h;

double weight_of(Duration stall) { return stall < kFailingStall ? 1 : kWeightOfFailure; }

}  // namespace

std::string_view name_of(Ailment::Cause cause) {
  if (cause == Ailment::Cause::kSlowDisk) return "slow disk";
  if (cause == Ailment::Cause::kNetwork) return "network";
  return cause == Ailment::Cause::kCrashes ? "crashes" : "stalls";
}

void Ailment::note_stall(Time now, Duration length) { add(now, Cause::kStalls, weight_of(length)); }

void Ailment::note_silence(Time now, Duration length, bool counts, bool spared_none) {
  silent_ = now;
  if (spared_none) all_silent_ = now;
  if (counts) add(now, Cause::kNetwork, weight_of(length));
}

bool Ailment::fell_silent(Time now) const { return silent_ > now - kHalfLife; }

bool Ailment::network_fails(Time now) const {
  return shares_trouble(now) && all_silent_ > now - promise::kRateWindow;
}

void Ailment::note_crash(Time now) { add(now, Cause::kCrashes, kWeightOfFailure); }

void Ailment::note_slow_disk(Time now) { add(now, Cause::kSlowDisk, 1); }

void Ailment::add(Time now, Cause cause, double weight) {
  // Bounded, so that a long sickness has faded by the end of its rest.
  score_ = std::min(score(now) + weight, 1.1 * kSickFrom);
  scored_ = now;
  cause_ = cause;
  unjudged_ = true;
}

double Ailment::score(Time now) const {
  return score_ > 0 ? score_ * std::exp2(-to_seconds(now - scored_) / to_seconds(kHalfLife)) : 0;
}

bool Ailment::suspect(Time now) const { return score(now) > 1 || strained_ > now - kHalfLife / 2; }

bool Ailment::judge(Time now, bool shared) {
  if (!std::exchange(unjudged_, false)) return false;
  const Phase before = phase(now);
  const bool falls_sick = score_ >= kSickFrom && loaded_ > now - kFirstRest;
  if (before == Phase::kWell && !falls_sick) return false;
  if (before != Phase::kSick) {
    if (shared) {
      shared_until_ = now + kFirstRest;
      return false;
    }
    spells_ = forgiven(now) ? 1 : spells_ + 1;
  }
  sick_until_ = now + rest();
  probation_until_ = sick_until_ + kProbation;
  return before != Phase::kSick;
}

Duration Ailment::rest() const { return kFirstRest * (1 << std::min(spells_ - 1, kMostDoublings)); }

bool Ailment::forgiven(Time now) const { return probation_until_ < now - kForgiveAfter; }

Ailment::Phase Ailment::phase(Time now) const {
  if (now < sick_until_) return Phase::kSick;
  return now < probation_until_ ? Phase::kProbation : Phase::kWell;
}

Ailment::Record Ailment::record(Time now) const {
  return forgiven(now) ? Record{} : Record{phase(now), cause_, spells_};
}

void Ailment::recall(Time now, const Record& record) {
  if (spells_ > 0 || record.spells == 0) return;
  spells_ = record.spells;
  cause_ = record.cause;
  sick_until_ = record.phase == Phase::kSick ? now + rest() : now;
  probation_until_ = record.phase == Phase::kWell ? now : sick_until_ + kProbation;
}

}  // namespace convoy
