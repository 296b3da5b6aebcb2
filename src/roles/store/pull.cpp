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

Pull::Pull(const Surroundings& surroundings, Address peer, const std::vector<KeyRange>& ranges)
    : surroundings_(surroundings), peer_(std::move(peer)) {
  for (const KeyRange& range : ranges) pieces_.push_back({range});
  slots_ = slots_left();
}

Slot Pull::slots_left() const {
  Slot slots = 0;
  for (const Piece& piece : pieces_) slots += piece.left.slots();
  return slots;
}

void Pull::advance(Time now) {
  std::size_t under_way = 0;
  for (std::size_t i = 0; i < pieces_.size() && under_way < kPiecesAtOnce; ++i) {
    if (pieces_[i].left.empty()) continue;
    ++under_way;
    if (!pieces_[i].busy && now >= pieces_[i].next_try) scan(i);
  }
}

void Pull::scan(std::size_t piece) {
  pieces_[piece].busy = true;
  surroundings_.disk.scan(pieces_[piece].left, surroundings_.settings.page_bytes,
                          [weak = weak_from_this(), piece](Time now, const auto& local) {
                            const auto self = weak.lock();
                            if (!self) return;
                            if (!local) return self->surroundings_.on_disk_error(now);
                            self->fetch(now, piece, *local);
                          });
}

void Pull::fetch(Time now, std::size_t piece, const Page& local) {
  pb::Request request;
  pb::Fetch& fetch = *request.mutable_fetch();
  fetch.set_from(pieces_[piece].left.from);
  fetch.set_to(local.end);
  const auto digests =
      digest_buckets(unpack_trusted(local.entries), surroundings_.settings.entries_per_bucket);
  fetch.mutable_digests()->Add(digests.begin(), digests.end());
  Caller& caller = surroundings_.caller;
  const bool sent = caller.call(now, peer_, caller.encode(std::move(request)),
                                [weak = weak_from_this(), piece](Time then, const auto* reply) {
                                  if (const auto self = weak.lock())
                                    self->apply(then, piece, reply);
                                });
  if (!sent) postpone(now, piece);
}

void Pull::apply(Time now, std::size_t piece, const pb::Reply* reply) {
  if (reply == nullptr || !is_page(*reply, pieces_[piece].left.from)) return postpone(now, piece);
  sources_.insert(reply->incarnation());
  if (reply->entries().empty()) return pass(now, piece, reply->end());
  surroundings_.disk.merge(reply->entries(), [weak = weak_from_this(), piece, end = reply->end()](
                                                 Time then, const auto& values) {
    const auto self = weak.lock();
    if (!self) return;
    if (!values) return self->surroundings_.on_disk_error(then);
    self->surroundings_.stats.positions_fetched += count_values(*values);
    self->pass(then, piece, end);
  });
}

void Pull::pass(Time now, std::size_t piece, std::string end) {
  pieces_[piece].left.from = std::move(end);
  pieces_[piece].busy = false;
  advance(now);
}

void Pull::postpone(Time now, std::size_t piece) {
  pieces_[piece].busy = false;
  pieces_[piece].next_try = now + kRetryPause;
}

}  // namespace convoy::store
