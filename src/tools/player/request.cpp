#include "tools/player/request.h"

#include <algorithm>
#include <ranges>

namespace convoy::player {
namespace {
// Each costs a handshake in every round, also when no edge has room.
constexpr std::size_t kMostExtras = 3;

bool is_behind_proxy(const Address& edge) { return edge.find('/') != Address::npos; }
}  // namespace

Request::Request(Context& context, Time now, const wire::Play& play, Choices choices, bool urgent,
                 bool hurries)
    : context_(context),
      play_(play),
      edges_(std::move(choices.edges)),
      fallbacks_(std::move(choices.fallbacks)),
      began_(now),
      answer_by_(urgent ? now + timing::kAnswerBy : kNever),
      // A victim is left time for another round, with a newer map.
      refuse_at_(urgent ? answer_by_ : now + timing::kSilence + wire::kLongestAnswer) {
  play_.request = ++context.last_request;
  // A viewer who is too far away for the promise still has time for a second edge.
  const Duration for_an_action = std::max(timing::kAnswerBy, 3 * context.handshake_time());
  if (hurries) hurry_ = urgent ? for_an_action : timing::kHurry;
}

EdgeLink* Request::find(LinkId link) const {
  for (const Attempt& attempt : attempts_) {
    if (attempt.link->id() == link) return attempt.link;
  }
  return nullptr;
}

bool Request::needs_its_rivals(Time now) const {
  return attempts_.size() > 1 && now + timing::kHedge + context_.handshake_time() > answer_by_;
}

bool Request::exhausted(Time now) const {
  return (attempts_.empty() && next_edge_ == edges_.size()) || (edge_full_ && refuse_at_ <= now);
}

bool Request::take_as_decline(const Address& edge, const wire::Refused& refused,
                              const EdgeLink* present) {
  const bool has_room = refused.reason == wire::RefusalReason::kEdgeFull &&
                        refused.short_of == wire::Shortage::kNone &&
                        refused.cause == wire::Cause::kNone && !refused.everywhere;
  const bool may_admit_next = (has_room && play_.reason == wire::PlayReason::kSeek) ||
                              refused.reason == wire::RefusalReason::kNoQuorum;
  if (!may_admit_next || std::ranges::count(decliners_, edge) != 0) return false;
  decliners_.push_back(edge);
  std::erase(fallbacks_, edge);
  auto turn = edges_.begin() + static_cast<std::ptrdiff_t>(next_edge_);
  if (turn != edges_.end() && present != nullptr && *turn == present->address()) ++turn;
  edges_.insert(turn, edge);
  return true;
}

void Request::drop_fallbacks() {
  const auto unneeded = std::ranges::remove_if(
      edges_ | std::views::drop(next_edge_),
      [&](const Address& edge) { return std::ranges::count(fallbacks_, edge) != 0; });
  edges_.erase(unneeded.begin(), unneeded.end());
  fallbacks_.clear();
}

void Request::on_edge_full(Time now, const wire::Refused& refused) {
  if (!edge_full_ || edge_full_->retry < refused.retry) edge_full_ = refused;
  drop_fallbacks();
  // Starting over costs a victim more than hearing out the next edge does.
  if (play_.reason == wire::PlayReason::kRecover) {
    refuse_at_ = std::max(refuse_at_, now + context_.handshake_time() + timing::kHedge);
  }
}

void Request::also_try(Time now, const Address& edge, const EdgeChooser& chooser) {
  const auto suspect = [&](const Address& each) { return chooser.suspects(now, each); };
  if (extras_.size() == kMostExtras || suspect(edge)) return;
  drop_fallbacks();
  if (std::ranges::count(edges_, edge) != 0) return;
  extras_.push_back(edge);
  edges_.insert(std::ranges::find_if(edges_ | std::views::drop(next_edge_), suspect), edge);
}

std::vector<Address> Request::silent_edges(Time asked_by) const {
  std::vector<Address> edges;
  edges.reserve(attempts_.size());
  for (const Attempt& attempt : attempts_) {
    if (attempt.asked <= asked_by) edges.push_back(attempt.link->address());
  }
  return edges;
}

void Request::advance(Time now, EdgeLink* present, KeptLinks& kept, const EdgeChooser& chooser) {
  std::erase_if(attempts_, [&](const Attempt& attempt) { return expiry(attempt) <= now; });
  // A stall has cost the promise, so a refusal gains nothing until the rest have had their time.
  if (edge_full_ && refuse_at_ == answer_by_ &&
      now - answer_by_ > promise::kStart - timing::kAnswerBy) {
    refuse_at_ = now + context_.handshake_time() + timing::kHedge;
  }
  // An edge that has failed since the request began must not use up a turn.
  if (started()) {
    std::ranges::stable_partition(edges_ | std::views::drop(next_edge_), [&](const Address& edge) {
      return !chooser.suspects(now, edge);
    });
  }
  if (next_turn(present, kept) > now) return;
  // It has just failed, and the others may be back, or accept a new token, long before it is.
  const bool last_resort = started() && dialling() == nullptr && now < began_ + timing::kGiveUp &&
                           chooser.suspects(now, edges_[next_edge_]);
  const Address& edge = edges_[next_edge_++];
  Duration limit = is_behind_proxy(edge) ? timing::kGiveUpOnProxy : timing::kGiveUp;
  if (last_resort) limit = timing::kSilence + context_.handshake_time();
  hedged_ = !attempts_.empty();
  asked_suspect_ = chooser.suspects(now, edge);
  if (play_.reason != wire::PlayReason::kHandover) context_.events.on_asked(now, edge);
  const bool over_present = present != nullptr && present->address() == edge;
  std::unique_ptr<EdgeLink> link = over_present ? nullptr : kept.take(edge);
  // A kept link may have opened in one round trip, which then passes for two.
  const Duration way = over_present ? context_.round_trip : context_.handshake_time();
  // Once the promise is lost, a hasty refusal would only cost another round.
  play_.within = now < answer_by_
                     ? std::clamp<Duration>(answer_by_ - now - way, 0s, wire::kLongestAnswer)
                     : wire::kLongestAnswer;
  if (over_present) {
    present->send(now, play_);
    attempts_.push_back({present, nullptr, now, limit});
    return;
  }
  if (link) {
    if (!is_timed()) link->send(now, play_);
  } else {
    if (dialling() != nullptr && is_behind_proxy(edge)) release(dialling()->link->id());
    link = std::make_unique<EdgeLink>(context_, now, edge,
                                      is_timed() ? wire::PlayerMessage(wire::Beat{}) : play_);
  }
  attempts_.push_back({link.get(), std::move(link), now, limit});
}

void Request::send_timed(Time now, LinkId link, Duration due_in) {
  play_.due_in = std::max(due_in, Duration{});
  find(link)->send(now, play_);
}

const Request::Attempt* Request::dialling() const {
  for (const Attempt& attempt : attempts_ | std::views::reverse) {
    if (!attempt.link->is_open()) return &attempt;
  }
  return nullptr;
}

Time Request::next_turn(const EdgeLink* present, const KeptLinks& kept) const {
  if (next_edge_ == edges_.size()) return kNever;
  const Address& edge = edges_[next_edge_];
  const Time hedge = hedge_time();
  const Attempt* earlier = dialling();
  if (earlier == nullptr || (present != nullptr && present->address() == edge) ||
      kept.leads_to(edge))
    return hedge;
  const Time dialled = earlier->asked + context_.reading_lag;
  if (!is_behind_proxy(edge)) {
    const bool in_time = hedge < began_ + hurry_ + context_.reading_lag;
    return in_time ? hedge : std::max(hedge, dialled + timing::kOutageRetry);
  }
  // Here the dial cancels that handshake. An action's time is enough for two.
  if (earlier->asked >= began_ + hurry_ / 2) return kNever;
  const Duration turn = answer_by_ == kNever ? timing::kSilence : timing::kAnswerBy / 2;
  return std::max(hedge, dialled + std::max(turn, context_.handshake_time() * 3 / 2));
}

Time Request::hedge_time() const {
  using timing::kHedge;
  if (attempts_.empty()) return Time::min();
  const Time asked = attempts_.back().asked + context_.reading_lag;
  const Duration handshake = context_.handshake_time();
  const bool urgent = answer_by_ != kNever;
  if (hedged_ && std::ranges::count(fallbacks_, edges_[next_edge_]) != 0)
    return asked + timing::kRequestGap;
  // No rival could answer in time, and its handshake would only crowd a slow link. The page's round
  // trip and a handshake must both say so: one is a guess, and a fault may have held up the other.
  const Duration least =
      std::min(context_.handshake.value_or(0s), 3 * context_.settings.round_trip);
  if (urgent && kHedge + least + wire::kShortestAnswer > timing::kAnswerBy) {
    return asked + kHedge + handshake + context_.path.usual_delay();
  }
  // A distant viewer must ask sooner, for the second edge to answer in time. Asking two edges parts
  // companions, so a request that no viewer's action waits for holds on.
  const Duration wait = urgent ? std::clamp(2 * kHedge - handshake, kHedge, kHedge + handshake)
                               : std::max(timing::kSilence, handshake + 2 * kHedge);
  // A second silent edge has less of the viewer's time to spend, as has one after a slow failure.
  if (urgent ? attempts_.size() > 1 : hedged_) return asked + wait / 4;
  if (!urgent) return asked + (asked_suspect_ ? handshake + kHedge : wait);
  const Time last_useful = rivals_by_ + context_.reading_lag - handshake - wire::kShortestAnswer;
  return std::clamp(last_useful, asked + wait / 4, asked + wait);
}

Time Request::expiry(const Attempt& attempt) const {
  return attempt.asked + attempt.limit + context_.reading_lag;
}

Time Request::deadline(const EdgeLink* present, const KeptLinks& kept) const {
  Time deadline = std::min(next_turn(present, kept), edge_full_ ? refuse_at_ : kNever);
  for (const Attempt& attempt : attempts_) deadline = std::min(deadline, expiry(attempt));
  return deadline;
}

void Request::start_waiting(Time now) {
  began_ = now;
  for (Attempt& attempt : attempts_) attempt.asked = now;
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
