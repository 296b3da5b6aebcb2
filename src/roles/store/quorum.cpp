#include "roles/store/quorum.h"

#include <utility>

#include "roles/store/planted_bugs.h"
#include "roles/store/store.pb.h"

namespace convoy::store {
namespace {

// Each must give a majority. They differ only while the shard has newcomers.
std::array<Seats, 2> groups_of(const Shard& shard) {
  const Seats settled =
      seats_where(shard, [](const Member& member) { return member.role == Role::kSettled; });
  return {planted(Bug::kTrustNewcomers) ? voters_of(shard) : settled, voters_of(shard)};
}

int beyond_majority(Seats group, Seats seats) {
  return static_cast<int>((seats & group).count()) - static_cast<int>(group.count() / 2 + 1);
}

bool are_acquainted(const Votes& votes, Seats seats) {
  for (std::size_t voter = 0; voter < votes.size(); ++voter) {
    for (std::size_t seat = 0; seats[voter] && seat < votes.size(); ++seat) {
      if (seats[seat] && votes[voter]->crash_vector[seat] != votes[seat]->crash_vector[seat])
        return false;
    }
  }
  return true;
}

}  // namespace

Seats voters_of(const Shard& shard) {
  return seats_where(shard, [](const Member& member) { return member.role != Role::kLearner; });
}

int seats_to_spare(const Shard& shard, Seats seats) {
  const auto [settled, voters] = groups_of(shard);
  return std::min(beyond_majority(settled, seats), beyond_majority(voters, seats));
}

// A majority of a group meets each of its quorums. One seat more meets them twice, which makes up
// for one disk that has lost a write: this replica's own, or that of a peer which is not serving.
bool is_enough_to_copy(const Shard& shard, Seats disks, Seats serving) {
  const int needed = planted(Bug::kCopyTwoOfFive) && shard.size() == kMostReplicas ? 0 : 1;
  return std::ranges::all_of(groups_of(shard), [&](Seats group) {
    return beyond_majority(group, serving) >= 0 || beyond_majority(group, disks) >= needed;
  });
}

std::optional<Vote> vote_in(const pb::Reply& reply) {
  if (!reply.ok() || !is_shard_size(reply.crash_vector_size())) return std::nullopt;
  auto values = unpack_values(reply.values());
  if (!values) return std::nullopt;
  Vote vote{.values = *std::move(values)};
  std::ranges::copy(reply.crash_vector(), vote.crash_vector.begin());
  return vote;
}

Seats seats_of(const Votes& votes) {
  Seats seats;
  for (std::size_t seat = 0; seat < votes.size(); ++seat) seats[seat] = votes[seat].has_value();
  return seats;
}

Seats find_quorum(const Shard& shard, const Votes& votes) {
  const Seats voted = seats_of(votes);
  if (planted(Bug::kAcknowledgeAfterOne)) return voted;
  for (std::uint64_t bits = 1; bits <= voted.to_ulong(); ++bits) {
    const Seats seats(bits);
    if ((seats & voted) != seats || !is_quorum(shard, seats)) continue;
    if (are_acquainted(votes, seats) || planted(Bug::kIgnoreCrashVectors)) return seats;
  }
  return {};
}

void Restarts::note(Time now, const Vote& vote) {
  for (std::size_t seat = 0; seat < known_.size(); ++seat) {
    if (known_[seat] != vote.crash_vector[seat]) noticed_[seat] = now;
  }
  known_ = vote.crash_vector;
}

Time Restarts::intact_since(const Shard& shard) const {
  auto times = noticed_;
  std::ranges::sort(times, std::greater());
  return times[groups_of(shard).front().count() / 2];
}

}  // namespace convoy::store
