#include "store/quorum.h"

#include "store/planted_bugs.h"
#include "store/store.pb.h"

namespace convoy::store {

std::optional<Vote> vote_in(const pb::Reply& reply) {
  if (!reply.ok() || reply.crash_vector_size() != kReplicas) return std::nullopt;
  Vote vote{.values = reply.values()};
  std::ranges::copy(reply.crash_vector(), vote.crash_vector.begin());
  return vote;
}

std::optional<std::array<const Vote*, 2>> find_quorum(const Votes& votes) {
  for (std::size_t a = 0; a < kReplicas; ++a) {
    if (!votes[a]) continue;
    if (planted(Bug::kAcknowledgeAfterOne)) return std::array{&*votes[a], &*votes[a]};
    for (std::size_t b = a + 1; b < kReplicas; ++b) {
      if (!votes[b]) continue;
      const CrashVector& first = votes[a]->crash_vector;
      const CrashVector& second = votes[b]->crash_vector;
      if ((first[a] == second[a] && first[b] == second[b]) || planted(Bug::kIgnoreCrashVectors)) {
        return std::array{&*votes[a], &*votes[b]};
      }
    }
  }
  return std::nullopt;
}

}  // namespace convoy::store
