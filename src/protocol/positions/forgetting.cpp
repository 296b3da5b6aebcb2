#include "protocol/positions/forgetting.h"

#include <xxhash.h>

namespace convoy::store {
namespace {

// For a ticket that only the third replica has seen: a second by the clock, or many counted ones.
constexpr std::uint64_t kEpochMargin = 1 << 20;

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
  record->day = 0;
  Value& known = erasures_.try_emplace(std::string(student_of(key)), kAbsent).first->second;
  const Value before = known;
  known = merged(known, encode_value(*record));
  return known != before;
}

const Value* Forgetting::erasure_of(std::string_view key) const {
  if (erasures_.empty() || is_erasure(key)) return nullptr;
  const auto found = erasures_.find(erasure_key(student_of(key)).student);
  return found == erasures_.end() ? nullptr : &found->second;
}

Value Forgetting::kept(std::string_view key, const Value& value) const {
  const Value* erasure = erasure_of(key);
  if (erasure == nullptr && (expiry_.hide_before == 0 || is_erasure(key))) return value;
  std::optional<PositionRecord> record = decode_value(value);
  if (!record) return kAbsent;
  if (expiry_.hide_before != 0 && record->day == 0) record->day = expiry_.today;
  const Day day = record->day;
  if (day < expiry_.drop_before) return kAbsent;
  if (day < expiry_.hide_before) record = ticket_alone(record->highest_ticket());
  if (erasure != nullptr) {
    record->day = 0;
    const Value left = merged(encode_value(*record), *erasure);
    if (left == *erasure) return kAbsent;
    record = decode_value(left).value_or(*record);
  }
  record->day = day;
  return encode_value(*record);
}

Value Forgetting::accepted(std::string_view key, const Value& held, const Value& sent) const {
  if (!is_proposal(sent)) return sent;
  const std::optional<PositionRecord> save = convoy::accepted(
      decode_value(shown(key, held)), decode_value(sent).value_or(PositionRecord()));
  return save ? encode_value(*save) : kAbsent;
}

Value Forgetting::shown(std::string_view key, const Value& value) const {
  const Value* erasure = erasure_of(key);
  return erasure == nullptr ? value : merged(value, *erasure);
}

}  // namespace convoy::store
