#include "tools/player/requester.h"

#include <utility>

namespace convoy::player {

bool Requester::has_asked(const EdgeLink* link) const {
  return link != nullptr && request_ && request_->find(link->id()) != nullptr;
}

EdgeLink* Requester::find(LinkId link) const {
  if (EdgeLink* kept = kept_.find(link)) return kept;
  return request_ ? request_->find(link) : nullptr;
}

void Requester::ask(Time now, wire::Play play, Frame near, bool urgent, const EdgeLink* trusted,
                    const EdgeLink* doubted) {
  const bool fleeing = trusted == nullptr && play.reason == wire::PlayReason::kRecover;
  Choices choices = chooser_.choose(now, near, play.speed, trusted, unheard_, fleeing);
  std::vector<Address>& edges = choices.edges;
  const EdgeLink* open = kept_.newest_refuser() != nullptr ? kept_.newest_refuser() : trusted;
  if (now < cluster_full_until_ && open != nullptr) {
    std::erase(edges, open->address());
    edges.insert(edges.begin(), open->address());
  }
  // A doubted edge keeps the viewer's place, and a second handshake would only crowd a slow link.
  // With no other edge, a new connection is the one cure for a broken one.
  if (doubted != nullptr && now < doubted->silent_at(timing::kGiveUp) && edges.size() > 1) {
    std::erase(edges, doubted->address());
  }
  begin(now, std::move(play), std::move(choices), urgent);
}

void Requester::stand_by(Time now, const wire::Play& viewing, Frame near, const EdgeLink& present) {
  if (request_) return;
  std::vector<Address> edges =
      chooser_.choose(now, near, viewing.speed, nullptr, unheard_, /*fleeing=*/true).edges;
  std::erase(edges, present.address());
  if (!edges.empty()) kept_.stand_by(context_, now, edges.front(), viewing.lecture);
}

EdgeLink* Requester::ask_for_handover(Time now, wire::Play play, const Address& edge) {
  EdgeLink* standby = kept_.keep_only_standby_to(edge);
  begin(now, std::move(play), {.edges = {edge}}, /*urgent=*/false);
  // Not held back by the rate limit: a late handover is no use.
  request()->advance(now, nullptr, kept_, chooser_);
  return standby != nullptr && standby->is_open() ? standby : nullptr;
}

EdgeLink& Requester::repeat_handover(Time now, Admission admission) {
  EdgeLink& link = *admission.link;
  kept_.keep(std::move(admission.link));
  begin(now, std::move(admission.play), {.edges = {link.address()}}, /*urgent=*/false);
  request()->advance(now, nullptr, kept_, chooser_);
  return link;
}

void Requester::begin(Time now, wire::Play play, Choices choices, bool urgent) {
  play.pass = pass_;
  play.reports = play.few_beats = true;
  play.turned_away = std::exchange(turned_away_, false) && play.reason == wire::PlayReason::kStart;
  request_.emplace(context_, now, play, std::move(choices), urgent, /*hurries=*/!unheard_);
  if (play.after_failure && now < admitted_by_) request_->need_rivals_by(admitted_by_);
}

void Requester::withdraw_handover() {
  if (!asking()) withdraw();
}

std::optional<Requester::Admission> Requester::on_admitted(Time now, LinkId link,
                                                           const wire::Admitted& admitted) {
  if (!request_ || request_->play().request != admitted.request) return std::nullopt;
  Admission admission{request_->play(), request_->release(link), request_->answer_by()};
  if (admission.answer_by != kNever) admitted_by_ = admission.answer_by;
  // If the winner fails too, the victim has no time to wait for these again.
  for (const Address& edge : request_->silent_edges(now - timing::kSilence))
    chooser_.suspect(now, edge);
  request_.reset();
  on_heard();
  if (admission.play.feed) {
    kept_.on_admitted();
    forget_full_cluster();
  }
  if (!admitted.pass.empty()) pass_ = admitted.pass;
  return admission;
}

std::optional<Requester::Refusal> Requester::on_refused(Time now, LinkId link,
                                                        const wire::Refused& refused,
                                                        const EdgeLink* trusted, bool must_wait) {
  if (!request_ || request_->play().request != refused.request) return std::nullopt;
  forget_full_cluster();
  on_heard();
  turned_away_ |= refused.short_of != wire::Shortage::kNone && refused.cause == wire::Cause::kNone;
  if (refused.everywhere) {
    cluster_full_until_ = now + refused.retry + timing::kQuietSpell;
    kept_.close_refusers();
    request_->ask_no_others();
  }
  // The cluster is starting. Each other edge would cost a handshake to say the same.
  if (refused.cause == wire::Cause::kNoStreamServer && now < unheard_at_ + timing::kGiveUp)
    request_->ask_no_others();
  const EdgeLink* asked = request_->find(link);
  // One that is cut off serves whoever asks twice, and may then send them back for want of a
  // quorum.
  if (asked != nullptr && refused.cause == wire::Cause::kDraining)
    chooser_.suspect(now, asked->address());
  const bool declined =
      asked != nullptr && request_->take_as_decline(asked->address(), refused, trusted);
  auto refuser = request_->release(link);
  if (asking()) {
    if (refuser && request_->is_on_route(refuser->address())) kept_.keep(std::move(refuser));
    if (!refused.also_try.empty()) request_->also_try(now, refused.also_try, chooser_);
  }
  // The replicas may only have paused, so the read has all the time that the action has.
  const bool unread = refused.reason == wire::RefusalReason::kNoQuorum;
  if (declined && !unread) return std::nullopt;
  // An edge whose clock is slow does not find a lecture that has just been released.
  const bool others_may_admit =
      unread || refused.reason == wire::RefusalReason::kNotFound ||
      (refused.reason == wire::RefusalReason::kEdgeFull && !refused.everywhere);
  if (!others_may_admit && !must_wait) return fail({refused.reason, refused.retry, refused.cause});
  request_->on_edge_full(now, refused);
  return std::nullopt;
}

std::optional<Requester::Refusal> Requester::give_up_if_exhausted(Time now) {
  if (!request_ || !request_->exhausted(now)) return std::nullopt;
  chooser_.distrust_route();
  for (const Address& edge : request_->silent_edges(now)) chooser_.suspect(now, edge);
  const std::optional<wire::Refused>& full = request_->edge_full();
  if (asking()) unheard_ = !full;
  if (asking() && !full) unheard_at_ = now;
  return fail(full ? Refusal{full->reason, full->retry, full->cause}
                   : Refusal{{}, timing::kFirstRetry});
}

std::optional<Requester::Refusal> Requester::fail(const Refusal& refusal) {
  const bool awaited = asking();
  request_.reset();
  return awaited ? std::optional(refusal) : std::nullopt;
}

void Requester::on_close(LinkId link) {
  kept_.close(link);
  if (request_) request_->release(link);
}

void Requester::advance(Time now, EdgeLink* trusted) {
  if (!request_) return;
  if (!request_->started()) {
    if (now < limit_.next_allowed()) return;
    limit_.count(now);
  }
  request_->advance(now, trusted, kept_, chooser_);
}

Time Requester::deadline(const EdgeLink* trusted) const {
  if (!request_) return kNever;
  return request_->started() ? request_->deadline(trusted, kept_) : limit_.next_allowed();
}

}  // namespace convoy::player
