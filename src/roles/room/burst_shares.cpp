#include "roles/room/burst_shares.h"

#include <cmath>

#include "base/core/promises.h"

namespace convoy {
namespace {

// Both of a student's accounts fit into the part of a link that is never booked.
constexpr double kShare = 1.0 / 16;
// The other half is left to everybody else.
constexpr Duration kMostAtOnce = promise::kCoveredDelay / 2;

}  // namespace

bool BurstShares::used_up(const StudentId& student, Purpose purpose) const {
  const auto found = owed_.find({student, purpose});
  if (found == owed_.end()) return false;
  // Victims come when the link has least to spare, so theirs does not shrink with that.
  return purpose == Purpose::kChoice ? link_.time_for(found->second) > kMostAtOnce
                                     : found->second > link_.link_rate() * to_seconds(kMostAtOnce);
}

void BurstShares::add(const StudentId& student, Purpose purpose, double bytes) {
  if (bytes > 0 && std::isfinite(link_.link_rate())) owed_[{student, purpose}] += bytes;
}

void BurstShares::pay_until(Time now, double lent) {
  if (now <= now_) return;
  const double seconds = to_seconds(now - std::exchange(now_, now));
  const auto borrows = [](const auto& account) { return account.first.second == Purpose::kChoice; };
  const auto borrowers = static_cast<double>(std::ranges::count_if(owed_, borrows));
  for (auto& account : owed_) {
    const double borrowed = borrows(account) ? lent / borrowers : 0;
    account.second -= (kShare * link_.link_rate() + borrowed) * seconds;
  }
  std::erase_if(owed_, [](const auto& account) { return account.second <= 0; });
}

}  // namespace convoy
