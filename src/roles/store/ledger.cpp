#include "roles/store/ledger.h"

#include <fmt/chrono.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "protocol/positions/clock_epoch.h"
#include "roles/store/sign_in_records.h"

namespace convoy::store {
namespace {

constexpr std::string_view kHeader = "convoy-erasures 1";

std::string with_checksum(std::string_view line) {
  return fmt::format("{} {:08x}", line, static_cast<std::uint32_t>(name_of(line).first));
}

std::string_view without_checksum(std::string_view line) { return line.substr(0, line.rfind(' ')); }

std::string date_of(WallTime time) {
  return fmt::format("{:%F at %R} UTC", fmt::gmtime(static_cast<std::time_t>(time / 1'000'000)));
}

bool are_alike(const Naming& one, const Naming& other) {
  return !one || !other || one->id == other->id;
}

}  // namespace

void Findings::add(const Entry& entry) {
  note_first_issuer(first_issuer, entry);
  if (student_of(entry.key) == kLedgerOfStore.student)
    ledger_since = ledger_since_in(decode_fact(entry.value));
  if (student_of(entry.key) == key_of_sign_outs().student)
    sign_outs = decode_fact(entry.value).value_or(Fact());
  const auto erasure = is_erasure(entry.key) ? decode_value(entry.value) : std::nullopt;
  if (!erasure) return;
  const WallTime latest = erasure->day == 0 ? kLatestEpoch : epoch_of_day(erasure->day + 1) - 1;
  erasures[StudentId(student_of(entry.key))] = erasure->erased;
  for_ledger[StudentId(student_of(entry.key))] = std::min(erasure->erased, latest);
}

WallTime ledger_since_in(const std::optional<Fact>& fact) {
  return fact && fact->entries.contains(0) ? fact->entries.at(0) : 0;
}

Ledger::Ledger(std::string name, std::string_view text, Append append)
    : name_(std::move(name)), append_(std::move(append)), exists_(!text.empty()) {
  std::istringstream lines{std::string(text)};
  std::string line;
  for (int number = 1; std::getline(lines, line); ++number) {
    boost::trim(line);
    // Two commands that begin a ledger together each write the header.
    if (line == kHeader ||
        (number > 1 && (line.empty() || (is_sound(line) && take(without_checksum(line))))))
      continue;
    throw std::runtime_error(
        number == 1 ? fmt::format("{} is no ledger of erasures that this version can read", name_)
                    : fmt::format("line {} of the ledger {} is damaged", number, name_));
  }
}

bool Ledger::is_sound(std::string_view line) {
  return line == with_checksum(without_checksum(line));
}

bool Ledger::take(std::string_view line) {
  std::istringstream words{std::string(line)};
  std::string kind;
  WallTime time = 0;
  std::uint64_t id = 0;
  words >> kind >> time >> std::hex >> id;
  ++lines_;
  time_of_last_line_ = time;
  if (kind == "store") {
    first_lines_.try_emplace(id, lines_);
    stores_[id].insert(time);
    return !words.fail();
  }
  if (kind == "signed-out") {
    sign_outs_.entries[id] = std::max(sign_outs_.entries[id], time);
    return !words.fail();
  }
  FirstIssuer first{id};
  std::string hash;
  words >> first.shares_with_no_issuer >> hash;
  constexpr std::size_t kHashDigits = 36;
  if (kind != "erased" || words.fail() || hash.size() != kHashDigits ||
      !std::ranges::all_of(hash, [](unsigned char digit) { return std::isxdigit(digit) != 0; })) {
    return false;
  }
  Line erasure{time, lines_};
  words >> erasure.store;
  erasures_[id == 0 ? Naming() : first].emplace(boost::algorithm::unhex(hash), erasure);
  return true;
}

void Ledger::write(const std::vector<std::string>& lines) {
  if (lines.empty()) return;
  std::string text = exists_ ? "" : fmt::format("{}\n", kHeader);
  for (const std::string& line : lines) {
    take(line);
    text += with_checksum(line) + '\n';
  }
  append_(text);
  exists_ = true;
}

bool Ledger::covers(std::uint64_t store, WallTime since) const {
  const auto found = stores_.find(store);
  return found != stores_.end() && (since == 0 || found->second.contains(since));
}

WallTime Ledger::erased_at(const StudentId& stored, const Naming& naming,
                           const Filter& counts) const {
  WallTime latest = 0;
  for (const auto& [theirs, erasures] : erasures_) {
    const StudentId id = are_alike(theirs, naming) ? stored : theirs->translated(stored, *naming);
    for (auto [next, end] = erasures.equal_range(erasure_key(id).student); next != end; ++next) {
      if (!counts || counts(next->second)) latest = std::max(latest, next->second.time);
    }
  }
  return latest;
}

bool Ledger::precedes(const Line& erasure, std::uint64_t store) const {
  return erasure.store != 0 && first_lines_.contains(store) &&
         erasure.number < first_lines_.at(store);
}

Erasures Ledger::erasures_under(const Naming& naming, const Filter& counts) const {
  Erasures all;
  for (const auto& [theirs, erasures] : erasures_) {
    if (!are_alike(theirs, naming)) continue;
    for (const auto& [hash, line] : erasures) {
      if (!counts || counts(line)) all[hash] = std::max(all[hash], line.time);
    }
  }
  return all;
}

std::string Ledger::describe() const {
  const Erasures all = erasures_under({});
  if (all.empty()) return fmt::format("the ledger {} has no erasure", name_);
  const WallTime last = std::ranges::max_element(all, {}, &Erasures::value_type::second)->second;
  return fmt::format("the ledger {} has {} erased student{}, the last on {}", name_, all.size(),
                     all.size() == 1 ? "" : "s", date_of(last));
}

std::string Ledger::describe_last_line() const {
  return fmt::format("The last line of {} is dated {}", name_, date_of(time_of_last_line_));
}

void Ledger::add(const Erasures& erasures, const Naming& naming, std::uint64_t made_now_in) {
  const FirstIssuer first = naming.value_or(FirstIssuer());
  std::vector<std::string> lines;
  for (const auto& [hash, time] : erasures) {
    lines.push_back(fmt::format("erased {} {:016x} {:d} {}", time, first.id,
                                first.shares_with_no_issuer, boost::algorithm::hex_lower(hash)));
    if (made_now_in != 0) lines.back() += fmt::format(" {:016x}", made_now_in);
  }
  write(lines);
}

void Ledger::add_sign_outs(const Fact& sign_outs) {
  std::vector<std::string> lines;
  for (const auto& [student, time] : sign_outs.entries) {
    const auto known = sign_outs_.entries.find(student);
    if (known == sign_outs_.entries.end() || known->second < time)
      lines.push_back(fmt::format("signed-out {} {:016x}", time, student));
  }
  write(lines);
}

Erasures Ledger::missing_of(Erasures erasures, const Naming& naming) const {
  const Erasures known = erasures_under(naming);
  std::erase_if(erasures, [&](const auto& erasure) {
    const auto found = known.find(erasure.first);
    return found != known.end() && day_of_epoch(found->second) >= day_of_epoch(erasure.second);
  });
  return erasures;
}

void Ledger::add_missing(Erasures erasures, const Naming& naming) {
  add(missing_of(std::move(erasures), naming), naming);
}

std::vector<std::uint64_t> Ledger::stores_since(WallTime time) const {
  std::map<std::size_t, std::uint64_t> in_order;
  for (const auto& [store, line] : first_lines_) in_order[line] = store;
  std::vector<std::uint64_t> stores;
  for (const auto& [line, store] : in_order) {
    if (*stores_.at(store).begin() <= time) stores.clear();
    stores.push_back(store);
  }
  return stores;
}

WallTime Ledger::cover(std::uint64_t store, WallTime stored, WallTime clock) {
  if (covers(store, stored)) return stored != 0 ? stored : *stores_[store].rbegin();
  const WallTime since = std::max(clock, stored + 1);
  write({fmt::format("store {} {:016x}", since, store)});
  return since;
}

Task<Scan> scan_store(Session& session, Ledger& ledger,
                      std::function<void(const std::string&)> take, bool replace_ledger) {
  Scan found;
  const auto note = [&](const std::string& entries) {
    for (const Entry& entry : unpack_trusted(entries)) found.add(entry);
    take(entries);
    return Task<>();
  };
  found.first_day_kept = co_await read_ranges(session, std::vector(1, all_keys()),
                                              "reading from a quorum of each shard", note);
  const std::uint64_t store = session.layout().store;
  WallTime& since = found.ledger_since;
  if (since != 0 && !ledger.covers(store, since) && !replace_ledger) co_return found;
  try {
    ledger.add_missing(found.for_ledger, found.first_issuer);
    ledger.add_sign_outs(found.sign_outs);
    since = ledger.cover(store, since, session.clock(session.now, kLedgerOfStore));
    const Fact covered{{{0, since}}};
    co_await session.ask(kLedgerOfStore, covered);
  } catch (const std::exception& error) {
    found.trouble = error.what();
  }
  co_return found;
}

}  // namespace convoy::store
