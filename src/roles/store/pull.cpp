#include "roles/store/pull.h"

#include "roles/store/digests.h"
#include "roles/store/store.pb.h"

namespace convoy::store {
namespace {

// One piece is scanned here while another is scanned at the peer.
constexpr std::size_t kPiecesAtOnce = 2;
constexpr Duration kRetryPause = 50ms;

}  // namespace

bool is_page(const pb::Reply& reply, const std::string& from) {
  const auto entries = unpack_entries(reply.entries());
  return reply.ok() && reply.end().size() >= slot_boundary(0).size() && reply.end() > from &&
         entries && lie_between(*entries, from, reply.end());
}

Slot count_slots(const std::vector<KeyRange>& ranges) {
  Slot slots = 0;
  for (const KeyRange& range : ranges) slots += range.slots();
  return slots;
}

Pull::Pull(const Surroundings& surroundings, Address peer, const std::vector<KeyRange>& ranges)
    : surroundings_(surroundings), peer_(std::move(peer)), left_(ranges) {}

void Pull::advance(Time now) {
  std::size_t under_way = 0;
  for (std::size_t piece = 0; piece < left_.size() && under_way < kPiecesAtOnce; ++piece) {
    if (left_[piece].empty()) continue;
    ++under_way;
    if (now < next_try_[piece]) continue;
    next_try_[piece] = kNever;
    surroundings_.disk.scan(left_[piece], surroundings_.settings.page_bytes,
                            while_alive(this, &Pull::fetch, piece));
  }
}

void Pull::fetch(std::size_t piece, Time now, const std::optional<Page>& local) {
  if (!local) return surroundings_.on_disk_error(now);
  pb::Request request;
  pb::Fetch& fetch = *request.mutable_fetch();
  fetch.set_from(left_[piece].from);
  fetch.set_to(local->end);
  const auto digests =
      digest_buckets(unpack_trusted(local->entries), surroundings_.settings.entries_per_bucket);
  fetch.mutable_digests()->Add(digests.begin(), digests.end());
  surroundings_.caller.ask(now, peer_, std::move(request), while_alive(this, &Pull::apply, piece));
}

void Pull::apply(std::size_t piece, Time now, const pb::Reply* reply) {
  if (reply == nullptr || !is_page(*reply, left_[piece].from)) {
    next_try_[piece] = now + kRetryPause;
    return;
  }
  sources_.insert(reply->incarnation());
  if (reply->entries().empty()) return pass(piece, reply->end(), now, std::string());
  surroundings_.disk.merge(reply->entries(), while_alive(this, &Pull::pass, piece, reply->end()));
}

void Pull::pass(std::size_t piece, const std::string& end, Time now,
                const std::optional<std::string>& merged) {
  if (!merged) return surroundings_.on_disk_error(now);
  surroundings_.stats.positions_fetched += count_values(*merged);
  left_[piece].from = end;
  next_try_[piece] = now;
  advance(now);
}

}  // namespace convoy::store
