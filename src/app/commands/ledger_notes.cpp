#include "app/commands/ledger_notes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <random>

#include "adapters/crypto/crypto.h"
#include "app/commands/etcd_client.h"
#include "app/commands/ledger_file.h"
#include "app/commands/store_console.h"
#include "protocol/positions/clock_epoch.h"

namespace convoy::store {
namespace {

constexpr const char* kFolder = "/convoy/v1/ledger";
constexpr std::size_t kMostMarksOfANote = 500;

// The time of each student's latest erasure, and of their latest sign-out, under a hash.
using Marks = std::map<std::uint64_t, WallTime>;

Marks marks_of(const Fact& sign_outs, const Erasures& erasures) {
  Marks marks = sign_outs.entries;
  for (const auto& [student, time] : erasures) marks[name_of(student).first] = time;
  return marks;
}

Marks marks_of(const Ledger& ledger) {
  return marks_of(ledger.sign_outs(), ledger.erasures_under({}));
}

Marks lacking_in(const Marks& held, Marks wanted) {
  std::erase_if(wanted, [&](const auto& mark) {
    const auto found = held.find(mark.first);
    return found != held.end() && found->second >= mark.second;
  });
  return wanted;
}

// A line that was added from the store has the store's time, which is a little later than the one
// that `erase` wrote. As for Ledger::add_missing, it is the same erasure if the day is the same.
Marks news_in(const Ledger& ledger, const Marks& noted) {
  const auto by_erase = [](const Ledger::Line& line) { return line.store != 0; };
  const Marks exact = marks_of(ledger.sign_outs(), ledger.erasures_under({}, by_erase));
  Marks others = marks_of(ledger);
  std::erase_if(others, [&](const auto& mark) {
    const auto found = noted.find(mark.first);
    return found != noted.end() && day_of_epoch(found->second) >= day_of_epoch(mark.second);
  });
  others.merge(lacking_in(noted, exact));
  return others;
}

// etcd keeps each value that a key ever had, so a note is never rewritten, and has only new marks.
// It is encrypted, or whoever reaches etcd could tell that a guessed id was erased.
class Notes {
 public:
  using OfStore = std::pair<std::uint64_t, Marks>;

  explicit Notes(const Config& config)
      : etcd_(config),
        key_(crypto::hmac_sha256(
            auth::read_cluster_secret(auth::KeyFolder{config.keys.folder}.cluster_secret()),
            "ledger")) {
    for (const auto& [name, value] : etcd_.list(kFolder)) {
      const auto text = crypto::decrypt(key_, value);
      has_unreadable |= !text;
      if (!text) continue;
      const auto [number, store, afresh, marks] = nlohmann::json::parse(*text).get<Note>();
      next_ = number + 1;
      Marks& all = find(store) != stores.end() ? find(store)->second
                                               : stores.emplace_back(store, Marks()).second;
      if (afresh) all.clear();
      for (const auto& [hash, time] : marks) all[hash] = std::max(all[hash], time);
    }
  }

  std::vector<OfStore>::iterator find(std::uint64_t store) {
    return std::ranges::find(stores, store, &OfStore::first);
  }

  // `afresh` voids the store's earlier marks.
  void add(std::uint64_t store, bool afresh, Marks marks) {
    do {
      Marks some;
      while (!marks.empty() && some.size() < kMostMarksOfANote)
        some.insert(marks.extract(marks.begin()));
      const nlohmann::json note = Note{next_, store, std::exchange(afresh, false), some};
      etcd_.put(fmt::format("{}/{:012}-{:08x}", kFolder, next_++, std::random_device()()),
                crypto::encrypt(key_, note.dump()));
    } while (!marks.empty());
  }

  std::vector<OfStore> stores;  // As they were read. The oldest comes first.
  bool has_unreadable = false;

 private:
  using Note = std::tuple<std::uint64_t, std::uint64_t, bool, Marks>;

