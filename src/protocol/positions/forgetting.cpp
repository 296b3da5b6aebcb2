#include "protocol/positions/forgetting.h"

#include <xxhash.h>

#include <utility>

#include "protocol/positions/clock_epoch.h"
#include "protocol/positions/encoded.h"

namespace convoy::store {

PositionKey erasure_key(std::string_view student) {
  XXH128_canonical_t hash;
  XXH128_canonicalFromHash(&hash, XXH3_128bits(student.data(), student.size()));
  return {slot_boundary(slot_for(student))
              .append(reinterpret_cast<const char*>(hash.digest), sizeof hash.digest),
          kErasures};
}

bool is_erasure(std::string_view key) { return lecture_of(key) == kErasures; }

bool Forgetting::note_erasure(std::string_view key, const Value& value) {
  std::optional<PositionRecord> record = decode_value(value);
  if (!record) return false;
  record->day = 0;
  PositionRecord& known = erasures_[std::string(student_of(key))];
  const PositionRecord before = std::exchange(known, merged(known, *record));
  return known != before;
}

void Forgetting::drop_erasures(const KeyRange& range) {
  erasures_.erase(erasures_.lower_bound(range.from), erasures_.lower_bound(range.to));
}

const PositionRecord* Forgetting::erasure_of(std::string_view key) const {
  if (erasures_.empty() || is_erasure(key)) return nullptr;
  const auto found = erasures_.find(erasure_key(student_of(key)).student);
  return found == erasures_.end() ? nullptr : &found->second;
}

bool Forgetting::age(PositionRecord& record) const {
  if (record.day == 0) record.day = expiry_.today;
  std::uint64_t written = record.day;
  // Fast clocks may have dated a record. No merge can lower a day, and that is as well, for it may
  // be today's clocks that are wrong. Its other times do not tell when it was last written, so it
  // ages from now, or from its next save.
  if (expiry_.latest != 0 && written > expiry_.latest + 1U) {
    if (record.redated == 0) record.redated = expiry_.latest;
    written = record.redated + 1U;
    for (const Place& row : record.rows) {
      if (row.day <= expiry_.latest + 1U) written = std::max<std::uint64_t>(written, row.day);
    }
  }
  if (written < expiry_.drop_before) return false;
  const bool all_expired = written < expiry_.hide_before;
  const std::optional<Place> first = record.first();
  for (const Place& row : record.places()) {
    const Day day = row.day != 0 ? row.day : day_at(row.time);
    const bool is_first = first && first->viewing == row.viewing;
    if (!all_expired && (is_first || day == 0 || day >= expiry_.hide_before)) continue;
    for (Place& copy : record.rows) {
      if (copy.viewing == row.viewing) copy.frame = kNoPosition;
    }
  }
  if (all_expired) {
    record.progress.clear();
    record.old_places.reset();
  }
  return true;
}

Value Forgetting::kept(std::string_view key, const Value& value) const {
  if (const std::optional<Fact> fact = decode_fact(value)) {
    return fact->keep_until < expiry_.drop_facts_before ? kAbsent : value;
  }
  const PositionRecord* erasure = erasure_of(key);
  if (erasure == nullptr && (expiry_.hide_before == 0 || is_erasure(key))) return value;
  std::optional<PositionRecord> record = decode_value(value);
  if (record && erasure != nullptr) record = merged(*record, *erasure);
  if (!record) return kAbsent;
  // An empty one may tell of a later erasure, which has yet to come here.
  if (erasure != nullptr && record->empty() && record->generation == erasure->generation &&
      record->erased == erasure->erased)
    return kAbsent;
  if (expiry_.hide_before != 0 && !age(*record)) return kAbsent;
  return encode_record(*record);
}

Value Forgetting::shown(std::string_view key, const Value& value) const {
  const PositionRecord* erasure = erasure_of(key);
  return erasure == nullptr ? value : merged(value, encode_record(*erasure));
}

}  // namespace convoy::store
