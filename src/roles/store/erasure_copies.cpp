#include "roles/store/erasure_copies.h"

#include <fmt/format.h>

#include "protocol/positions/clock_epoch.h"
#include "roles/store/first_issuer.h"
#include "roles/store/save_time.h"

namespace convoy::store {
namespace {

using Origin = PositionRecord::Origin;

// A copy's student is a slot of its own, and then the erasure's student: a slot and a hash.
constexpr std::size_t kSlotBytes = 2;
constexpr std::size_t kCopyBytes = 2 * kSlotBytes + 16;

}  // namespace

std::vector<PositionKey> copies_of(const PositionKey& erasure, const Layout& layout) {
  const Slot own = slot_of(erasure.student);
  std::set<std::size_t> served{layout.route(own).source};
  std::vector<PositionKey> copies;
  for (Slot step = 1; step < kSlots && served.size() < layout.shards.size(); ++step) {
    const Slot slot = (own + step) % kSlots;
    if (served.insert(layout.route(slot).source).second) {
      copies.push_back({slot_boundary(slot) + erasure.student, kErasures});
    }
  }
  return copies;
}

PositionRecord as_copy(PositionRecord erasure, std::uint64_t held_at) {
  erasure.version.sequence = held_at;
  return erasure;
}

std::uint64_t held_after(const PositionRecord& erasure) {
  return std::min(erasure.version.epoch, epoch_of_day(erasure.day));
}

bool is_erasure_copy(std::string_view key) {
  return is_erasure(key) && student_of(key).size() == kCopyBytes;
}

LostErasures::LostErasures(Session& session, const Erasures& backed_up, std::uint64_t backup_began)
    : session_(session), backup_began_(backup_began) {
  for (const auto& [hash, erasure] : backed_up) note(hash, erasure, backup_began);
}

void LostErasures::find(Time now, Done done) {
  done_ = std::move(done);
  reader_.emplace(session_, std::vector<KeyRange>{{slot_boundary(0), slot_boundary(kSlots)}});
  const auto take = [this](const Entry& entry) {
    const std::optional<PositionRecord> erasure = decode_value(entry.value);
    if (!erasure || !is_erasure(entry.key)) return;
    const StudentId name(student_of(entry.key));
    stored_.emplace(name, *erasure);
    if (is_erasure_copy(entry.key)) {
      note(name.substr(kSlotBytes), *erasure, erasure->version.sequence);
    } else {
      note(name, *erasure, held_after(*erasure));
    }
  };
  read(now, take, [this](Time then) { check_places(then); });
}

void LostErasures::read(Time now, const std::function<void(const Entry&)>& take,
                        const Session::Task& done) {
  session_.set_activity(fmt::format("reading the erasures from two replicas of each shard ({}%)",
                                    reader_.value().percent_done()));
  reader_.value().next(now, [=, this](Time then, const std::optional<std::string>& entries) {
    if (!entries) return session_.at(then, done);
    for (const Entry& entry : unpack_trusted(*entries)) take(entry);
    read(then, take, done);
  });
}

// A restored erasure is another store's, and deletes no student's save in this one.
void LostErasures::note(const StudentId& hash, PositionRecord erasure, std::uint64_t lost_after) {
  if (erasure.origin != Origin::kLive) return;
  erasure.version.sequence = 0;
  Known& known = known_[hash];
  if (erasure.version == known.erasure.version)
    known.lost_after = std::max(known.lost_after, lost_after);
  if (erasure.version > known.erasure.version) known = {erasure, lost_after};
}

bool LostErasures::lacks(const PositionKey& key, const PositionRecord& erasure) const {
  const auto stored = stored_.find(key.student);
  return stored == stored_.end() || stored->second.owner() < erasure.owner();
}

// An earlier release's backup may hold what was saved after that release's erasure. A live erasure
// would keep that out too.
bool LostErasures::ranks_among_backups(const PositionRecord& erasure) const {
  return backup_began_ == 0 && !tells_the_time(erasure.version.epoch);
}

void LostErasures::check_places(Time now) {
  std::vector<KeyRange> ranges;
  for (const auto& [hash, known] : known_) {
    const KeyRange slot{slot_boundary(slot_of(hash)), slot_boundary(slot_of(hash) + 1)};
    const bool listed = !ranges.empty() && ranges.back().from == slot.from;
    if (!listed && lacks({hash, kErasures}, known.erasure)) ranges.push_back(slot);
  }
  if (ranges.empty()) return finish(now);
  reader_.emplace(session_, ranges);
  read(now, std::bind_front(&LostErasures::check_place, this), [this](Time then) { finish(then); });
}

void LostErasures::check_place(const Entry& entry) {
  const PositionKey key = decode_key(entry.key);
  const auto found = known_.find(erasure_key(key.student).student);
  if (found == known_.end() || !is_position(entry)) return;
  const auto& [erasure, lost_after] = found->second;
  const PositionRecord held = decode_value(entry.value).value_or(ticket_alone({}));
  if (merged(held, erasure).place()) return;
  const bool restored = held.origin == Origin::kRestored;
  const bool settled = ranks_among_backups(erasure) ? restored
                       : restored                   ? held.version < erasure.version
                                                    : is_surely_earlier(key, held, lost_after);
  if (settled) return;
  findings_.to_restore.emplace(found->first, erasure);
  findings_.students_in_doubt.insert(without_prefix(key.student));
}

void LostErasures::finish(Time now) {
  const auto mend = [this](const PositionKey& key, const PositionRecord& record) {
    if (lacks(key, record)) append_entry(findings_.to_write, encode_key(key), encode_value(record));
  };
  for (const auto& [hash, known] : known_) {
    for (const PositionKey& key : copies_of({hash, kErasures}, session_.layout()))
      mend(key, as_copy(known.erasure, known.lost_after));
    if (ranks_among_backups(known.erasure) && lacks({hash, kErasures}, known.erasure))
      findings_.to_restore.emplace(hash, known.erasure);
    if (!findings_.to_restore.contains(hash)) mend({hash, kErasures}, known.erasure);
  }
  done_(now, std::move(findings_));
}

}  // namespace convoy::store
