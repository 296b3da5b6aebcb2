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

// The time of each student's latest erasure, and of their latest sign-out, under a hash.
using Marks = std::map<std::uint64_t, WallTime>;
using Note = std::pair<std::uint64_t, Marks>;

// The oldest store comes first.
std::vector<Note> read_notes(EtcdClient& etcd) {
  const std::string text = etcd.get(kKey);
  return text.empty() ? std::vector<Note>() : nlohmann::json::parse(text).get<std::vector<Note>>();
}

Marks marks_of(const Ledger& ledger) {
  Marks marks = ledger.sign_outs().entries;
  for (const auto& [student, time] : ledger.erasures_under({}))
    marks[name_of(student).first] = time;
  return marks;
}

Marks latest_of(Marks marks, const Marks& others) {
  for (const auto& [hash, time] : others) marks[hash] = std::max(marks[hash], time);
  return marks;
}

}  // namespace

bool note_ledger(const Config& config, const std::filesystem::path& path, std::uint64_t store,
                 bool replaces_lost) try {
  if (config.cluster.etcd.empty()) return true;
  // Or this note could overwrite that of a later line.
  const File file(path, O_RDONLY);
  file.lock(LOCK_SH);
  const Marks held = marks_of(open_ledger(path));
  EtcdClient etcd(config);
  std::vector<Note> notes = read_notes(etcd);
  auto note = std::ranges::find(notes, store, &Note::first);
  if (note == notes.end()) note = notes.insert(note, {store, {}});
  note->second = replaces_lost ? held : latest_of(held, note->second);
  etcd.put(kKey, nlohmann::json(notes).dump());
  return note->second == held;
} catch (const std::exception& error) {
  std::cerr << "until the next backup, a restore cannot tell this ledger from an older copy: "
            << error.what() << '\n';
  return true;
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
  const Marks held = marks_of(ledger);
  for (const auto& [store, marks] : notes) {
    if ((store == present && store != backed_up) || latest_of(held, marks) == held) continue;
    throw std::runtime_error(fmt::format(
        "the ledger {} is an outdated copy, which lacks an erasure or a sign-out. Name the latest "
        "with --ledger FILE. If its store is intact, `backup` brings it up to date. Otherwise pass "
        "--without-ledger, and then erase and sign out those students again",
        ledger.name()));
  }
}

}  // namespace convoy::store
