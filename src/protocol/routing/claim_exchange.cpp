#include "protocol/routing/claim_exchange.h"

#include <utility>

#include "protocol/routing/control_link.h"

namespace convoy {
namespace {

// Every edge hears them all, so those for a failure's victims are spread over some seconds.
constexpr std::size_t kMostInAMessage = 64;

}  // namespace

bool ClaimExchange::add(const PassClaim& claim) {
  if (own_.size() == kMostInAMessage) return false;
  own_.push_back(claim);
  return true;
}

void ClaimExchange::add_to(control::ToDirector& message) {
  for (const PassClaim& claim : std::exchange(own_, {})) {
    control::Claim& sent = *message.add_claims();
    sent.set_pass(claim.pass);
    sent.set_request(claim.request);
    sent.set_admitted_us(claim.admitted.count());
    sent.set_lot(claim.lot);
  }
}

void ClaimExchange::hear(Time now, const control::ToMember& message) {
  if (now > wanted_until_) return heard_.clear();
  for (const control::Claim& claim : message.claims())
    heard_.push_back({claim.pass(), claim.request(), Duration(claim.admitted_us()), claim.lot()});
}

std::vector<PassClaim> ClaimExchange::take(Time now) {
  wanted_until_ = now + control::kBeatInterval;
  return std::exchange(heard_, {});
}

}  // namespace convoy
