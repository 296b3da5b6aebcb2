#include "roles/store/layout_vote.h"

#include "roles/store/planted_bugs.h"
#include "roles/store/quorum.h"

namespace convoy::store {

void LayoutVote::hold(Time now, const Layout& wanted, const Done& done) {
  highest_ballot_ = ((highest_ballot_ >> 32) + 1) << 32 | seed_;
  pb::Request prepare;
  prepare.set_prepare(highest_ballot_);
  put(now, std::move(prepare), wanted, done,
      [this, wanted, done, ballot = highest_ballot_](Time then, const Caller::Replies& replies) {
        pb::Request accept;
        pb::Proposal& proposal = *accept.mutable_accept();
        to_message(wanted, *proposal.mutable_layout());
        for (const auto& [address, reply] : replies) {
          if (planted(Bug::kIgnoreRivalProposals)) break;
          if (reply.accepted().ballot() > proposal.ballot()) proposal = reply.accepted();
        }
        proposal.set_ballot(ballot);
        const Layout next = from_message(proposal.layout());
        put(then, std::move(accept), next, done, [next, done](Time later, const auto&) {
          done(later, {next, true});
        });
      });
}

void LayoutVote::put(Time now, pb::Request request, const Layout& next, Done failed,
                     Carried carried) {
  const auto enough = [this, next](const auto& replies) { return is_carried(next, replies); };
  const auto count = [=, this, failed = std::move(failed), carried = std::move(carried)](
                         Time then, const Caller::Replies& replies) {
    for (const auto& [address, reply] : replies) outbid(reply.promised_ballot());
    enough(replies) ? carried(then, replies) : failed(then, {next});
  };
  caller_.call_all(now, current_.addresses(), caller_.encode(std::move(request)), count, enough);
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
