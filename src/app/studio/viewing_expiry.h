#pragma once

#include "adapters/media/catalogue.h"
#include "adapters/uploads/waits.h"

namespace convoy::studio {

// Deletes an archive's old summaries and notes of erasure, and the figures of lectures that were
// deleted a week ago. For one thread, which calls each method hourly. They block, and may throw.
class ViewingExpiry {
 public:
  ViewingExpiry(const uploads::Objects& objects, std::uint32_t summary_days,
                const std::function<uploads::Clocks()>& clocks = uploads::Clocks::read);

  void forget_summaries();
  void forget_lectures(const media::Storage::Removed& removed, const media::Catalogue& catalogue);

 private:
  const uploads::Objects& objects_;
  const Duration lifetime_;
  const std::function<uploads::Clocks()> clocks_;
  uploads::Waits summaries_;
  uploads::Waits figures_;
};

}  // namespace convoy::studio
