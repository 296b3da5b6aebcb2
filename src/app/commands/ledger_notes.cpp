#include "app/commands/ledger_notes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "app/commands/etcd_client.h"
#include "app/commands/ledger_file.h"
#include "base/core/file.h"

namespace convoy::store {
namespace {

constexpr const char* kKey = "/convoy/v1/ledger";

// A store has several marks if copies of its ledger were written apart.
using Note = std::pair<std::uint64_t, std::vector<std::uint64_t>>;

// The oldest store comes first.
std::vector<Note> read_notes(EtcdClient& etcd) {
  const std::string text = etcd.get(kKey);
  return text.empty() ? std::vector<Note>() : nlohmann::json::parse(text).get<std::vector<Note>>();
}

bool has_line(const Ledger& ledger, std::uint64_t mark) {
  return std::ranges::count(ledger.marks(), mark) != 0;
}

}  // namespace

void note_ledger(const Config& config, const std::filesystem::path& path, std::uint64_t store,
                 LedgerHas has) try {
  if (config.cluster.etcd.empty()) return;
  // Or this note could overwrite that of a later line.
  const File file(path, O_RDONLY);
  file.lock(LOCK_SH);
  const Ledger ledger = open_ledger(path);
  EtcdClient etcd(config);
  std::vector<Note> notes = read_notes(etcd);
  auto note = std::ranges::find(notes, store, &Note::first);
  if (note == notes.end()) note = notes.insert(note, {store, {}});
  std::erase_if(note->second, [&](std::uint64_t mark) {
    return has == LedgerHas::kAllOfTheStore || has_line(ledger, mark);
  });
  if (!ledger.marks().empty()) note->second.push_back(ledger.marks().back());
  etcd.put(kKey, nlohmann::json(notes).dump());
} catch (const std::exception& error) {
  std::cerr << "until the next backup, a restore cannot tell this ledger from an older copy: "
            << error.what() << '\n';
}

void require_current_ledger(const Config& config, const Ledger& ledger, std::uint64_t backed_up,
                            std::uint64_t present) {
  if (config.cluster.etcd.empty()) return;
  std::vector<Note> notes;
  try {
    EtcdClient etcd(config);
    notes = read_notes(etcd);
  } catch (const std::exception& error) {
    std::cerr << "check the ledger's date, as nothing shows that it is the latest copy: "
              << error.what() << '\n';
  }
  const auto own = std::ranges::find(notes, backed_up, &Note::first);
  if (own != notes.end()) notes.erase(notes.begin(), own);
  for (const auto& [store, marks] : notes) {
    if ((store == present && store != backed_up) ||
        std::ranges::all_of(marks, std::bind_front(has_line, std::cref(ledger)))) {
      continue;
    }
    throw std::runtime_error(fmt::format(
        "the ledger {} is an outdated copy, which lacks an erasure or a sign-out. Name the latest "
        "with --ledger FILE. If its store is intact, `backup` brings it up to date. Otherwise pass "
        "--without-ledger, and then erase and sign out those students again",
        ledger.name()));
  }
}

}  // namespace convoy::store
