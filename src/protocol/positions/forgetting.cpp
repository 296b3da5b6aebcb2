#include "protocol/positions/forgetting.h"

#include <xxhash.h>

#include <utility>

#include "protocol/positions/clock_epoch.h"
#include "protocol/positions/encoded.h"

namespace convoy::store {
namespace {

// Whether it is a record that Forgetting::age would leave as it is, as it does nearly all.
bool is_fresh(const Value& value, const Expiry& expiry) {
  const Day day = day_of(value);
  return day != 0 && (expiry.latest == 0 || day <= expiry.latest + 1U) &&
         day >= std::max(expiry.drop_before, expiry.hide_before) &&
         day_of_epoch(earliest_time(value)) >= expiry.hide_before;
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
  }
  if (written < expiry_.drop_before) return false;
  const auto has_expired = [&](WallTime time) {
    return (time == 0 ? written : std::min(written, day_of_epoch(time))) < expiry_.hide_before;
  };
  const Place* first = record.first();
  for (Place& row : record.rows) {
    const PlaceMark* mark = record.mark_of(row.viewing);
    const bool with_mark = mark != nullptr && mark->hides(row) && has_expired(mark->time);
    if (has_expired(&row == first ? 0 : row.time) || with_mark) row.frame = kNoPosition;
  }
  PlaceMarks& marks = record.marks;
  marks.erase(std::remove_if(marks.begin(), marks.end(),
                             [&](const PlaceMark& mark) { return has_expired(mark.time); }),
              marks.end());
  if (has_expired(0)) {
    record.progress = {};
    record.migrated_frame = 0;
  }
  return true;
}

Value Forgetting::kept(std::string_view key, const Value& value) const {
  if (const std::optional<Fact> fact = decode_fact(value)) {
    return fact->keep_until < expiry_.drop_facts_before ? kAbsent : value;
  }
  const PositionRecord* erasure = erasure_of(key);
  if (erasure == nullptr &&
      (expiry_.hide_before == 0 || is_erasure(key) || is_fresh(value, expiry_)))
    return value;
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

Value Forgetting::accepted(std::string_view key, const Value& held, const Value& sent) const {
  const std::optional<PlaceUpdate> update = decode_update(sent);
  if (!update) return sent;
  // A kept record has its erasure in it.
  std::optional<PositionRecord> record = decode_value(held);
  if (const PositionRecord* erasure = record ? nullptr : erasure_of(key)) record = *erasure;
  const std::optional<PositionRecord> saved = convoy::accepted(record, *update);
  return saved ? encode_record(*saved) : kAbsent;
}

Value Forgetting::shown(std::string_view key, const Value& value) const {
  const PositionRecord* erasure = erasure_of(key);
  return erasure == nullptr ? value : merged(value, encode_record(*erasure));
}

}  // namespace convoy::store
