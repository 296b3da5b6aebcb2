#pragma once

#include <vector>

#include "protocol/routing/pass_claim.h"

namespace convoy {

namespace control {
class ToDirector;
class ToMember;
}  // namespace control

// An edge's claims on their way to the director, and all edges' on their way back.
class ClaimExchange {
 public:
  // False if the next message is full.
  bool add(const PassClaim& claim);
  void add_to(control::ToDirector& message);
  void hear(Time now, const control::ToMember& message);
  std::vector<PassClaim> take(Time now);

 private:
  std::vector<PassClaim> own_;
  std::vector<PassClaim> heard_;
  Time wanted_until_ = Time::min();
};

}  // namespace convoy
