#include "roles/store/restore.h"

#include <fmt/format.h>

#include "protocol/positions/clock_epoch.h"
#include "roles/store/backup.h"
#include "roles/store/save_time.h"

namespace convoy::store {
namespace {

using Origin = PositionRecord::Origin;
using Result = PositionStore::Result;

constexpr Duration kRetryPause = 100ms;
// Lower epochs were counted from 1 in each store, also over a restored save. Higher ones are in
// order already, whether or not they tell the time.
constexpr std::uint64_t kCountedEpochs = std::uint64_t{1} << 33;

// Both must be of one store.
bool is_later_save(const PositionRecord& one, const PositionRecord& other) {
  return one.origin == Origin::kLive && other.origin == Origin::kLive &&
         one.version > other.version;
}

bool is_tombstone(const PositionRecord& record) {
  return record.origin != Origin::kNone && !record.place() && record.version.sequence == 0;
}

// Its epoch as a restored record, which keeps the order that it had in its own store. A counted
// epoch ranks by its day and origin first, and below any that a clock gave.
std::uint64_t rank_of(const PositionRecord& record) {
  if (record.version.epoch >= kCountedEpochs) return record.version.epoch;
  const bool live = record.origin == Origin::kLive || is_tombstone(record);
  return (2 * std::uint64_t{record.day} + (live ? 1 : 0)) * kCountedEpochs + record.version.epoch;
}

// `erasure` is the student's in the same backup, which this record has outlived. A lecture that was
// only opened gets a save of no position, below any other.
PositionRecord as_restored(const PositionRecord& record, const PositionRecord* erasure) {
  PositionRecord restored{{0, 0, 1}, record.position, Origin::kRestored, {}, record.day};
  if (record.place()) {
    restored.version = {rank_of(record), record.version.viewing, record.version.sequence};
  } else {
    restored.position = kNoPosition;
  }
  if (erasure != nullptr)
    restored.version.epoch = std::max(restored.version.epoch, rank_of(*erasure));
  return restored;
}

// Its ticket makes the student's later saves outrank it by their epochs too.
PositionRecord as_restored_erasure(const PositionRecord& erasure) {
  const std::uint64_t rank = rank_of(erasure);
  return {{rank, 0, 0}, kNoPosition, Origin::kRestored, {rank, 0}, erasure.day};
}

}  // namespace

void BackupSummary::add(std::string_view entries) {
  for (const auto& [key, value] : unpack_trusted(entries)) {
    const std::optional<PositionRecord> record = decode_value(value);
    if (!record || is_erasure_copy(key)) continue;
    if (is_erasure(key)) {
      forgetting.note_erasure(key, value);
      erasures.emplace(student_of(key), *record);
    } else if (student_of(key) == kSourceOfBackup.student) {
      store = record->ticket.viewing;
      began = record->ticket.epoch;
    } else if (is_about_first_issuer(student_of(key)) && record->origin != Origin::kNone) {
      first_issuer = first_issuer_in(record);
    }
  }
}

Restore::Restore(Session& session, BackupSummary summary,
                 std::function<std::optional<std::string>()> next)
    : session_(session),
      backup_(std::move(summary)),
      next_(std::move(next)),
      writer_(session, std::bind_front(&Restore::restore, this)) {
  session_.await_layout([this](Time now) { begin(now); });
}

void Restore::begin(Time now) {
  if (!backup_.first_issuer) return mend_erasures(now);
  session_.set_activity("asking the shards which issuer was the first");
  find_first_issuer(now, session_.client(), backup_.first_issuer,
                    [this, source = *backup_.first_issuer](Time then, const IssuerAnswer& answer) {
                      if (!answer.first) {
                        return session_.at(then + kRetryPause,
                                           [this](Time later) { begin(later); });
                      }
                      choose_names(source, *answer.first);
                      copy_first_issuer(then, session_.client(), *answer.first);
                      mend_erasures(then);
                    });
}

void Restore::choose_names(FirstIssuer source, const FirstIssuer& own) {
  if (source.id == own.id) return;
  const IssuerId preferred = backup_.preferred_issuer.value_or(source.id);
  if (source.gives_plain_ids_to(preferred)) source.id = preferred;
  if (source.id == own.id) return;
  rename_ = [source, own](const StudentId& stored) { return own.translated(stored, source); };
}

// Before any position, so that none of an erased student's is ever shown.
void Restore::mend_erasures(Time now) {
  const bool own = is_own_backup();
  lost_erasures_.emplace(session_, own ? backup_.erasures : LostErasures::Erasures(), backup_.began)
      .find(now, [this](Time then, LostErasures::Findings lost) {
        not_erased_ = std::move(lost.students_in_doubt);
        for (const auto& [hash, erasure] : lost.to_restore) {
          append_entry(lost.to_write, encode_key({hash, kErasures}),
                       encode_value(as_restored_erasure(erasure)));
        }
        session_.set_activity("writing erasures to two replicas of each shard");
        erasure_writer_.write(then, std::move(lost.to_write),
                              [this](Time later) { write_page(later); });
      });
}

void Restore::write_page(Time now) {
  session_.set_activity(
      fmt::format("writing to two replicas of each shard: {} positions", restored_));
  std::optional<std::string> entries = next_();
  if (!entries) return session_.end(true, report());
  writer_.write(now, std::move(*entries), [this](Time then) { write_page(then); });
}

void Restore::restore(Time now, const Entry& entry, const Done& done) {
  PositionKey key = decode_key(entry.key);
  // An earlier release's backup may hold what a lagging replica had yet to erase.
  const std::optional<PositionRecord> record =
      decode_value(backup_.forgetting.kept(entry.key, entry.value));
  const bool copy = is_erasure_copy(entry.key);
  // An erasure holds only a hash of the id, which may be another student's here.
  const bool lost_erasure = is_erasure(entry.key) && !copy && rename_;
  erasures_left_out_ += lost_erasure ? 1 : 0;
  if (!record || copy || lost_erasure || key.lecture == kNoLecture ||
      is_about_first_issuer(key.student)) {
    return session_.at(now, [done](Time then) { done(then, true); });
  }
  if (rename_) key.student = rename_(key.student);
  const auto finish = [this, done, record = *record](Time then, const Result& result) {
    if (result.quorum) count(record, result.record.value_or(ticket_alone({})));
    done(then, result.quorum);
  };
  session_.client().read(now, key, now + PositionStore::kWriteDeadline,
                         [=, this, record = *record](Time then, const Result& result) {
                           mend(then, entry, key, record, result, finish);
                         });
}

void Restore::mend(Time now, const Entry& entry, const PositionKey& key,
                   const PositionRecord& backed_up, const Result& stored,
                   const PositionStore::Callback& finish, bool ticket_written) {
  const PositionRecord held = stored.record.value_or(ticket_alone({}));
  const std::optional<PositionRecord> wanted = to_write(entry.key, backed_up, held);
  if (!stored.quorum || !wanted) return finish(now, stored);
  if (ticket_written || wanted->owner() <= held.highest_ticket()) {
    return session_.client().write(now, key, *wanted, finish);
  }
  // As for any viewing, the answer to its ticket shows every save that a lower one can have made.
  PositionRecord ticket = ticket_alone(wanted->owner());
  // With none, the replicas would date it today.
  ticket.day = std::max<Day>(held.place() ? held.day : wanted->day, 1);
  session_.client().write(now, key, ticket, [=, this](Time then, const Result& result) {
    mend(then, entry, key, backed_up, result, finish, /*ticket_written=*/true);
  });
}

bool Restore::is_own_backup() const { return backup_.store == session_.layout().store && !rename_; }

// A store that has kept its course holds at least what any backup of it does.
bool Restore::shows_a_step_back(const PositionRecord& backed_up,
                                const PositionRecord& stored) const {
  return is_own_backup() && is_later_save(backed_up, stored);
}

std::optional<PositionRecord> Restore::to_write(std::string_view key,
                                                const PositionRecord& backed_up,
                                                const PositionRecord& stored) const {
  const auto found = backup_.erasures.find(erasure_key(student_of(key)).student);
  const PositionRecord* erasure = found == backup_.erasures.end() ? nullptr : &found->second;
  PositionRecord later{backed_up.version, backed_up.position, Origin::kLive, {}, backed_up.day};
  // The day may be that of a later ticket, without which the save would seem to be made since.
  if (is_own_backup()) later.ticket = backed_up.ticket;
  if (stored.origin == Origin::kLive) {
    if (!backed_up.place()) return std::nullopt;
    if (!stored.place()) {
      // The backup holds this very erasure, and so its save was made afterwards.
      const bool outlived = erasure != nullptr && erasure->version == stored.version;
      // No other store has a live erasure of that moment, so the backup need not name this one.
      const bool own = is_own_backup() || (outlived && erasure->origin == Origin::kLive &&
                                           tells_the_time(erasure->version.epoch));
      return outlived && own && is_later_save(backed_up, stored) ? std::optional(later)
                                                                 : std::nullopt;
    }
    if (stored.version.viewing == backed_up.version.viewing) {
      // Its own ticket tells its time to the next restore. Another store's means nothing here.
      if (!shows_a_step_back(backed_up, stored)) later.version.epoch = stored.version.epoch;
      const bool opened_later = is_own_backup() && later.day > stored.day &&
                                later.version.sequence == stored.version.sequence;
      const bool saved_later = later.version.sequence > stored.version.sequence;
      return opened_later || saved_later ? std::optional(later) : std::nullopt;
    }
    const bool lost = shows_a_step_back(backed_up, stored) &&
                      is_surely_earlier(decode_key(key), stored, backup_.began);
    return lost ? std::optional(later) : std::nullopt;
  }
  // Earlier releases restored a counted epoch as it was, and left no trace of its origin.
  if (stored.version.epoch < kCountedEpochs && stored.version >= backed_up.version) {
    const bool outlived = erasure != nullptr && erasure->version >= stored.version;
    if (stored.place() ? stored.day >= backed_up.day : is_tombstone(stored) && !outlived) {
      return std::nullopt;
    }
  }
  const PositionRecord restored =
      is_erasure(key) ? as_restored_erasure(backed_up) : as_restored(backed_up, erasure);
  const bool lacks =
      stored.origin == Origin::kNone || stored.version < restored.version ||
      (stored.version == restored.version && stored.place() && stored.day < restored.day);
  if (!lacks) return std::nullopt;
  // As a restored one it would lose to any earlier save on an old disk of this store.
  const bool as_it_was = is_own_backup() && backed_up.origin == Origin::kLive &&
                         backed_up.place() && has_signed_ticket(decode_key(key), backed_up);
  return as_it_was ? later : restored;
}

void Restore::count(const PositionRecord& backed_up, const PositionRecord& stored) {
  if (!backed_up.place()) return;
  if (!stored.place()) {
    ++(is_tombstone(stored) ? erased_ : expired_);
    return;
  }
  const bool same = stored.version.viewing == backed_up.version.viewing &&
                    stored.version.sequence == backed_up.version.sequence;
  const bool in_doubt =
      shows_a_step_back(backed_up, stored) && stored.version.viewing != backed_up.version.viewing;
  ++(same ? restored_ : in_doubt ? in_doubt_ : outranked_);
}

std::string Restore::report() const {
  std::string text = fmt::format("restored {} positions", restored_);
  for (const auto& [number, why] :
       {std::pair(outranked_, "positions, as the store has a later one or a student's own"),
        std::pair(in_doubt_,
                  "positions, as the store has a later one, or one that may have been saved since "
                  "it went back"),
        std::pair(erased_, "positions, as their students were erased"),
        std::pair(expired_, "positions, as they are older than store.retention_days"),
        std::pair(erasures_left_out_,
                  "erasures, as this store began under another issuer. If you restore an earlier "
                  "backup too, erase those students again")}) {
    if (number > 0) text += fmt::format("\nleft out {} {}", number, why);
  }
  for (const StudentId& student : not_erased_) {
    text += fmt::format(
        "\nthe store has lost the erasure of {}, and holds a position that may have been saved "
        "since: check it with export, or erase it",
        student);
  }
  return text;
}

}  // namespace convoy::store
