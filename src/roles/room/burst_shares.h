#pragma once

#include <map>
#include <utility>

#include "base/core/types.h"
#include "roles/room/link_debt.h"

namespace convoy {

// Bounds what one student's requests add to a link's debt, however many connections they come by.
// Each student pays their own bursts off with a small share of the link, and with what it can lend.
class BurstShares {
 public:
  // Each has its own account, so that a student's seeks never hold up their recovery.
  enum class Purpose : std::uint8_t { kChoice, kGoingOn };

  explicit BurstShares(const LinkDebt& link) : link_(link) {}

  bool used_up(const StudentId& student, Purpose purpose) const;
  void add(const StudentId& student, Purpose purpose, double bytes);
  // `lent` is in bytes a second, for all students' choices together.
  void pay_until(Time now, double lent);

 private:
  const LinkDebt& link_;
  Time now_;
  std::map<std::pair<StudentId, Purpose>, double> owed_;  // Bytes, as of then.
};

}  // namespace convoy
