#include "roles/store/backup.h"

#include <fmt/format.h>

namespace convoy::store {

Backup::Backup(Session& session, Ledger& ledger, std::function<void(const std::string&)> keep)
    : session_(session), ledger_(ledger), keep_(std::move(keep)) {
  const auto take = [this](const std::string& entries) {
    positions_ += std::ranges::count_if(unpack_trusted(entries), is_position);
    keep_(entries);
  };
  session_.await_layout([this, take](Time now) {
    scan_store(began_ = now, session_, ledger_, take, std::bind_front(&Backup::finish, this));
  });
}

void Backup::finish(Time /*now*/, const Scan& found) {
  const std::uint64_t store = session_.layout().store;
  const Fact source{
      {{kSourceStore, store}, {kSourceTime, session_.clock(began_, kSourceOfBackup)}}};
  std::string last;
  append_entry(last, encode_key(kLedgerOfStore), encode_value(Fact{{{0, found.ledger_since}}}));
  append_entry(last, encode_key(kSourceOfBackup), encode_value(source));
  keep_(last);
  std::string report = fmt::format("backed up {} positions", positions_);
  // A backup is worth having even so.
  if (!found.trouble.empty()) {
    report += "\nbut a restore also needs the ledger of erasures: " + found.trouble;
  } else if (!ledger_.covers(store, found.ledger_since)) {
    report +=
        "\nbut a restore also needs the store's ledger of erasures, which is not " + ledger_.name();
  }
  session_.end(true, report);
}

}  // namespace convoy::store
