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

LayoutChange::LayoutChange(Session& session, const Growth& growth, std::uint32_t seed)
    : LayoutChange(session, growth.joining, seed, /*accept_loss=*/false,
                   [&session, growth](const auto& replies) {
                     return plan_growth(session.layout(), replies, growth);
                   }) {}

LayoutChange::LayoutChange(Session& session, AcceptLoss /*word*/, std::uint32_t seed)
    : LayoutChange(session, {}, seed, /*accept_loss=*/true, [&session](const auto& replies) {
        return plan_accepting_loss(session.layout(), replies);
      }) {}

LayoutChange::LayoutChange(Session& session, std::vector<Address> others, std::uint32_t seed,
                           bool accept_loss, Plan plan)
    : session_(session),
      others_(std::move(others)),
      plan_(std::move(plan)),
      random_(seed),
      vote_(session.caller(), session.layout(), seed, accept_loss) {
  session_.at({}, [this](Time now) { look(now); });
}

// The old shards delete their copies when the move ends. So a quorum of the new one must have run
// since before the copy, as any that has restarted may have lost what it was given.
Step LayoutChange::plan_move(const Caller::Replies& replies) {
  const Layout& layout = session_.layout();
  if (!layout.moving) return plan_new_shard(layout, replies, others_, copied_);
  const Shard& shard = layout.shards.back();
  const Seats silent = seats_where(shard, [&](const Member& member) {
    return before_copy_.contains(member.address) && !replies.contains(member.address);
  });
  const Seats unbroken = seats_where(shard, [&](const Member& member) {
    return before_copy_.contains(member.address) && replies.contains(member.address) &&
           before_copy_.at(member.address).incarnation() ==
               replies.at(member.address).incarnation();
  });
  copied_ = copied_ && is_quorum(shard, unbroken | silent);
  if (copied_ && !is_quorum(shard, unbroken)) {
    return {Step::Kind::kWait, "waiting for a quorum of the new shard"};
  }
  if (!copied_) before_copy_ = replies;
  return plan_new_shard(layout, replies, others_, copied_);
}

void LayoutChange::look(Time now) {
  session_.survey(now, others_, [this](Time then, const Caller::Replies& replies) {
    if (!session_.layout().known()) return look_again(then);
    take(then, plan_(replies), replies);
  });
}

// The pause is random, so that rival operators stop outbidding each other.
void LayoutChange::look_again(Time now) {
  session_.at(now + random_between(random_, 20ms, 200ms), [this](Time then) { look(then); });
}

void LayoutChange::take(Time now, const Step& step, const Caller::Replies& replies) {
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
      return copy(now);
    case Step::Kind::kVouch:
      for (const Address& address : step.vouched) {
        pb::Request request;
        request.set_vouch(replies.at(address).incarnation());
        session_.caller().ask(now, address, std::move(request));
      }
      return look_again(now);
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
              ? "waiting for a quorum of every shard to agree on the new layout"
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
  const auto write = [this](Time then, const std::string& entries, const Session::Task& go_on) {
    write_entries(then, session_, entries, go_on);
  };
  const auto finish = [this](Time then, Day) {
    copied_ = true;
    look(then);
  };
  const Layout& layout = session_.layout();
  read_ranges(now, session_,
              {layout.ranges_held(layout.shards.size() - 1), "copying positions to the new shard",
               write, finish});
}

}  // namespace convoy::store
