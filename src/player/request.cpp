#include "player/request.h"

#include <algorithm>

namespace convoy::player {

Request::Request(Context& context, const wire::Play& play, std::vector<Address> edges,
                 Duration hedge_after)
    : context_(context), play_(play), edges_(std::move(edges)), hedge_after_(hedge_after) {
  play_.request = ++context.last_request;
}

EdgeLink* Request::find(LinkId link) const {
  for (const Attempt& attempt : attempts_) {
    if (attempt.link->id() == link) return attempt.link;
  }
  return nullptr;
}

void Request::advance(Time now, EdgeLink* present) {
  std::erase_if(attempts_, [now](const Attempt& attempt) {
    return attempt.dialled && attempt.link->silence_deadline() <= now;
  });
  if (hedge_time() > now) return;
  const Address& edge = edges_[next_edge_++];
  if (present != nullptr && present->address() == edge) {
    present->send(now, play_);
    attempts_.push_back({present, nullptr, now});
    return;
  }
  auto link = std::make_unique<EdgeLink>(context_, now, edge, play_);
  attempts_.push_back({link.get(), std::move(link), now});
}

Time Request::hedge_time() const {
  if (next_edge_ == edges_.size()) return kNever;
  if (attempts_.empty()) return Time::min();
  // What arrives within a round trip of asking was sent before the request got there.
  const bool answering = std::ranges::any_of(attempts_, [this](const Attempt& attempt) {
    return attempt.link->heard() >= attempt.asked + context_.handshake_time();
  });
  return answering ? kNever : attempts_.back().asked + hedge_after_;
}

Time Request::deadline() const {
  Time deadline = hedge_time();
  for (const Attempt& attempt : attempts_) {
    if (attempt.dialled) deadline = std::min(deadline, attempt.link->silence_deadline());
  }
  return deadline;
}

void Request::start_waiting(Time now) {
  for (Attempt& attempt : attempts_) attempt.link->start_waiting(now);
}

std::unique_ptr<EdgeLink> Request::release(LinkId link) {
  const auto attempt =
      std::ranges::find(attempts_, link, [](const Attempt& attempt) { return attempt.link->id(); });
  if (attempt == attempts_.end()) return nullptr;
  std::unique_ptr<EdgeLink> dialled = std::move(attempt->dialled);
  attempts_.erase(attempt);
  return dialled;
}

}  // namespace convoy::player
