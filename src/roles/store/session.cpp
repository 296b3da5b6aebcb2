#include "roles/store/session.h"

#include <fmt/format.h>

#include <set>

namespace convoy::store {
namespace {
constexpr Duration kPatience = 1s;
}

Session::Session(Network& network, std::vector<Address> seeds, Time now)
    : seeds_(std::move(seeds)),
      caller_(
          network, layout_, [this](Time then, const Layout& newer) { hear(then, newer); },
          kPatience),
      client_(network, seeds_),
      stall_deadline_(now + kStallLimit) {
  caller_.set_recruiting(true);
}

void Session::adopt(const Layout& layout) {
  if (!layout.supersedes(layout_)) return;
  layout_ = layout;
  client_.keep_to(layout);
}

void Session::hear(Time now, const Layout& layout) {
  layout_.known() ? adopt(layout) : choice_.hear(now, layout);
}

void Session::survey(Time now, const std::vector<Address>& others, Surveyed done) {
  std::set<Address> addresses(seeds_.begin(), seeds_.end());
  // A node from outside must not be the one to say which store this is.
  if (layout_.known()) addresses.insert(others.begin(), others.end());
  for (const Address& member : layout_.addresses()) addresses.insert(member);
  caller_.call_all(now, {addresses.begin(), addresses.end()}, caller_.encode({}),
                   [this, others, done = std::move(done), asked_under = layout_.number](
                       Time then, const Caller::Replies& replies) {
                     const Layout* chosen = choice_.choose(then, seeds_);
                     if (chosen != nullptr) adopt(*chosen);
                     if (layout_.number != asked_under) return survey(then, others, done);
                     done(then, replies);
                   });
}

void Session::await_layout(Task task) {
  at({}, [this, task = std::move(task)](Time now) {
    survey(now, {}, [this, task](Time then, const Caller::Replies&) {
      if (layout_.known()) return task(then);
      at(then + 200ms, [this, task](Time) { await_layout(task); });
    });
  });
}

void Session::submit(Time now, Request request, Callback done) {
  request.read_by = now + kWriteDeadline;
  client_.submit(now, request, [=, this](Time then, const Result& result) {
    result.quorum ? done(then, result) : submit(then, request, done);
  });
}

void Session::end(bool success, std::string message) {
  if (!outcome_) outcome_ = {success, std::move(message)};
}

Time Session::poll(Time now) {
  if (now >= stall_deadline_) {
    end(false, fmt::format("gave up after {:.0f} s without progress while {}",
                           to_seconds(kStallLimit), activity_));
  }
  if (layout_.known() && client_.layout().store != layout_.store) {
    end(false, "another store has taken the place of the one that this command began with");
  }
  if (outcome_) return kNever;
  while (!timers_.empty() && timers_.begin()->first <= now) {
    timers_.extract(timers_.begin()).mapped()(now);
  }
  caller_.poll(now);
  const Time next = std::min({client_.poll(now), caller_.poll(now), stall_deadline_});
  return timers_.empty() ? next : std::min(next, timers_.begin()->first);
}

}  // namespace convoy::store
