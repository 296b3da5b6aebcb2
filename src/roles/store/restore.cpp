#include "roles/store/restore.h"

#include <fmt/format.h>

#include "protocol/positions/clock_epoch.h"
#include "roles/store/restored_rows.h"
#include "roles/store/sign_in_records.h"

namespace convoy::store {
namespace {

using Result = PositionStore::Result;

WallTime time_of_hash(const Erasures& erasures, const StudentId& hash) {
  const auto found = erasures.find(hash);
  return found == erasures.end() ? 0 : found->second;
}

WallTime time_in(const Erasures& erasures, const StudentId& student) {
  return erasures.empty() ? 0 : time_of_hash(erasures, erasure_key(student).student);
}

struct Restorer {
  Session& session;
  Ledger& ledger;
  const BackupSummary& backup;
  RestoreConsent consent;
  Naming naming;         // The store's.
  bool renames = false;  // The store and the backup give the plain ids to different issuers.
  FirstIssuer source;    // If it renames.
  bool own = false;      // The backup is of this store.
  Forgetting retention;
  bool has_expired = false;  // The whole backup.
  std::uint64_t restored = 0;
  std::uint64_t kept_below = 0;
  std::uint64_t outranked = 0;
  std::uint64_t erased = 0;
  std::uint64_t expired = 0;
  WallTime began = 0;
  std::uint64_t deleted = 0;
  std::set<StudentId> erased_in_future;
  std::set<StudentId> undecided;
  std::uint64_t unfit = 0;
  std::string names_of_unfit;

  // The erasures that may cover this store's own saves. An earlier store's covers none of them, and
  // one that is dated after `now` had a clock that cannot be compared with theirs.
  Ledger::Filter made_here(WallTime now) const {
    return [this, now](const Ledger::Line& line) {
      return (line.time <= now || line.store == 0) &&
             !ledger.precedes(line, session.layout().store);
    };
  }

  // By the order of the ledger's lines, which no clock changes.
  bool follows_backup(const Ledger::Line& line) const {
    return line.store != 0 && line.number > backup.ledger_lines.value_or(ledger.lines()) &&
           ledger.covers(backup.store.value_or(0), backup.ledger_since);
  }

  // 0 if the ledger shows none. The backup may have counted the lines of an outdated copy, so one
  // that its record has `outlived` does not count. A store dates each erasure after the last,
  // unless it has lost that.
  WallTime erased_after_backup(const StudentId& student, WallTime outlived = 0) const {
    const WallTime before = ledger.erased_at(student, backup.first_issuer, [&](const auto& line) {
      return line.store == backup.store && !follows_backup(line);
    });
    return ledger.erased_at(student, backup.first_issuer, [&](const Ledger::Line& line) {
      return follows_backup(line) &&
             !(line.store == backup.store && line.time > before && line.time <= outlived);
    });
  }

  // Whether the backup has that save, and the student was erased after the backup had read it.
  bool is_proven_erased(const PositionKey& key, const Place& row) const {
    const auto found = backup.records_of_erased.find(key);
    if (!own || found == backup.records_of_erased.end()) return false;
    const std::optional<Place> copy = found->second.row_of(row.viewing);
    return copy && copy->sequence >= row.sequence &&
           erased_after_backup(key.student) > found->second.erased;
  }

  // What is to become of one student's records, in a store that lacks their erasure.
  struct Mending {
    WallTime generation = 0;  // Above that of all that must go.
    std::map<PositionKey, PositionRecord> spared;
    std::uint64_t deleted = 0;
    std::optional<StudentId> needs_clocks;  // The student, if times alone condemn a live save.
  };

  // An erasure that only another store's backup knows of deletes no live save.
  void plan(Mending& mending, const PositionKey& key, const PositionRecord& stored) {
    const WallTime here = ledger.erased_at(key.student, naming, made_here(began));
    const WallTime anywhere =
        std::max(ledger.erased_at(key.student, naming), time_in(backup.erasures, key.student));
    PositionRecord left = stored;
    remove_rows(left, [&](const Place& row) {
      if (is_proven_erased(key, row)) return true;
      const WallTime time = row.restored ? anywhere : here;
      const bool covered = time != 0 && row.time <= time;
      if (covered && !row.restored && row.frame != kNoPosition) mending.needs_clocks = key.student;
      return covered;
    });
    for (const Place& row : stored.rows) {
      if (!left.row_of(row.viewing))
        mending.generation = std::max(mending.generation, row.generation + 1);
    }
    if (left != stored) {
      mending.generation =
          std::max(mending.generation, std::max(stored.generation, stored.origin.generation) + 1);
    }
    for (const Place& place : stored.shown()) mending.deleted += left.row_of(place.viewing) ? 0 : 1;
    if (left.rows.empty()) return;
    if (ledger.erased_at(key.student, naming, made_here(kLatestEpoch)) > here)
      erased_in_future.insert(without_prefix(key.student));
    mending.spared.emplace(key, std::move(left));
  }

