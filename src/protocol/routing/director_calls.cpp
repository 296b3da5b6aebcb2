#include "protocol/routing/director_calls.h"

#include <algorithm>

#include "protocol/routing/control_link.h"

namespace convoy {
namespace {

constexpr Duration kShortestRedial = 20ms;
constexpr Duration kLongestRedial = 200ms;

}  // namespace

Time DirectorCalls::poll(Time now, bool chosen_is_open) {
  Time next = kNever;
  for (std::size_t index = 0; index < calls_.size(); ++index) {
    if (chosen_is_open && index == chosen_) continue;
    Call& call = calls_[index];
    if (now >= call.redial) {
      if (call.link != 0) network_.close(call.link);
      call = {network_.dial_node(directors_[index], handler_),
              now + random_between(random_, control::kLongestWait / 2, control::kLongestWait)};
    }
    next = std::min(next, call.redial);
  }
  return next;
}

void DirectorCalls::choose(LinkId link) {
  chosen_ = std::ranges::find(calls_, link, &Call::link) - calls_.begin();
  calls_.at(chosen_).link = 0;
  hang_up();
}

void DirectorCalls::hang_up() {
  for (Call& call : calls_) {
    if (call.link != 0) network_.close(call.link);
    call = {};
  }
}

void DirectorCalls::wait_until(Time time) {
  for (Call& call : calls_) {
    if (call.link == 0) call.redial = time + redial_delay();
  }
}

void DirectorCalls::on_close(Time now, LinkId link) {
  const auto call = std::ranges::find(calls_, link, &Call::link);
  if (call != calls_.end()) *call = {.redial = now + redial_delay()};
}

Duration DirectorCalls::redial_delay() {
  return random_between(random_, kShortestRedial, kLongestRedial);
}

}  // namespace convoy
