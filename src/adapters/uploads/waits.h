#pragma once

#include <set>

#include "adapters/uploads/objects.h"
#include "base/core/time.h"

namespace convoy::uploads {

struct Clocks {
  static Clocks read();

  Time monotonic;
  Duration wall;  // Since 1970.
};

// Tells which things have really waited for `period`, whatever their dates and the wall clocks say
// (journal/deleting-needs-proof.md). The library's studios share the count, in one object. Each
// instance is for one thread.
class Waits {
 public:
  using Things = std::set<std::string>;

  Waits(const Objects& objects, const std::string& name, Duration period,
        std::function<Clocks()> clocks = Clocks::read);

  // Takes all that are waiting, and returns those whose wait is over. A wait begins at the first
  // call that names it, and is forgotten at one that does not. Call it at least hourly. It blocks,
  // and returns none if the count cannot be stored.
  Things over(const Things& waiting);

 private:
  Things count(const Things& waiting);

  const Objects& objects_;
  const std::string key_;
  const Duration period_;
  const std::function<Clocks()> clocks_;
  bool idle_ = false;  // Nothing waited at the last call.
  Time last_call_ = kNever;
  // The time that has passed in all, as it was stored at the last call and as it then really was.
  Duration stored_{};
  Duration counted_{};
};

}  // namespace convoy::uploads