  EtcdClient etcd_;
  std::string key_;
  std::uint64_t next_ = 0;
};

Findings read_store(Console& console) {
  Findings found;
  const auto take = [&](const std::string& entries) {
    for (const Entry& entry : unpack_trusted(entries)) found.add(entry);
    return Task<>();
  };
  const auto read = [&]() -> Session::Command {
    co_await console.session().find_layout();
    co_await read_ranges(console.session(), std::vector(1, all_keys()),
                         "looking for the erasures that the ledger lacks", take);
    co_return "";
  };
  console.run(read());
  return found;
}

Marks marks_in_store(const Config& config) {
  Console console(config);
  const Findings found = read_store(console);
  return marks_of(found.sign_outs, found.erasures);
}

void add_what_store_has(const Config& config, const std::filesystem::path& path) {
  Console console(config);
  Ledger ledger = open_ledger(path);
  const auto scan = [&session = console.session(), &ledger]() -> Session::Command {
    co_await session.find_layout();
    const Scan found = co_await scan_store(session, ledger, [](const std::string&) {});
    if (!found.trouble.empty()) throw std::runtime_error(found.trouble);
    if (!ledger.covers(session.layout().store, found.ledger_since))
      throw std::runtime_error(ledger.name() + " is not the store's ledger");
    co_return "";
  };
  console.run(scan());
}

// Ledger::add_missing goes by the day, but a note that was made from a mended copy has the store's
// own time of an erasure, which is a little later than the one that `erase` wrote.
void add_times_of_store(const Config& config, Ledger& ledger, const Marks& lacking) {
  Console console(config);
  Findings found = read_store(console);
  std::erase_if(found.for_ledger, [&](const auto& erasure) {
    const auto wanted = lacking.find(name_of(erasure.first).first);
    return wanted == lacking.end() || erasure.second < wanted->second;
  });
  ledger.add(found.for_ledger, found.first_issuer);
}

[[noreturn]] void refuse_unchecked(const Ledger& ledger, std::string_view why) {
  throw std::runtime_error(fmt::format(
      "the ledger cannot be told from an older copy, as {}. {}. If nobody was erased or signed out "
      "since, pass --without-ledger, which still heeds it",
      why, ledger.describe_last_line()));
}

Notes notes_for_restore(const Config& config, const Ledger& ledger) {
  if (config.cluster.etcd.empty()) refuse_unchecked(ledger, "the config names no etcd");
  try {
    return Notes(config);
  } catch (const std::exception& error) {
    refuse_unchecked(ledger, error.what());
  }
}

std::vector<Notes::OfStore> noted_since(const Config& config, const Ledger& ledger,
                                        std::uint64_t store) {
  Notes notes = notes_for_restore(config, ledger);
  const auto own = notes.find(store);
  if (own == notes.stores.end()) {
    refuse_unchecked(ledger, notes.has_unreadable ? "etcd's notes are under another cluster secret"
                                                  : "etcd has no note of this backup's store");
  }
  notes.stores.erase(notes.stores.begin(), own);
  return std::move(notes.stores);
}

}  // namespace

bool note_ledger(const Config& config, const std::filesystem::path& path, std::uint64_t store,
                 LedgerState state) {
  if (config.cluster.etcd.empty()) return true;
  // First, or another command's erasure meanwhile would make the ledger look outdated.
  Notes notes(config);
  const auto noted = notes.find(store);
  if (noted == notes.stores.end() && state == LedgerState::kUnchecked)
    add_what_store_has(config, path);
  Ledger ledger = open_ledger(path);
  if (noted != notes.stores.end() && state == LedgerState::kHasWhatStoreHas) {
    if (const Marks lacking = lacking_in(marks_of(ledger), noted->second); !lacking.empty())
      add_times_of_store(config, ledger, lacking);
  }
  const Marks held = marks_of(ledger);
  const bool replaces_lost = state == LedgerState::kReplacesLost;
  if (replaces_lost || noted == notes.stores.end()) {
    notes.add(store, replaces_lost, held);
    return true;
  }
  if (Marks news = news_in(ledger, noted->second); !news.empty())
    notes.add(store, false, std::move(news));
  return lacking_in(held, noted->second).empty();
}

void note_current_ledger(const Config& config, const std::filesystem::path& path,
                         std::uint64_t store, LedgerState state) {
  if (note_ledger(config, path, store, state)) return;
  throw std::runtime_error(fmt::format(
      "{} is an outdated copy. Put the latest there, or let `convoy positions backup` mend it",
      weakly_canonical(path).string()));
}

void require_current_ledger(const Config& config, const std::filesystem::path& path,
                            std::uint64_t backed_up) {
  // First, or another command's erasure meanwhile would make the ledger look outdated.
  const std::vector<Notes::OfStore> noted = noted_since(config, open_ledger(path), backed_up);
  const Ledger ledger = open_ledger(path);
  const Marks held = marks_of(ledger);
  for (const auto& [store, marks] : noted) {
    Marks lacking = lacking_in(held, marks);
    // It may have begun a ledger of its own.
    if (!lacking.empty() && store != backed_up && store == find_layout(config).store)
      lacking = lacking_in(marks_in_store(config), std::move(lacking));
    if (lacking.empty()) continue;
    throw std::runtime_error(fmt::format(
        "the ledger {} is an outdated copy, which lacks an erasure or a sign-out. Name the latest "
        "with --ledger FILE. If its store is intact, `backup` brings it up to date. Otherwise pass "
        "--without-ledger, and then erase and sign out those students again",
        ledger.name()));
  }
}

void require_erasures_since(const Config& config, const std::filesystem::path& path,
                            WallTime time) {
  std::map<std::uint64_t, Marks> noted;
  if (!config.cluster.etcd.empty()) {
    const Notes notes(config);
    noted.insert(notes.stores.begin(), notes.stores.end());
  }
  Console console(config);
  const Findings found = read_store(console);
  const Ledger ledger = open_ledger(path);  // Last, as an erasure reaches it first.
  const Marks held = marks_of(ledger);
  const auto any_since = [&](const auto& lacking) {
    return std::ranges::any_of(lacking, [&](const auto& one) { return one.second >= time; });
  };
  if (any_since(ledger.missing_of(found.for_ledger, found.first_issuer)) ||
      std::ranges::any_of(noted,
                          [&](const auto& of) { return any_since(lacking_in(held, of.second)); })) {
    throw std::runtime_error(fmt::format(
        "the ledger {} is missing or outdated. Run this where the latest is. If that is lost, "
        "`convoy positions backup` mends it, or says how to",
        ledger.name()));
  }
  for (const std::uint64_t store : ledger.stores_since(time)) {
    if (store == console.session().layout().store || noted.contains(store)) continue;
    throw std::runtime_error(fmt::format(
        "the ledger cannot be told from an older copy, as one of its stores is gone, and etcd has "
        "no note of it. {}. If it is the latest, nothing is left to do. If the library's backup is "
        "later than that store's loss, give its time with --backup-time",
        ledger.describe_last_line()));
  }
}

}  // namespace convoy::store
