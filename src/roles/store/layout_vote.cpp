#include "roles/store/layout_vote.h"

#include "roles/store/planted_bugs.h"
#include "roles/store/quorum.h"

namespace convoy::store {

Task<LayoutVote::Result> LayoutVote::hold(Time& now, Layout next) {
  const std::uint64_t ballot = highest_ballot_ = ((highest_ballot_ >> 32) + 1) << 32 | seed_;
  const auto carried = [&](const Caller::Replies& replies) { return is_carried(next, replies); };
  pb::Request request;
  request.set_prepare(ballot);
  Caller::Replies replies = co_await caller_.ask_all(now, current_.addresses(), request, carried);
  for (const auto& [address, reply] : replies) outbid(reply.promised_ballot());
  if (!carried(replies)) co_return Result{next};

  pb::Proposal& proposal = *request.mutable_accept();
  to_message(next, *proposal.mutable_layout());
  for (const auto& [address, reply] : replies) {
    if (planted(Bug::kIgnoreRivalProposals)) break;
    if (reply.accepted().ballot() > proposal.ballot()) proposal = reply.accepted();
  }
  proposal.set_ballot(ballot);
  next = from_message(proposal.layout());
  replies = co_await caller_.ask_all(now, current_.addresses(), request, carried);
  for (const auto& [address, reply] : replies) outbid(reply.promised_ballot());
  co_return Result{next, carried(replies)};
}

// A replica that is catching up may have forgotten a vote, so it has none. Those that vote must be
// a quorum under the next layout too. As every layout needs the votes of a shard that loses a
// member, it can take the word of other shards' replicas that are catching up, which may be for
// long.
bool LayoutVote::is_carried(const Layout& next, const Caller::Replies& replies) const {
  if (next.number != current_.number + 1) return false;
  const auto stays = [&](const Member& member) { return next.seat_of(member.address).has_value(); };
  const auto is_kept = [&](const Shard& shard) {
    return (seats_where(shard, std::not_fn(stays)) & voters_of(shard)).none();
  };
  const bool replaces = !std::ranges::all_of(current_.shards, is_kept);
  for (std::size_t number = 0; number < current_.shards.size(); ++number) {
    const Shard& shard = current_.shards[number];
    const bool trusted = accept_loss_ || (replaces && is_kept(shard));
    Votes votes;
    for (std::size_t index = 0; index < shard.size(); ++index) {
      const auto reply = replies.find(shard[index].address);
      if (reply == replies.end()) continue;
      if (trusted || (stays(shard[index]) && reply->second.status().phase() == pb::SERVING)) {
        votes[index] = vote_in(reply->second);
      }
    }
    if (find_quorum(shard, votes).none() || number >= next.shards.size()) return false;
    if (!accept_loss_ && !is_quorum(next.shards[number], seats_of(votes))) return false;
  }
  return true;
}

}  // namespace convoy::store
