#include "roles/store/restore.h"

#include <fmt/format.h>

#include <span>

#include "base/core/random.h"
#include "protocol/positions/clock_epoch.h"
#include "protocol/positions/revise.h"
#include "roles/store/sign_in_records.h"

namespace convoy::store {
namespace {

using Result = PositionStore::Result;

bool lists(const Places& places, const Place& place) {
  return std::ranges::count(places, place.viewing, &Place::viewing) > 0;
}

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
// ones that the student has gone on from, so they push out no live place. If it has lost some, it
// is its own that the student may have gone on from, unless the backup has them too.
Places trimmed(std::vector<Place> all, const Places& stored, const Places& backed_up) {
  const auto stays = [&](const Place& place) {
    return lists(stored, place) &&
           (lists(stored, all.front()) ? is_live(place) : lists(backed_up, place));
  };
  while (all.size() > kMostPlaces)
    all.erase(std::prev(std::find_if_not(all.rbegin(), all.rend(), stays).base()));
  return with_room(std::move(all));
}

WallTime time_in(const Erasures& erasures, const StudentId& student) {
  const auto found = erasures.find(erasure_key(student).student);
  return found == erasures.end() ? 0 : found->second;
}

std::vector<Place> worth_keeping(bool own, const PositionRecord& stored,
                                 const PositionRecord& backed_up) {
  const bool later = own && backed_up.revision > stored.revision;
  Places preferred = (later ? backed_up : stored).shown();
  const Places other = (later ? stored : backed_up).shown();
  // Within one generation nothing was lost, so a later list has left out only what it replaced.
  // But clocks that are behind begin no generation, and then its first place is not the later one.
  const bool one_history = own && stored.revision.generation == backed_up.revision.generation &&
                           stored.revision.generation != 0 && stored.revision > backed_up.revision;
  if (one_history && !preferred.empty() && !other.empty() && preferred[0].time >= other[0].time)
    return {preferred.begin(), preferred.end()};
  return interleaved({preferred.data(), preferred.size()}, {other.data(), other.size()});
}

Places joined(bool own, const PositionRecord& stored, const PositionRecord& backed_up) {
  return trimmed(worth_keeping(own, stored, backed_up), stored.shown(), backed_up.shown());
}

struct Restorer {
  Session& session;
  Ledger& ledger;
  const BackupSummary& backup;
  Random random;
  Naming naming;         // The store's.
  bool renames = false;  // The store and the backup give the plain ids to different issuers.
  FirstIssuer source;    // If it renames.
  bool own = false;      // The backup is of this store.
  Forgetting retention;
  std::uint64_t restored = 0;
  std::uint64_t kept_below = 0;
  std::uint64_t outranked = 0;
  std::uint64_t erased = 0;
  std::uint64_t expired = 0;
  WallTime began = 0;
  std::uint64_t deleted = 0;
  std::set<StudentId> in_doubt;
  std::uint64_t unfit = 0;
  std::string names_of_unfit;

  // When the student was last erased, as far as that proves this store's own saves to be covered.
  // An earlier store's erasure covers none of them, and one that is dated after `now` had a clock
  // that cannot be compared with theirs.
  WallTime erased_here(const StudentId& student, WallTime now) const {
    return ledger.erased_at(student, naming, [&](const Ledger::Line& line) {
      return (line.time <= now || line.store == 0) &&
             !ledger.precedes(line, session.layout().store);
    });
  }

  // An erasure that only another store's backup knows of deletes no live save.
  Places spared(const StudentId& student, const PositionRecord& stored) const {
    const WallTime any = erased_here(student, began);
    const WallTime restored =
        std::max(ledger.erased_at(student, naming), time_in(backup.erasures, student));
    Places left;
    for (Place place : stored.shown()) {
      const WallTime erased = is_live(place) ? any : restored;
      if (erased != 0 && place.time <= erased) continue;
      place.time =
          std::max(place.time, restored + 1);  // As is every place that outlives an erasure.
      left.push_back(place);
    }
    return left;
  }

  // Blanks the places that an erasure at that time covers. True if it leaves none. No place counts
  // as saved after `saved_by`, unless that is 0.
  static bool apply_erasure(PositionRecord& backed_up, WallTime erased, WallTime saved_by) {
    for (Place& place : backed_up.places) {
      const WallTime saved = saved_by == 0 ? place.time : std::min(place.time, saved_by);
      if (erased > backed_up.erased && saved <= erased) place.frame = kNoPosition;
    }
    return erased != 0 && !backed_up.place();
  }

