#include "protocol/positions/forgetting.h"

#include <xxhash.h>

#include <utility>

#include "protocol/positions/clock_epoch.h"

namespace convoy::store {
namespace {

// For a ticket that only the third replica has seen: a second by the clock, or many counted ones.
constexpr std::uint64_t kEpochMargin = 1 << 20;

// Only its day tells a restore when a save with a counted epoch was made. So a ticket alone leaves
// that as it is, where it cannot put off an expiry.
Value with_day_of_save(const Value& held, const Value& sent) {
  std::optional<PositionRecord> ticket = decode_value(sent);
  if (!ticket || ticket->origin != PositionRecord::Origin::kNone) return sent;
  const std::optional<PositionRecord> save = decode_value(held);
  if (!save || !save->place() || tells_the_time(save->version.epoch) || save->day == 0) return sent;
  ticket->day = save->day;
  return encode_value(*ticket);
}

}  // namespace

PositionKey erasure_key(std::string_view student) {
  XXH128_canonical_t hash;
  XXH128_canonicalFromHash(&hash, XXH3_128bits(student.data(), student.size()));
  return {slot_boundary(slot_for(student))
              .append(reinterpret_cast<const char*>(hash.digest), sizeof hash.digest),
          kErasures};
}

bool is_erasure(std::string_view key) { return lecture_of(key) == kErasures; }

PositionRecord erasure_above(const std::vector<PositionRecord>& records, std::uint64_t epoch) {
  for (const PositionRecord& record : records) epoch = std::max(epoch, record.highest_epoch());
  PositionRecord erasure = tombstone_above(ticket_alone({epoch + kEpochMargin}));
  erasure.ticket = erasure.owner();
  return erasure;
}

bool Forgetting::note_erasure(std::string_view key, const Value& value) {
  std::optional<PositionRecord> record = decode_value(value);
  if (!record) return false;
  Erasure& known = erasures_[std::string(student_of(key))];
  known.day = std::max(known.day, std::exchange(record->day, 0));
  const Value before = known.tombstone;
  known.tombstone = merged(before, encode_value(*record));
  return known.tombstone != before;
}

void Forgetting::drop_erasures(const KeyRange& range) {
  erasures_.erase(erasures_.lower_bound(range.from), erasures_.lower_bound(range.to));
}

const Forgetting::Erasure* Forgetting::erasure_of(std::string_view key) const {
  if (erasures_.empty() || is_erasure(key)) return nullptr;
  const auto found = erasures_.find(erasure_key(student_of(key)).student);
  return found == erasures_.end() ? nullptr : &found->second;
}

// An earlier release let one fast clock date a record. No merge can lower a day, and that is as
// well, for it may be today's clocks that are wrong.
bool Forgetting::is_misdated(const PositionRecord& record) const {
  return expiry_.hide_before != 0 && expiry_.latest != 0 && record.day > expiry_.latest + 1;
}

Value Forgetting::kept(std::string_view key, const Value& value) const {
  const Erasure* erasure = erasure_of(key);
  if (erasure == nullptr && (expiry_.hide_before == 0 || is_erasure(key))) return value;
  std::optional<PositionRecord> record = decode_value(value);
  if (!record) return kAbsent;
  if (expiry_.hide_before != 0 && record->day == 0) record->day = expiry_.today;
  const Day day = record->day;
  // Such a record ages by its ticket, and gets one of today if that tells no time.
  const bool misdated = is_misdated(*record);
  const bool timed = tells_the_time(record->highest_epoch());
  const std::uint64_t written = misdated && timed ? day_of_epoch(record->highest_epoch()) + 1 : day;
  if (written < expiry_.drop_before) return kAbsent;
  if (written < expiry_.hide_before) record = ticket_alone(record->highest_ticket());
  if (erasure != nullptr) {
    record->day = 0;
    const Value left = merged(encode_value(*record), erasure->tombstone);
    if (left == erasure->tombstone) return kAbsent;
    record = decode_value(left).value_or(*record);
  }
  if (misdated && !timed) record->ticket = {.epoch = epoch_of_day(expiry_.latest)};
  record->day = day;
  return encode_value(*record);
}

Value Forgetting::accepted(std::string_view key, const Value& held, const Value& sent) const {
  if (!is_proposal(sent)) return expiry_.hide_before == 0 ? with_day_of_save(held, sent) : sent;
  const std::optional<PositionRecord> save = convoy::accepted(
      decode_value(shown(key, held)), decode_value(sent).value_or(PositionRecord()));
  return save ? encode_value(*save) : kAbsent;
}

Value Forgetting::shown(std::string_view key, const Value& value) const {
  const Erasure* erasure = erasure_of(key);
  if (erasure == nullptr) return value;
  PositionRecord record =
      decode_value(merged(value, erasure->tombstone)).value_or(PositionRecord());
  // Only its day tells an edge when an erasure with a counted epoch was made.
  if (record.origin == PositionRecord::Origin::kLive && !record.place() &&
      !tells_the_time(record.version.epoch)) {
    record.day = std::max(record.day, erasure->day);
  }
  return encode_value(record);
}

}  // namespace convoy::store
