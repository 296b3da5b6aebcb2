#include "roles/store/quorum.h"

#include "roles/store/planted_bugs.h"
#include "roles/store/store.pb.h"

namespace convoy::store {

std::optional<Vote> vote_in(const pb::Reply& reply) {
  if (!reply.ok() || reply.crash_vector_size() != kReplicas) return std::nullopt;
  auto values = unpack_values(reply.values());
  if (!values) return std::nullopt;
  Vote vote{.values = *std::move(values)};
  std::ranges::copy(reply.crash_vector(), vote.crash_vector.begin());
  return vote;
}

std::optional<std::array<const Vote*, 2>> find_quorum(const Votes& votes) {
  for (std::size_t a = 0; a < kReplicas; ++a) {
    const std::optional<Vote>& first = votes[a];
    if (!first) continue;
    if (planted(Bug::kAcknowledgeAfterOne)) return std::array{&*first, &*first};
    for (std::size_t b = a + 1; b < kReplicas; ++b) {
      const std::optional<Vote>& second = votes[b];
      if (!second) continue;
      const bool acquainted = first->crash_vector[a] == second->crash_vector[a] &&
                              first->crash_vector[b] == second->crash_vector[b];
      if (acquainted || planted(Bug::kIgnoreCrashVectors)) return std::array{&*first, &*second};
    }
  }
  return std::nullopt;
}

void Restarts::note(Time now, const Vote& vote) {
  for (std::size_t seat = 0; seat < kReplicas; ++seat) {
    if (known_[seat] != vote.crash_vector[seat]) noticed_[seat] = now;
  }
  known_ = vote.crash_vector;
}

Time Restarts::intact_since() const {
  std::array<Time, kReplicas> times = noticed_;
  std::ranges::sort(times, std::greater());
  return times[1];
}

}  // namespace convoy::store