  // The same for the ledger's erasures. It goes by their times only where its order tells nothing.
  bool apply_ledger(const StudentId& student, PositionRecord& backed_up) const {
    const WallTime latest = ledger.erased_at(student, backup.first_issuer);
    if (latest == 0) return false;
    const std::uint64_t store = backup.store.value_or(0);
    if (!ledger.covers(store, backup.ledger_since))
      return apply_erasure(backed_up, latest, backup.began);
    const WallTime after_backup =
        ledger.erased_at(student, backup.first_issuer, [&](const Ledger::Line& line) {
          return line.store != 0 && line.number > backup.ledger_lines.value_or(ledger.lines());
        });
    const WallTime since_its_store =
        ledger.erased_at(student, backup.first_issuer,
                         [&](const Ledger::Line& line) { return !ledger.precedes(line, store); });
    apply_erasure(backed_up, after_backup, after_backup);
    apply_erasure(backed_up, since_its_store, backup.began);
    // Earlier stores' erasures cover only what was restored into that one.
    const Places before = backed_up.places;
    apply_erasure(backed_up, latest, backup.began);
    for (std::size_t index = 0; index < before.size(); ++index) {
      Place& place = backed_up.places[index];
      if (is_live(place)) place.frame = before[index].frame;
      place.time = std::max(place.time, latest + 1);
    }
    backed_up.erased = std::max(backed_up.erased, latest);
    return !backed_up.place();
  }

  Task<Result> revise_until_done(Revising& task) {
    Result result;
    while (!result.quorum) {
      task.author = static_cast<std::uint32_t>(random());
      result = co_await called_back<Result>(session.now, [&](auto done) {
        task.done = done;
        revise(session.now, session, task);
      });
    }
    co_return result;
  }

  // Takes the erased places out of a record. To `renew` is to revise any that has a place to spare.
  Task<> spare(bool renew, const Entry& entry) {
    Revising task{.key = decode_key(entry.key)};
    const Result stored = co_await session.ask(task.key);
    const PositionRecord held = stored.record.value_or(PositionRecord());
    const Places left = spared(task.key.student, held);
    if (renew) {
      const StudentId& student = task.key.student;
      deleted += held.shown().size() - left.size();
      if (!left.empty() && erased_here(student, kLatestEpoch) > erased_here(student, began))
        in_doubt.insert(without_prefix(student));
    }
    if (renew ? left.empty() : left == held.shown()) co_return;
    task.edit = [&](Time, const auto& record) { return spared(task.key.student, record); };
    task.day = held.day;
    co_await revise_until_done(task);
  }

  // Before any position, so that none of an erased student's is ever shown. An erasure deletes
  // whole records of earlier generations, so those with a later save first get a new one. So does a
  // list that a viewing makes meanwhile, which is why they are all read again afterwards.
  Task<> mend_erasures() {
    began = session.clock(session.now, {});
    std::string erased_students_records;
    const auto take = [&](const std::string& entries) {
      for (const auto& [key, value] : unpack_trusted(entries)) {
        const StudentId student(student_of(key));
        if (ledger.erased_at(student, naming) != 0 || time_in(backup.erasures, student) != 0)
          append_entry(erased_students_records, key, value);
      }
    };
    const Scan found = co_await scan_store(session, ledger, take);
    if (!found.trouble.empty()) throw std::runtime_error(found.trouble);
    const Day first_day = found.first_day_kept;
    retention.set_expiry(
        {first_day, first_day, static_cast<Day>(day_of_epoch(session.clock(session.now, {})))});
    Erasures wanted = ledger.erasures_under(naming);
    for (const auto& [hash, time] : backup.erasures) wanted[hash] = std::max(wanted[hash], time);
    Erasures generations;
    std::string to_spare;
    for (const auto& [key, value] : unpack_trusted(erased_students_records)) {
      const StudentId student(student_of(key));
      const StudentId hash = erasure_key(student).student;
      wanted[hash] = std::max(wanted[hash], ledger.erased_at(student, naming));
      const std::optional<PositionRecord> record = decode_value(value);
      if (!record || time_in(found.erasures, student) >= wanted[hash]) continue;
      append_entry(to_spare, key, value);
      if (spared(student, *record).empty())
        generations[hash] = std::max(generations[hash], record->reserved.generation + 1);
    }
    std::string lacking;
    for (const auto& [hash, time] : wanted) {
      if (found.erasures.contains(hash) && found.erasures.at(hash) >= time) continue;
      const WallTime clock = session.clock(session.now, {hash, 0});
      PositionRecord erasure =
          erasure_at(std::min(std::max(std::min(time, began), generations[hash]), clock - 1));
      erasure.erased = time;
      append_entry(lacking, encode_key({hash, kErasures}), encode_value(erasure));
    }
    session.set_activity("writing erasures to a quorum of each shard");
    co_await for_each_entry(session, to_spare, std::bind_front(&Restorer::spare, this, true));
    co_await write_entries(session, lacking);
    co_await for_each_entry(session, to_spare, std::bind_front(&Restorer::spare, this, false));
  }

