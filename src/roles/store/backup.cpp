#include "roles/store/backup.h"

#include <fmt/format.h>

namespace convoy::store {

Backup::Backup(Session& session, std::function<void(const std::string&)> keep,
               std::uint64_t epoch_now)
    : session_(session),
      keep_(std::move(keep)),
      reader_(session, {{slot_boundary(0), slot_boundary(kSlots)}}),
      epoch_at_start_(epoch_now) {
  session_.await_layout([this](Time now) { read(began_ = now); });
}

void Backup::read(Time now) {
  session_.set_activity(fmt::format("reading from two replicas of each shard: {} positions ({}%)",
                                    positions_, reader_.percent_done()));
  reader_.next(now, [this](Time then, const std::optional<std::string>& entries) {
    if (!entries) {
      const std::uint64_t began =
          session_.client().agreed_epoch(began_, kSourceOfBackup, epoch_at_start_);
      std::string source;
      append_entry(source, encode_key(kSourceOfBackup),
                   encode_value(ticket_alone({began, session_.layout().store})));
      keep_(source);
      return session_.end(true, fmt::format("backed up {} positions", positions_));
    }
    positions_ += std::ranges::count_if(unpack_trusted(*entries), is_position);
    keep_(*entries);
    read(then);
  });
}

}  // namespace convoy::store