  // One that is dated in the future is known only to have followed the backup. It names those
  // students, as an old disk may hold more of them.
  Erasures place_own_erasures(const Erasures& in_store) {
    Erasures placed = ledger.erasures_under(naming, made_here(began));
    if (!own) return placed;
    const Erasures in_future = ledger.erasures_under(naming, [&](const Ledger::Line& line) {
      return follows_backup(line) && line.store == backup.store && line.time > began;
    });
    for (const auto& [hash, time] : in_future) {
      if (backup.began <= began) placed[hash] = std::max(placed[hash], backup.began);
    }
    for (const auto& [key, record] : backup.records_of_erased) {
      if (time_in(in_future, key.student) > time_in(in_store, key.student))
        erased_in_future.insert(without_prefix(key.student));
    }
    return placed;
  }

  // The least generation that shuts out what this store's old disks may hold. A higher one could
  // delete a first save that is made meanwhile, or later.
  WallTime least_generation(const StudentId& hash, const Erasures& made_in_this_store) const {
    const WallTime time = time_of_hash(made_in_this_store, hash);
    const WallTime original = own || !backup.store ? time_of_hash(backup.generations, hash) : 0;
    return std::max(time <= began ? time : 0, original <= began ? original : 0);
  }

  // Before any position, so that none of an erased student's is ever shown. An erasure deletes the
  // rows of earlier generations, so those that it must spare are first given its own.
  Task<> mend_erasures() {
    began = session.clock(session.now, {});
    std::map<PositionKey, PositionRecord> records;
    const auto take = [&](const std::string& entries) {
      for (const auto& [key, value] : unpack_trusted(entries)) {
        const StudentId student(student_of(key));
        if (ledger.erased_at(student, naming) == 0 && time_in(backup.erasures, student) == 0)
          continue;
        if (auto record = decode_value(value)) records.emplace(decode_key(key), *std::move(record));
      }
    };
    const Scan found = co_await scan_store(session, ledger, take);
    if (!found.trouble.empty()) throw std::runtime_error(found.trouble);
    const Day first_day = found.first_day_kept;
    has_expired = backup.began != 0 && day_of_epoch(backup.began) < first_day;
    retention.set_expiry(
        {first_day, first_day, static_cast<Day>(day_of_epoch(session.clock(session.now, {})))});
    Erasures wanted = ledger.erasures_under(naming);
    for (const auto& [hash, time] : backup.erasures) wanted[hash] = std::max(wanted[hash], time);
    std::map<StudentId, Mending> mendings;
    for (const auto& [key, record] : records) {
      const StudentId hash = erasure_key(key.student).student;
      wanted[hash] = std::max(wanted[hash], ledger.erased_at(key.student, naming));
      if (time_of_hash(found.erasures, hash) < wanted[hash]) plan(mendings[hash], key, record);
    }
    const Erasures made_in_this_store = place_own_erasures(found.erasures);
    std::string spared;
    std::string lacking;
    for (const auto& [hash, time] : wanted) {
      if (found.erasures.contains(hash) && found.erasures.at(hash) >= time) continue;
      Mending& mending = mendings[hash];
      if (mending.needs_clocks && !consent.trust_clocks) {
        undecided.insert(without_prefix(*mending.needs_clocks));
        continue;
      }
      const WallTime generation =
          std::max(mending.generation, least_generation(hash, made_in_this_store));
      for (auto& [key, record] : mending.spared) {
        record.outlive(generation);
        append_entry(spared, encode_key(key), encode_value(record));
      }
      deleted += mending.deleted;
      append_entry(lacking, encode_key({hash, kErasures}),
                   encode_value(PositionRecord{.generation = generation, .erased = time}));
    }
    session.set_activity("writing erasures to a quorum of each shard");
    co_await write_entries(session, spared);
    co_await write_entries(session, lacking);
  }

  // For an erasure at `time` that only times can place. No row counts as saved after the backup
  // began, if that is known.
  void judge_by_times(const StudentId& student, PositionRecord& backed_up, WallTime time,
                      bool only_restored) {
    remove_rows(backed_up, [&](const Place& row) {
      if (only_restored && !row.restored) return false;
      if ((backup.began == 0 ? row.time : std::min(row.time, backup.began)) <= time) return true;
      if (!consent.trust_clocks) undecided.insert(without_prefix(student));
      return !consent.trust_clocks;
    });
  }

  // The same, unless the record knows of that erasure or a later one.
  void apply_by_times(const StudentId& student, PositionRecord& backed_up, WallTime time,
                      bool only_restored = false) {
    if (time > backed_up.erased) judge_by_times(student, backed_up, time, only_restored);
  }