  Task<> restore(const Entry& entry) {
    PositionKey key = decode_key(entry.key);
    // A note cannot follow its record to another name.
    if (key.lecture == kNoLecture && key != kSourceOfBackup && !renames && decode_fact(entry.value))
      return write_entry(session, entry);
    if (key.lecture >= kErasures || key == kLedgerOfStore || is_about_first_issuer(key.student))
      return {};
    if (decode_fact(entry.value)) return write_entry(session, entry);
    // An earlier release's backup may hold what a lagging replica had yet to erase.
    std::optional<PositionRecord> record =
        decode_value(backup.forgetting.kept(entry.key, entry.value));
    if (!record) return {};
    for (Place& place : record->places) {
      if (record->erased != 0) place.time = std::max(place.time, record->erased + 1);
    }
    const bool had_place = record->place().has_value();
    const bool gone = apply_ledger(key.student, *record);
    for (Place& place : record->places) {
      if (!own) place.client = restored_client(place.client);
    }
    if (!gone) record = decode_value(retention.kept(entry.key, encode_value(*record)));
    if (gone || !record) {
      (gone ? erased : expired) += had_place ? 1 : 0;
      return {};
    }
    if (renames) key.student = naming.value().translated(key.student, source);
    return join(std::move(key), *record);
  }

  // The store's erasure is taken from each answer, as `erase` may run meanwhile.
  Task<> join(PositionKey key, PositionRecord backed_up) {
    Result stored = co_await session.ask(key);
    const bool written = !stored.record;
    if (written) {
      // One write, which loses to any list that a viewing makes meanwhile.
      // A backup that names no store may be this one's, and must outrank that store's old disks.
      PositionRecord first{
          .places = backed_up.places, .revision = backed_up.revision, .day = backed_up.day};
      if (!own && backup.store)
        first.revision = first.reserved = {0, 1, static_cast<std::uint32_t>(random())};
      stored = co_await session.ask(key, first);
    }
    const PositionRecord held = stored.record.value_or(PositionRecord());
    if (const bool had_place = backed_up.place().has_value();
        apply_erasure(backed_up, held.erased, backup.began)) {
      erased += had_place ? 1 : 0;
      co_return;
    }
    std::vector<Place> wanted = worth_keeping(own, held, backed_up);
    const bool has_all = joined(own, held, backed_up) == held.shown();
    if (stored.record && !(has_all && (written ? held.settled() : held.day >= backed_up.day))) {
      const auto edit = [this, backed_up, &wanted](Time, const PositionRecord& record) mutable {
        apply_erasure(backed_up, record.erased, backup.began);
        // It may be called again on its own result, which has room for all that is left.
        if (auto all = worth_keeping(own, record, backed_up); all.size() >= wanted.size())
          wanted = std::move(all);
        return joined(own, record, backed_up);
      };
      Revising task{
          .key = key, .edit = edit, .known = stored, .day = std::max(held.day, backed_up.day)};
      stored = co_await revise_until_done(task);
    }
    const PositionRecord result = stored.record.value_or(PositionRecord());
    count(backed_up, result);
    if (wanted.size() > kMostPlaces) name_unfit(key, wanted, result.shown());
  }

  void name_unfit(const PositionKey& key, const std::vector<Place>& wanted, const Places& kept) {
    std::vector<Frame> frames;
    for (const Place& place : wanted) {
      if (!lists(kept, place)) frames.push_back(place.frame);
    }
    unfit += frames.size();
    names_of_unfit += fmt::format("\n  {}, lecture {}: frame {}", without_prefix(key.student),
                                  key.lecture, fmt::join(frames, ", frame "));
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
    if (!in_doubt.empty()) {
      text += fmt::format(
          "\nkept the store's places of these students, whose erasures are dated in the future. "
          "Erase again any who has not come back since: {}",
          fmt::join(in_doubt, ", "));
    }
    return text + '\n' + ledger.describe();
  }
};

}  // namespace

void BackupSummary::add(std::string_view entries) {
  for (const Entry& entry : unpack_trusted(entries)) {
    Findings::add(entry);
    if (is_erasure(entry.key)) forgetting.note_erasure(entry.key, entry.value);
    std::optional<Fact> fact = decode_fact(entry.value);
    if (student_of(entry.key) != kSourceOfBackup.student || !fact) continue;
    store = fact->entries[kSourceStore];
    began = fact->entries[kSourceTime];
    if (fact->entries.contains(kSourceLedgerLines))
      ledger_lines = fact->entries[kSourceLedgerLines];
  }
}

Session::Command restore(Session& session, Ledger& ledger, BackupSummary backup,
                         std::function<std::optional<std::string>()> next, std::uint32_t seed,
                         bool without_ledger) {
  if (!without_ledger && !(backup.store && ledger.covers(*backup.store, backup.ledger_since))) {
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
  Restorer job{session, ledger, backup, Random(seed)};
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
  co_return job.report();
}

}  // namespace convoy::store
