#include "roles/store/backup.h"

#include <fmt/format.h>

namespace convoy::store {

Session::Command back_up(Session& session, Ledger& ledger,
                         std::function<void(const std::string&)> keep) {
  co_await session.find_layout();
  const Time began = session.now;
  const std::size_t lines = ledger.lines();
  std::uint64_t positions = 0;
  const Scan found = co_await scan_store(session, ledger, [&](const std::string& entries) {
    positions += std::ranges::count_if(unpack_trusted(entries), is_position);
    keep(entries);
  });
  const std::uint64_t store = session.layout().store;
  Fact source{{{kSourceStore, store}, {kSourceTime, session.clock(began, kSourceOfBackup)}}};
  if (found.trouble.empty() && ledger.covers(store, found.ledger_since))
    source.entries[kSourceLedgerLines] = lines;
  std::string last;
  append_entry(last, encode_key(kLedgerOfStore), encode_value(Fact{{{0, found.ledger_since}}}));
  append_entry(last, encode_key(kSourceOfBackup), encode_value(source));
  keep(last);
  std::string report = fmt::format("backed up {} positions", positions);
  // A backup is worth having even so.
  if (!found.trouble.empty()) {
    report += "\nbut a restore also needs the ledger of erasures: " + found.trouble;
  } else if (!ledger.covers(store, found.ledger_since)) {
    report +=
        "\nbut a restore also needs the store's ledger of erasures, which is not " + ledger.name();
  }
  co_return report;
}

}  // namespace convoy::store
