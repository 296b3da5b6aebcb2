#include "roles/store/restore.h"

#include <fmt/format.h>

#include <span>

#include "protocol/positions/clock_epoch.h"

namespace convoy::store {
namespace {

using Result = PositionStore::Result;

constexpr Duration kRetryPause = 100ms;

bool is_live(const Place& place) { return place.client != kRestoredClient; }

// Each list keeps its order. Between them live places come first, and then later ones.
std::vector<Place> interleaved(std::span<const Place> preferred, std::span<const Place> other) {
  const auto rank = [](std::span<const Place> list) {
    return std::tuple(!list.empty(), std::ranges::any_of(list, is_live),
                      list.empty() ? 0 : list.front().time);
  };
  std::vector<Place> all;
  while (!preferred.empty() || !other.empty()) {
    std::span<const Place>& list = rank(other) > rank(preferred) ? other : preferred;
    const Place& next = list.front();
    list = list.subspan(1);
    const auto same = std::ranges::find(all, next.viewing, &Place::viewing);
    if (same == all.end()) {
      all.push_back(next);
    } else if (next.sequence > same->sequence) {
      *same = {next.viewing, next.sequence, next.frame, next.time, same->client};
    }
  }
  return all;
}

WallTime time_in(const Erasures& erasures, const StudentId& student) {
  const auto found = erasures.find(erasure_key(student).student);
  return found == erasures.end() ? 0 : found->second;
}

}  // namespace

void BackupSummary::add(std::string_view entries) {
  for (const Entry& entry : unpack_trusted(entries)) {
    note_erasure(erasures, entry);
    note_first_issuer(first_issuer, entry);
    if (is_erasure(entry.key)) forgetting.note_erasure(entry.key, entry.value);
    std::optional<Fact> fact = decode_fact(entry.value);
    if (student_of(entry.key) == kLedgerOfStore.student) ledger_since = ledger_since_in(fact);
    if (student_of(entry.key) != kSourceOfBackup.student || !fact) continue;
    store = fact->entries[kSourceStore];
    began = fact->entries[kSourceTime];
  }
}

Restore::Restore(Session& session, Ledger& ledger, BackupSummary summary,
                 std::function<std::optional<std::string>()> next, std::uint32_t seed,
                 bool without_ledger)
    : session_(session),
      ledger_(ledger),
      backup_(std::move(summary)),
      next_(std::move(next)),
      random_(seed),
      sparer_(session,
              [this](Time now, const Entry& entry, const Done& done) {
                Revising task = revising(now, decode_key(entry.key));
                task.day = day_of(entry.value);
                task.edit = [this, student = task.key.student](Time, const PositionRecord& stored) {
                  return spared(student, stored);
                };
                task.done = [done](Time then, const Result& result) { done(then, result.quorum); };
                revise(now, session_.client(), std::move(task));
              }),
      writer_(session, std::bind_front(&Restore::restore, this)) {
  if (without_ledger || (backup_.store && ledger_.covers(*backup_.store, backup_.ledger_since))) {
    session_.await_layout([this](Time now) { begin(now); });
    return;
  }
  const std::string why =
      !backup_.store ? "it is from before 0.4.0, and does not name its store"
      : backup_.ledger_since == 0
          ? "its store had no ledger of erasures then. If that store is intact, `backup` begins one"
          : fmt::format("{} is not its store's ledger of erasures", ledger_.name());
  session_.end(false,
               fmt::format("this could bring back students who were erased after the backup: "
                           "{}. Name the ledger with --ledger FILE. If there is none, pass "
                           "--without-ledger, and then erase those students again",
                           why));
}

void Restore::begin(Time now) {
  session_.set_activity("asking the shards which issuer was the first");
  find_first_issuer(
      now, session_.client(), backup_.first_issuer, [this](Time then, const IssuerAnswer& answer) {
        if (!answer.known) {
          return session_.at(then + kRetryPause, [this](Time later) { begin(later); });
        }
        naming_ = answer.first;
        if (naming_) copy_first_issuer(then, session_.client(), *naming_);
        scan(then);
      });
}

void Restore::scan(Time now) {
  if (naming_ && backup_.first_issuer && naming_->id != backup_.first_issuer->id) {
    source_ = *backup_.first_issuer;
    const IssuerId preferred = backup_.preferred_issuer.value_or(source_.id);
    if (source_.gives_plain_ids_to(preferred)) source_.id = preferred;
    renames_ = source_.id != naming_->id;
  }
  own_ = backup_.store == session_.layout().store && !renames_;
  try {
    if (own_ || renames_) ledger_.add_missing(backup_.erasures, backup_.first_issuer);
  } catch (const std::exception& error) {
    return session_.end(false, error.what());
  }
  if (renames_) backup_.erasures.clear();  // Their hashes may be other students' here.
  const auto take = [this](const std::string& entries) {
    for (const auto& [key, value] : unpack_trusted(entries)) {
      const StudentId student(student_of(key));
      if (ledger_.erased_at(student, naming_) != 0 || time_in(backup_.erasures, student) != 0)
        append_entry(erased_students_records_, key, value);
    }
  };
  scan_.run(now, take, std::bind_front(&Restore::mend_erasures, this));
}

// An erasure that only another store's backup knows of deletes no live save.
Places Restore::spared(const StudentId& student, const PositionRecord& stored) const {
  const WallTime any = ledger_.erased_at(student, naming_);
  const WallTime restored = std::max(any, time_in(backup_.erasures, student));
  Places left;
  for (const Place& place : stored.shown()) {
    const WallTime erased = is_live(place) ? any : restored;
    if (erased == 0 || place.time > erased) left.push_back(place);
  }
  return left;
}

// Before any position, so that none of an erased student's is ever shown. An erasure deletes whole
// records of earlier generations, so those with a later save first get a new one.
void Restore::mend_erasures(Time now, const LedgerScan::Findings& found) {
  if (!found.trouble.empty()) return session_.end(false, found.trouble);
  store_erasures_ = found.erasures;
  const Day first_day = found.first_day_kept;
  retention_.set_expiry(
      {first_day, first_day, static_cast<Day>(day_of_epoch(session_.clock(now, {})))});
  Erasures wanted = ledger_.erasures_under(naming_);
  for (const auto& [hash, time] : backup_.erasures) wanted[hash] = std::max(wanted[hash], time);
  Erasures generations;
  std::string to_spare;
  for (const auto& [key, value] : unpack_trusted(erased_students_records_)) {
    const StudentId student(student_of(key));
    const StudentId hash = erasure_key(student).student;
    wanted[hash] = std::max(wanted[hash], ledger_.erased_at(student, naming_));
    const std::optional<PositionRecord> record = decode_value(value);
    if (!record || time_in(found.erasures, student) >= wanted[hash]) continue;
    if (!spared(student, *record).empty()) {
      append_entry(to_spare, key, value);
    } else {
      generations[hash] = std::max(generations[hash], record->reserved.generation + 1);
    }
  }
  std::string lacking;
  for (const auto& [hash, time] : wanted) {
    if (found.erasures.contains(hash) && found.erasures.at(hash) >= time) continue;
    const WallTime clock = session_.clock(now, {hash, 0});
    PositionRecord erasure = erasure_at(std::min(std::max(time, generations[hash]), clock - 1));
    erasure.erased = std::min(time, clock);
    append_entry(lacking, encode_key({hash, kErasures}), encode_value(erasure));
  }
  session_.set_activity("writing erasures to a quorum of each shard");
  sparer_.write(now, std::move(to_spare), [this, lacking](Time then) {
    plain_writer_.write(then, lacking, [this](Time later) { write_page(later); });
  });
}

void Restore::write_page(Time now) {
  session_.set_activity(fmt::format("writing to a quorum of each shard: {} positions", restored_));
  std::optional<std::string> entries = next_();
  if (!entries) return session_.end(true, report());
  writer_.write(now, std::move(*entries), [this](Time then) { write_page(then); });
}

void Restore::restore(Time now, const Entry& entry, const Done& done) {
  PositionKey key = decode_key(entry.key);
  const auto pass_over = [&] { session_.at(now, [done](Time then) { done(then, true); }); };
  if (key.lecture >= kErasures || key == kLedgerOfStore || is_about_first_issuer(key.student))
    return pass_over();
  if (const std::optional<Fact> fact = decode_fact(entry.value)) {
    return session_.client().write(
        now, key, *fact, [done](Time then, const Result& result) { done(then, result.quorum); });
  }
  // An earlier release's backup may hold what a lagging replica had yet to erase.
  std::optional<PositionRecord> record =
      decode_value(backup_.forgetting.kept(entry.key, entry.value));
  if (!record) return pass_over();
  const WallTime outlived = std::exchange(record->erased, 0);
  const bool had_place = record->place().has_value();
  WallTime erased = ledger_.erased_at(key.student, backup_.first_issuer);
  if (renames_) key.student = naming_.value().translated(key.student, source_);
  erased = std::max(erased, time_in(store_erasures_, key.student));
  for (Place& place : record->places) {
    if (outlived != 0) place.time = std::max(place.time, outlived + 1);
    if (!own_) place.client = kRestoredClient;
    // No clock that was ahead lets a place outlive an erasure from after the backup.
    const WallTime saved = backup_.began == 0 ? place.time : std::min(place.time, backup_.began);
    if (erased > outlived && saved <= erased) place.frame = kNoPosition;
  }
  const bool is_erased = erased != 0 && !record->place();
  if (!is_erased) record = decode_value(retention_.kept(entry.key, encode_value(*record)));
  if (is_erased || !record) {
    (is_erased ? erased_ : expired_) += had_place ? 1 : 0;
    return pass_over();
  }
  record->reserved = record->revision;
  session_.client().read(now, key, now + PositionStore::kWriteDeadline,
                         [=, this, record = *record](Time then, const Result& result) {
                           join(then, key, record, result, done);
                         });
}

Places Restore::joined(const PositionRecord& stored, const PositionRecord& backed_up) const {
  const bool later = own_ && backed_up.revision > stored.revision;
  // Within one generation nothing was lost, so a later list has left out only what it replaced.
  const bool one_history = own_ && stored.revision.generation == backed_up.revision.generation &&
                           stored.revision.generation != 0 && stored.revision != backed_up.revision;
  const Places preferred = (later ? backed_up : stored).shown();
  const Places other = (later ? stored : backed_up).shown();
  if (one_history && !later && !preferred.empty()) return preferred;
  return with_room(interleaved({preferred.data(), preferred.size()}, {other.data(), other.size()}));
}

void Restore::join(Time now, const PositionKey& key, const PositionRecord& backed_up,
                   const Result& stored, const Done& done, bool written) {
  if (!stored.quorum) return done(now, false);
  const auto again = [=, this](Time then, const Result& result) {
    join(then, key, backed_up, result, done, /*written=*/true);
  };
  if (!stored.record && !written) {
    // One write, which loses to any list that a viewing makes meanwhile.
    // A backup that names no store may be this one's, and must outrank that store's old disks.
    PositionRecord first = backed_up;
    if (!own_ && backup_.store)
      first.revision = first.reserved = {0, 1, static_cast<std::uint32_t>(random_())};
    return session_.client().write(now, key, first, again);
  }
  const PositionRecord held = stored.record.value_or(PositionRecord());
  const bool has_all = joined(held, backed_up) == held.shown();
  if (!stored.record || (has_all && (written ? held.settled() : held.day >= backed_up.day))) {
    count(backed_up, held);
    return done(now, true);
  }
  Revising task = revising(now, key);
  task.known = stored;
  task.day = std::max(held.day, backed_up.day);
  task.edit = [this, backed_up](Time, const PositionRecord& record) {
    return joined(record, backed_up);
  };
  task.done = [=, this](Time then, const Result& result) {
    if (result.quorum) count(backed_up, result.record.value_or(PositionRecord()));
    done(then, result.quorum);
  };
  revise(now, session_.client(), std::move(task));
}

Revising Restore::revising(Time now, const PositionKey& key) {
  return {.key = key,
          .author = static_cast<std::uint32_t>(random_()),
          .clock = session_.clock(now, key)};
}

void Restore::count(const PositionRecord& backed_up, const PositionRecord& stored) {
  if (!backed_up.place()) return;
  const Place wanted = backed_up.shown().front();
  const Places kept = stored.shown();
  const auto found = std::ranges::find_if(kept, [&](const Place& place) {
    return place.viewing == wanted.viewing && place.sequence == wanted.sequence;
  });
  ++(kept.empty()            ? expired_
     : found == kept.end()   ? outranked_
     : found == kept.begin() ? restored_
                             : kept_below_);
}

std::string Restore::report() const {
  std::string text = fmt::format("restored {} positions", restored_);
  if (kept_below_ > 0) text += fmt::format("\nkept {} more below the store's own", kept_below_);
  for (const auto& [number, why] :
       {std::pair(outranked_, "the store has later ones in their place"),
        std::pair(erased_, "their students were erased"),
        std::pair(expired_, "they are older than store.retention_days")}) {
    if (number > 0) text += fmt::format("\nleft out {} positions, as {}", number, why);
  }
  return text + '\n' + ledger_.describe();
}

}  // namespace convoy::store
