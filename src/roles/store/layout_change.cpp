#include "roles/store/layout_change.h"

#include <fmt/format.h>

namespace convoy::store {

LayoutChange::LayoutChange(Session& session, const Replacement& replacement, std::uint32_t seed)
    : LayoutChange(session, {replacement.joining, replacement.leaving}, seed,
                   replacement.accept_loss, [this, replacement](const auto& replies) {
                     begun_ = begun_ || session_.layout().seat_of(replacement.leaving);
                     // It may be silent, and would hold up each survey.
                     if (begun_) std::erase(others_, replacement.leaving);
                     return plan_replacement(session_.layout(), replies, replacement, begun_);
                   }) {}

LayoutChange::LayoutChange(Session& session, const std::vector<Address>& new_shard,
                           std::uint32_t seed)
    : LayoutChange(session, new_shard, seed, /*accept_loss=*/false,
                   std::bind_front(&LayoutChange::plan_move, this)) {}

LayoutChange::LayoutChange(Session& session, std::vector<Address> others, std::uint32_t seed,
                           bool accept_loss, Plan plan)
    : session_(session),
      others_(std::move(others)),
      plan_(std::move(plan)),
      random_(seed),
      vote_(session.caller(), session.layout(), seed, accept_loss),
      writer_(session) {
  session_.at({}, [this](Time now) { look(now); });
}

// The old shards delete their copies when the move ends. So two of the new replicas must have run
// since before the copy, as any that has restarted may have lost what it was given.
Step LayoutChange::plan_move(const Caller::Replies& replies) {
  const Layout& layout = session_.layout();
  if (!layout.moving) return plan_new_shard(layout, replies, others_, copied_);
  int unbroken = 0;
  int silent = 0;
  for (const Member& member : layout.shards.back()) {
    const auto before = before_copy_.find(member.address);
    const auto reply = replies.find(member.address);
    if (before == before_copy_.end()) continue;
    if (reply == replies.end()) {
      ++silent;
    } else if (reply->second.incarnation() == before->second.incarnation()) {
      ++unbroken;
    }
  }
  copied_ = copied_ && unbroken + silent >= 2;
  if (copied_ && unbroken < 2) {
    return {Step::Kind::kWait, "waiting for two replicas of the new shard"};
  }
  if (!copied_) before_copy_ = replies;
  return plan_new_shard(layout, replies, others_, copied_);
}

void LayoutChange::look(Time now) {
  session_.survey(now, others_, [this](Time then, const Caller::Replies& replies) {
    if (!session_.layout().known()) return look_again(then);
    take(then, plan_(replies));
  });
}

// The pause is random, so that rival operators stop outbidding each other.
void LayoutChange::look_again(Time now) {
  session_.at(now + random_between(random_, 20ms, 200ms), [this](Time then) { look(then); });
}

void LayoutChange::take(Time now, const Step& step) {
  const bool first_time = steps_seen_.insert(step.text).second;
  if (first_time) session_.note_progress(now);
  // A vote that fails says why.
  if (step.kind != Step::Kind::kPropose || first_time) session_.set_activity(step.text);
  switch (step.kind) {
    case Step::Kind::kWait:
      return look_again(now);
    case Step::Kind::kPropose:
      return propose(now, step.next);
    case Step::Kind::kCopy:
      reader_ = std::make_unique<BulkReader>(
          session_, session_.layout().ranges_held(session_.layout().shards.size() - 1));
      return copy(now);
    case Step::Kind::kDone:
      return session_.end(true, step.text);
    case Step::Kind::kRefuse:
      return session_.end(false, step.text);
  }
}

void LayoutChange::propose(Time now, const Layout& wanted) {
  vote_.hold(now, wanted, [this, wanted](Time then, const LayoutVote::Result& result) {
    if (!result.agreed) {
      session_.set_activity(
          result.proposed == wanted
              ? "waiting for two replicas of every shard to agree on the new layout"
              : fmt::format("finishing an earlier command, whose layout ({}) would leave a shard "
                            "with no quorum now. Bring its replicas back, or run replace with "
                            "--accept-loss",
                            fmt::join(result.proposed.addresses(), " ")));
      return look_again(then);
    }
    const Layout before = session_.layout();
    session_.adopt(result.proposed);
    // No survey would tell a node that leaves.
    for (const Address& address : before.addresses()) {
      if (!result.proposed.seat_of(address)) session_.caller().probe(then, address);
    }
    look(then);
  });
}

// Writes since the move began reach both shards by themselves. This brings the earlier ones.
void LayoutChange::copy(Time now) {
  session_.set_activity(fmt::format("copying positions to the new shard: {} so far ({}%)",
                                    writer_.written(), reader_->percent_done()));
  reader_->next(now, [this](Time then, std::optional<std::string> entries) {
    if (entries) {
      return writer_.write(then, std::move(*entries), [this](Time later) { copy(later); });
    }
    copied_ = true;
    look(then);
  });
}

}  // namespace convoy::store
