#include "roles/store/pull.h"

#include "roles/store/digests.h"
#include "roles/store/retry.h"
#include "roles/store/store.pb.h"

namespace convoy::store {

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

Pull::Pull(Time now, const Surroundings& surroundings, Address peer,
           const std::vector<KeyRange>& ranges)
    : surroundings_(surroundings), peer_(std::move(peer)), left_(ranges) {
  for (Task<>& task : pulling_) task = pull_pieces(now);
}

Task<> Pull::pull_pieces(Time now) {
  Disk& disk = surroundings_.disk;
  const PullSettings& settings = surroundings_.settings;
  while (pieces_begun_ < left_.size()) {
    for (KeyRange& left = left_[pieces_begun_++]; !left.empty();) {
      const auto local = co_await called_back<std::optional<Page>>(
          now, [&](auto done) { disk.scan(left, settings.page_bytes, done); });
      if (!local) co_return surroundings_.on_disk_error(now);
      pb::Request request;
      pb::Fetch& fetch = *request.mutable_fetch();
      fetch.set_from(left.from);
      fetch.set_to(local->end);
      const std::vector<Entry> held = unpack_trusted(local->entries);
      const std::size_t buckets =
          (held.size() + settings.entries_per_bucket - 1) / settings.entries_per_bucket;
      for (const std::uint64_t each : digest(held, buckets)) fetch.add_digests(each);
      const pb::Reply reply = co_await surroundings_.caller.ask(now, peer_, std::move(request));
      if (!is_page(reply, left.from)) {
        co_await surroundings_.caller.pause(now, kRetryPause);
        continue;
      }
      sources_.insert(reply.incarnation());
      if (!reply.entries().empty()) {
        const auto merged = co_await called_back<std::optional<std::string>>(
            now, [&](auto done) { disk.merge(reply.entries(), done); });
        if (!merged) co_return surroundings_.on_disk_error(now);
        surroundings_.stats.positions_fetched += count_values(*merged);
      }
      left.from = reply.end();
    }
  }
}

}  // namespace convoy::store