  // True if the student was erased, and no place is left.
  bool apply_ledger(const StudentId& student, PositionRecord& backed_up) {
    const WallTime latest = ledger.erased_at(student, backup.first_issuer);
    if (latest == 0) return false;
    if (erased_after_backup(student, backed_up.erased) != 0) return true;
    const std::uint64_t store = backup.store.value_or(0);
    const bool covered = ledger.covers(store, backup.ledger_since);
    // Another store's record cannot know of one that was made here, however late its own is dated.
    if (backup.store && !own && !(covered && backup.ledger_lines)) {
      const WallTime here = ledger.erased_at(student, backup.first_issuer, [&](const auto& line) {
        return line.store == session.layout().store;
      });
      if (here != 0) judge_by_times(student, backed_up, here, /*only_restored=*/false);
    }
    if (covered) {
      const auto since_its_store = [&](const Ledger::Line& line) {
        return !ledger.precedes(line, store);
      };
      apply_by_times(student, backed_up,
                     ledger.erased_at(student, backup.first_issuer, since_its_store));
      // Earlier stores' erasures cover only what was restored into that one.
      apply_by_times(student, backed_up, latest, /*only_restored=*/true);
    } else {
      apply_by_times(student, backed_up, latest);
    }
    backed_up.erased = std::max(backed_up.erased, latest);
    return !backed_up.place();
  }

  Task<> restore(const Entry& entry) {
    PositionKey key = decode_key(entry.key);
    if (key.lecture >= kErasures || key == kLedgerOfStore || is_about_first_issuer(key.student))
      return {};
    if (std::optional<Fact> fact = decode_fact(entry.value)) {
      return key == key_of_cut_offs() ? restore_link_cut_off(session, *std::move(fact))
                                      : write_entry(session, entry);
    }
    // An earlier release's backup may hold what a lagging replica had yet to erase.
    std::optional<PositionRecord> record =
        decode_value(backup.forgetting.kept(entry.key, entry.value));
    if (!record) return {};
    const bool had_place = record->place().has_value();
    const bool gone = apply_ledger(key.student, *record);
    if (!gone) record = decode_value(retention.kept(entry.key, encode_value(*record)));
    if (gone || !record) {
      (gone ? erased : expired) += had_place ? 1 : 0;
      return {};
    }
    if (renames) key.student = naming.value().translated(key.student, source);
    return join(std::move(key), *std::move(record));
  }

  // The store's erasure is taken from its answer, as `erase` may run meanwhile. One that comes
  // between the read and the write has a higher generation than what is written.
  Task<> join(PositionKey key, PositionRecord backed_up) {
    Result stored = co_await session.ask(key);
    const PositionRecord held = stored.record.value_or(PositionRecord());
    const bool had_place = backed_up.place().has_value();
    apply_by_times(key.student, backed_up, held.erased);
    if (held.erased != 0 && !backed_up.place()) {
      erased += had_place ? 1 : 0;
      co_return;
    }
    using enum BackupSource;
    const RestoredRows rows = restored_rows(held, backed_up,
                                            own            ? kThisStore
                                            : backup.store ? kAnotherStore
                                                           : kUnknown,
                                            began);
    if (!stored.record || rows.record != held) stored = co_await session.ask(key, rows.record);
    const PositionRecord result = stored.record.value_or(PositionRecord());
    if (result.generation > held.generation && !result.place()) {
      erased += had_place ? 1 : 0;
      co_return;
    }
    count(backed_up, result);
    if (rows.unfit.empty()) co_return;
    unfit += rows.unfit.size();
    names_of_unfit += fmt::format("\n  {}, lecture {}: frame {}", without_prefix(key.student),
                                  key.lecture, fmt::join(rows.unfit, ", frame "));
  }

  void count(const PositionRecord& backed_up, const PositionRecord& stored) {
    if (!backed_up.place()) return;
    const Place wanted = backed_up.shown().front();
    const Places kept = stored.shown();
    const auto found = std::ranges::find_if(kept, [&](const Place& place) {
      return place.viewing == wanted.viewing && place.sequence == wanted.sequence;
    });
    const auto is_earlier = [&](const Place& place) {
      return place.viewing != wanted.viewing && place.time < wanted.time;
    };
    if (!kept.empty() && std::ranges::all_of(kept, is_earlier)) return;  // It did not fit.
    ++(kept.empty()            ? expired
       : found == kept.end()   ? outranked
       : found == kept.begin() ? restored
                               : kept_below);
  }

