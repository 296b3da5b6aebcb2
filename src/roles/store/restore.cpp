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

// Only a first place that the store lacks shows that it has lost any. Otherwise the backup's may be
// ones that the student has gone on from, so they push out no live place.
Places trimmed(std::vector<Place> all, const Places& stored) {
  const auto is_held = [&](const Place& place) {
    return std::ranges::count(stored, place.viewing, &Place::viewing) > 0;
  };
  while (all.size() > kMostPlaces) {
    auto last = std::prev(all.end());
    while (is_held(all.front()) && is_held(*last) && is_live(*last)) --last;
    all.erase(last);
  }
  return with_room(std::move(all));
}

WallTime time_in(const Erasures& erasures, const StudentId& student) {
  const auto found = erasures.find(erasure_key(student).student);
  return found == erasures.end() ? 0 : found->second;
}

}  // namespace

void BackupSummary::add(std::string_view entries) {
  for (const Entry& entry : unpack_trusted(entries)) {
    Findings::add(entry);
    if (is_erasure(entry.key)) forgetting.note_erasure(entry.key, entry.value);
    std::optional<Fact> fact = decode_fact(entry.value);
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
      random_(seed) {
  if (without_ledger || (backup_.store && ledger_.covers(*backup_.store, backup_.ledger_since))) {
    session_.await_layout([this](Time now) { begin(now); });
    return;
  }
  const std::string why =
      !backup_.store
          ? "it does not name its store, being from before 0.4.0 or a disk that was set aside"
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
    if (own_ || renames_) ledger_.add_missing(backup_.for_ledger, backup_.first_issuer);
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
  scan_store(now, session_, ledger_, take, std::bind_front(&Restore::mend_erasures, this));
}

// An erasure that only another store's backup knows of deletes no live save.
Places Restore::spared(const StudentId& student, const PositionRecord& stored) const {
  const WallTime any = ledger_.erased_at(student, naming_);
  const WallTime restored = std::max(any, time_in(backup_.erasures, student));
  Places left;
  for (Place place : stored.shown()) {
    const WallTime erased = is_live(place) ? any : restored;
    if (erased != 0 && place.time <= erased) continue;
    place.time = std::max(place.time, restored + 1);  // As is every place that outlives an erasure.
    left.push_back(place);
  }
  return left;
}

// Takes the erased places out of a record. To `renew` is to revise any that has a place to spare.
void Restore::spare(bool renew, Time now, const Entry& entry, const Done& done) {
  const PositionKey key = decode_key(entry.key);
  session_.read(now, key, kNever, [=, this](Time then, const Result& result) {
    const PositionRecord held = result.record.value_or(PositionRecord());
    const Places left = spared(key.student, held);
    if (renew ? left.empty() : left == held.shown()) return done(then);
    revise_until_done(
        then, {.key = key,
               .edit = [=, this](Time, const auto& record) { return spared(key.student, record); },
               .done = [done](Time later, const Result&) { done(later); },
               .day = held.day});
  });
}

// Before any position, so that none of an erased student's is ever shown. An erasure deletes whole
// records of earlier generations, so those with a later save first get a new one. So does a list
// that a viewing makes meanwhile, which is why they are all read again afterwards.
void Restore::mend_erasures(Time now, const Scan& found) {
  if (!found.trouble.empty()) return session_.end(false, found.trouble);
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
    append_entry(to_spare, key, value);
    if (spared(student, *record).empty())
      generations[hash] = std::max(generations[hash], record->reserved.generation + 1);
  }
  std::string lacking;
  for (const auto& [hash, time] : wanted) {
    if (found.erasures.contains(hash) && found.erasures.at(hash) >= time) continue;
    const WallTime clock = session_.clock(now, {hash, 0});
    PositionRecord erasure = erasure_at(std::min(std::max(time, generations[hash]), clock - 1));
    erasure.erased = time;
    append_entry(lacking, encode_key({hash, kErasures}), encode_value(erasure));
  }
  session_.set_activity("writing erasures to a quorum of each shard");
  const auto spare_all = [this, to_spare](bool renew, const Done& done, Time then) {
    for_each_entry(then, session_, to_spare, std::bind_front(&Restore::spare, this, renew), done);
  };
  const Done last = std::bind_front(spare_all, false, [this](Time then) { write_page(then); });
  spare_all(
      true, [=, this](Time then) { write_entries(then, session_, lacking, last); }, now);
}

void Restore::write_page(Time now) {
  session_.set_activity(fmt::format("writing to a quorum of each shard: {} positions", restored_));
  std::optional<std::string> entries = next_();
  if (!entries) return session_.end(true, report());
  for_each_entry(now, session_, std::move(*entries), std::bind_front(&Restore::restore, this),
                 [this](Time then) { write_page(then); });
}

void Restore::restore(Time now, const Entry& entry, const Done& done) {
  PositionKey key = decode_key(entry.key);
  if (key.lecture >= kErasures || key == kLedgerOfStore || is_about_first_issuer(key.student))
    return session_.at(now, done);
  if (const std::optional<Fact> fact = decode_fact(entry.value))
    return session_.write(now, key, *fact, [done](Time then, const Result&) { done(then); });
  // An earlier release's backup may hold what a lagging replica had yet to erase.
  std::optional<PositionRecord> record =
      decode_value(backup_.forgetting.kept(entry.key, entry.value));
  if (!record) return session_.at(now, done);
  for (Place& place : record->places) {
    if (record->erased != 0) place.time = std::max(place.time, record->erased + 1);
    if (!own_) place.client = kRestoredClient;
  }
  const bool had_place = record->place().has_value();
  const bool erased = apply_erasure(*record, ledger_.erased_at(key.student, backup_.first_issuer));
  if (!erased) record = decode_value(retention_.kept(entry.key, encode_value(*record)));
  if (erased || !record) {
    (erased ? erased_ : expired_) += had_place ? 1 : 0;
    return session_.at(now, done);
  }
  if (renames_) key.student = naming_.value().translated(key.student, source_);
  session_.read(now, key, kNever, std::bind_front(&Restore::join, this, key, *record, done, false));
}

bool Restore::apply_erasure(PositionRecord& backed_up, WallTime erased) const {
  for (Place& place : backed_up.places) {
    // No clock that was ahead lets a place outlive an erasure from after the backup.
    const WallTime saved = backup_.began == 0 ? place.time : std::min(place.time, backup_.began);
    if (erased > backed_up.erased && saved <= erased) place.frame = kNoPosition;
  }
  return erased != 0 && !backed_up.place();
}

Places Restore::joined(const PositionRecord& stored, const PositionRecord& backed_up) const {
  const bool later = own_ && backed_up.revision > stored.revision;
  Places preferred = (later ? backed_up : stored).shown();
  const Places other = (later ? stored : backed_up).shown();
  // Within one generation nothing was lost, so a later list has left out only what it replaced.
  // But clocks that are behind begin no generation, and then its first place is not the later one.
  const bool one_history = own_ && stored.revision.generation == backed_up.revision.generation &&
                           stored.revision.generation != 0 && stored.revision > backed_up.revision;
  if (one_history && !preferred.empty() && !other.empty() && preferred[0].time >= other[0].time)
    return preferred;
  return trimmed(interleaved({preferred.data(), preferred.size()}, {other.data(), other.size()}),
                 stored.shown());
}

// The store's erasure is taken from each answer, as `erase` may run meanwhile.
void Restore::join(const PositionKey& key, PositionRecord backed_up, const Done& done, bool written,
                   Time now, const Result& stored) {
  const PositionRecord held = stored.record.value_or(PositionRecord());
  if (const bool had_place = backed_up.place().has_value(); apply_erasure(backed_up, held.erased)) {
    erased_ += had_place ? 1 : 0;
    return done(now);
  }
  if (!stored.record && !written) {
    // One write, which loses to any list that a viewing makes meanwhile.
    // A backup that names no store may be this one's, and must outrank that store's old disks.
    PositionRecord first{
        .places = backed_up.places, .revision = backed_up.revision, .day = backed_up.day};
    if (!own_ && backup_.store)
      first.revision = first.reserved = {0, 1, static_cast<std::uint32_t>(random_())};
    return session_.write(now, key, first,
                          std::bind_front(&Restore::join, this, key, backed_up, done, true));
  }
  const auto conclude = [=, this](Time then, const Result& result) {
    count(backed_up, result.record.value_or(PositionRecord()));
    done(then);
  };
  const bool has_all = joined(held, backed_up) == held.shown();
  if (!stored.record || (has_all && (written ? held.settled() : held.day >= backed_up.day)))
    return conclude(now, stored);
  const auto edit = [this, backed_up](Time, const PositionRecord& record) mutable {
    apply_erasure(backed_up, record.erased);
    return joined(record, backed_up);
  };
  revise_until_done(now, {.key = key,
                          .edit = edit,
                          .done = conclude,
                          .known = stored,
                          .day = std::max(held.day, backed_up.day)});
}

void Restore::revise_until_done(Time now, const Revising& task) {
  Revising attempt = task;
  attempt.author = static_cast<std::uint32_t>(random_());
  attempt.done = [this, task](Time then, const Result& result) {
    result.quorum ? task.done(then, result) : revise_until_done(then, task);
  };
  revise(now, session_, std::move(attempt));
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
