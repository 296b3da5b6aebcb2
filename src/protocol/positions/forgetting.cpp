#include "protocol/positions/forgetting.h"

#include <xxhash.h>

#include <utility>

#include "protocol/positions/clock_epoch.h"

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
  // ages from now. A reservation by nobody notes that day, until the next save replaces it.
  if (expiry_.latest != 0 && written > expiry_.latest + 1U) {
    if (record.settled() || record.reserved.counter != 0)
      record.reserved = std::max(record.reserved, {epoch_of_day(expiry_.latest)});
    written = day_of_epoch(record.reserved.generation) + 1;
  }
  if (written < expiry_.drop_before) return false;
  for (Place& place : record.places) {
    const bool displaced = &place != &record.places.front() && place.time != 0;
    const std::uint64_t day = displaced ? std::min(written, day_of_epoch(place.time)) : written;
    if (day < expiry_.hide_before) place.frame = kNoPosition;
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
  if (!record || (erasure != nullptr && record->reserved <= erasure->revision)) return kAbsent;
  if (expiry_.hide_before != 0 && !age(*record)) return kAbsent;
  return encode_value(erasure == nullptr ? *record : merged(*record, *erasure));
}

Value Forgetting::accepted(const Value& held, const Value& sent) {
  const std::optional<PlaceUpdate> update = decode_update(sent);
  if (!update) return sent;
  const std::optional<PositionRecord> record = convoy::accepted(decode_value(held), *update);
  return record ? encode_value(*record) : kAbsent;
}

Value Forgetting::shown(std::string_view key, const Value& value) const {
  const PositionRecord* erasure = erasure_of(key);
  return erasure == nullptr ? value : merged(value, encode_value(*erasure));
}

}  // namespace convoy::store