  std::string report() const {
    std::string text = fmt::format("restored {} positions", restored);
    if (kept_below > 0) text += fmt::format("\nkept {} more below the store's own", kept_below);
    for (const auto& [number, why] :
         {std::pair(outranked, "the store has later ones in their place"),
          std::pair(erased, "their students were erased"),
          std::pair(expired, "they are older than store.retention_days")}) {
      if (number > 0) text += fmt::format("\nleft out {} positions, as {}", number, why);
    }
    if (unfit > 0) {
      text += fmt::format("\nleft out {} places, as only {} fit in a lecture:{}", unfit,
                          kMostPlaces, names_of_unfit);
    }
    if (deleted > 0)
      text +=
          fmt::format("\ndeleted {} places from the store, as their students were erased", deleted);
    if (!erased_in_future.empty()) {
      text += fmt::format(
          "\nthese students' erasures are dated in the future, so what the store or an old disk "
          "has of them since the backup stays. Erase again any who has not come back since: {}",
          fmt::join(erased_in_future, ", "));
    }
    return text + '\n' + ledger.describe();
  }
};

}  // namespace

void BackupSummary::add(std::string_view entries) {
  for (const Entry& entry : unpack_trusted(entries)) {
    Findings::add(entry);
    const StudentId student(student_of(entry.key));
    if (is_erasure(entry.key)) {
      forgetting.note_erasure(entry.key, entry.value);
      generations[student] = decode_value(entry.value).value_or(PositionRecord()).generation;
    } else if (time_in(in_ledger, student) != 0) {
      if (auto record = decode_value(entry.value))
        records_of_erased.emplace(decode_key(entry.key), *std::move(record));
    }
    std::optional<Fact> fact = decode_fact(entry.value);
    if (student != kSourceOfBackup.student || !fact) continue;
    store = fact->entries[kSourceStore];
    began = fact->entries[kSourceTime];
    if (fact->entries.contains(kSourceLedgerLines))
      ledger_lines = fact->entries[kSourceLedgerLines];
  }
}

Session::Command restore(Session& session, Ledger& ledger, BackupSummary backup,
                         std::function<std::optional<std::string>()> next, RestoreConsent consent) {
  if (!consent.without_ledger &&
      !(backup.store && ledger.covers(*backup.store, backup.ledger_since))) {
    const std::string why =
        !backup.store
            ? "it does not name its store, being from before 0.4.0 or a disk that was set aside"
        : backup.ledger_since == 0
            ? "its store had no ledger of erasures then. If that store is intact, `backup` begins "
              "one"
            : fmt::format("{} is not its store's ledger of erasures", ledger.name());
    throw std::runtime_error(
        fmt::format("this could bring back students who were erased after the backup: "
                    "{}. Name the ledger with --ledger FILE. If there is none, pass "
                    "--without-ledger, and then erase those students again",
                    why));
  }
  Restorer job{session, ledger, backup, consent};
  job.naming = co_await spread_first_issuer(session, backup.first_issuer);
  if (job.naming && backup.first_issuer && job.naming->id != backup.first_issuer->id) {
    job.source = *backup.first_issuer;
    const IssuerId preferred = backup.preferred_issuer.value_or(job.source.id);
    if (job.source.gives_plain_ids_to(preferred)) job.source.id = preferred;
    job.renames = job.source.id != job.naming->id;
  }
  job.own = backup.store == session.layout().store && !job.renames;
  if (job.own || job.renames) ledger.add_missing(backup.for_ledger, backup.first_issuer);
  if (job.renames) backup.erasures.clear();  // Their hashes may be other students' here.
  const Fact latest_sign_outs = merged(Fact(), ledger.sign_outs());
  co_await share_sign_outs(session, latest_sign_outs.entries);
  co_await job.mend_erasures();
  Task<> page;  // Two are under way, so that the replicas work while this does.
  for (std::optional<std::string> entries = next(); entries; entries = next()) {
    session.set_activity(
        fmt::format("writing to a quorum of each shard: {} positions", job.restored));
    const auto step = std::bind_front(&Restorer::restore, &job);
    co_await std::exchange(page, for_each_entry(session, std::move(*entries), step));
  }
  co_await page;
  if (job.has_expired && !consent.trust_clocks) {
    throw OnlyClocksCanTell(fmt::format(
        "{}\nbut by the replicas' clocks the backup is {} days old, so all of it has expired. Put "
        "them right and run this again, or pass --trust-clocks if they are",
        job.report(), day_of_epoch(job.began) - day_of_epoch(backup.began)));
  }
  if (job.undecided.empty()) co_return job.report();
  throw OnlyClocksCanTell(fmt::format(
      "{}\nbut only the clocks can tell whether these students saved before or after their "
      "erasure: {}\nWhat the store has of them stays, and those places of the backup are left out. "
      "If the clocks were right, run this again with --trust-clocks. Otherwise erase again any who "
      "has not come back since",
      job.report(), fmt::join(job.undecided, ", ")));
}

}  // namespace convoy::store
