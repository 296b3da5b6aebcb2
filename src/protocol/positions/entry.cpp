#include "protocol/positions/entry.h"

#include <xxhash.h>

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/core/invariant.h"

namespace convoy::store {
namespace {

namespace endian = boost::endian;

constexpr std::size_t kSlotBytes = 2;
constexpr std::size_t kLectureBytes = 4;
constexpr std::size_t kLengthBytes = 2;

// A value's first byte is its format. Format 2 adds to the end of format 1.
constexpr unsigned char kFormat1 = 1;
constexpr unsigned char kFormat2 = 2;
constexpr std::size_t kFormat1Bytes = 29;
constexpr std::size_t kOriginAt = kFormat1Bytes;
constexpr auto kLive = static_cast<unsigned char>(PositionRecord::Origin::kLive);
constexpr auto kProposed = static_cast<unsigned char>(PositionRecord::Origin::kProposed);

const unsigned char* data_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

template <typename Number>
void append_big_endian(std::string& text, Number number) {
  endian::native_to_big_inplace(number);
  text.append(reinterpret_cast<const char*>(&number), sizeof number);
}

bool is_key(std::string_view key) {
  constexpr std::size_t kFixedBytes = kSlotBytes + kLectureBytes;
  return key.size() >= kFixedBytes && key.size() <= kFixedBytes + kMaxStudentBytes &&
         slot_of(key) < kSlots;
}

}  // namespace

std::string encode_key(const PositionKey& key) {
  const bool names_slot = key.lecture == kErasures && key.student.size() >= kSlotBytes;
  std::string encoded =
      slot_boundary(names_slot ? slot_of(key.student) % kSlots : slot_for(key.student));
  encoded += key.student;
  append_big_endian(encoded, key.lecture);
  return encoded;
}

PositionKey decode_key(std::string_view key) {
  return {StudentId(student_of(key)), lecture_of(key)};
}

std::string_view student_of(std::string_view key) {
  return key.substr(kSlotBytes, key.size() - kSlotBytes - kLectureBytes);
}

LectureId lecture_of(std::string_view key) {
  return endian::load_big_u32(data_of(key) + key.size() - kLectureBytes);
}

Slot slot_for(std::string_view student) {
  return XXH3_64bits(student.data(), student.size()) % kSlots;
}

Slot slot_of(std::string_view key) { return endian::load_big_u16(data_of(key)); }

KeyName name_of(std::string_view key) {
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return {hash.low64, hash.high64};
}

std::string slot_boundary(Slot slot) {
  std::string boundary;
  append_big_endian(boundary, static_cast<std::uint16_t>(slot));
  return boundary;
}

Value encode_value(const PositionRecord& record) {
  Value value{kFormat2};
  endian::store_big_u64(&value[1], record.version.epoch);
  endian::store_big_u64(&value[9], record.version.viewing);
  endian::store_big_u64(&value[17], record.version.sequence);
  endian::store_big_u32(&value[25], record.position);
  value[kOriginAt] = static_cast<unsigned char>(record.origin);
  endian::store_big_u64(&value[30], record.ticket.epoch);
  endian::store_big_u64(&value[38], record.ticket.viewing);
  endian::store_big_u16(&value[46], record.day);
  return value;
}

std::optional<PositionRecord> decode_value(const Value& value) {
  if (value == kAbsent) return std::nullopt;
  return PositionRecord{.version = {.epoch = endian::load_big_u64(&value[1]),
                                    .viewing = endian::load_big_u64(&value[9]),
                                    .sequence = endian::load_big_u64(&value[17])},
                        .position = endian::load_big_u32(&value[25]),
                        .origin = static_cast<PositionRecord::Origin>(value[kOriginAt]),
                        .ticket = {.epoch = endian::load_big_u64(&value[30]),
                                   .viewing = endian::load_big_u64(&value[38])},
                        .day = endian::load_big_u16(&value[46])};
}

std::uint64_t version_for_players(const std::optional<PositionRecord>& record) {
  if (!record || record->origin == PositionRecord::Origin::kNone) return 0;
  const Value save = encode_value({record->version, record->position, record->origin});
  return 1 + (XXH3_64bits(save.data(), save.size()) >> 12);
}

std::optional<Value> parse_value(std::string_view bytes) {
  if (bytes.size() == kFormat1Bytes && bytes[0] == kFormat1) {
    Value value{};
    std::memcpy(value.data(), bytes.data(), kFormat1Bytes);
    value[0] = kFormat2;
    value[kOriginAt] = kLive;
    return value;
  }
  if (bytes.size() != kValueBytes) return std::nullopt;
  const Value value = value_at(bytes);
  const bool valid = (value[0] == kFormat2 && value[kOriginAt] <= kProposed) || value == kAbsent;
  return valid ? std::optional(value) : std::nullopt;
}

Value merged(const Value& one, const Value& other) {
  const std::optional<PositionRecord> first = decode_value(one);
  const std::optional<PositionRecord> second = decode_value(other);
  return first && second ? encode_value(convoy::merged(*first, *second)) : std::max(one, other);
}

std::uint16_t day_of(const Value& value) {
  return decode_value(value).value_or(PositionRecord()).day;
}

bool is_proposal(const Value& value) { return value[kOriginAt] == kProposed; }

bool honours(const Value& answer, const Value& sent) {
  return is_proposal(sent) || day_of(sent) != 0 || includes(answer, sent);
}

Value value_at(std::string_view values, std::size_t index) {
  invariant((index + 1) * kValueBytes <= values.size(), "a value lies within its string");
  Value value;
  std::memcpy(value.data(), values.data() + index * kValueBytes, kValueBytes);
  return value;
}

void append_entry(std::string& packed, std::string_view key, const Value& value) {
  append_big_endian(packed, static_cast<std::uint16_t>(key.size()));
  packed += key;
  packed += bytes_of(value);
}

std::optional<std::vector<Entry>> unpack_entries(std::string_view packed) {
  std::vector<Entry> entries;
  while (!packed.empty()) {
    if (packed.size() < kLengthBytes) return std::nullopt;
    const std::size_t key_bytes = endian::load_big_u16(data_of(packed));
    packed.remove_prefix(kLengthBytes);
    if (packed.size() <= key_bytes) return std::nullopt;
    const std::string_view key = packed.substr(0, key_bytes);
    const std::size_t value_bytes = packed[key_bytes] == kFormat1 ? kFormat1Bytes : kValueBytes;
    if (packed.size() < key_bytes + value_bytes) return std::nullopt;
    const std::optional<Value> value = parse_value(packed.substr(key_bytes, value_bytes));
    if (!is_key(key) || !value) return std::nullopt;
    entries.push_back({key, *value});
    packed.remove_prefix(key_bytes + value_bytes);
  }
  return entries;
}

std::vector<Entry> unpack_trusted(std::string_view packed) {
  auto entries = unpack_entries(packed);
  invariant(entries.has_value(), "checked entries unpack");
  return std::move(entries).value_or(std::vector<Entry>());
}

bool lie_between(const std::vector<Entry>& entries, std::string_view from, std::string_view to) {
  return entries.empty() ||
         (entries.front().key >= from && entries.back().key < to &&
          std::ranges::adjacent_find(entries, std::greater_equal(), &Entry::key) == entries.end());
}

bool is_position(const Entry& entry) {
  const std::optional<PositionRecord> record = decode_value(entry.value);
  return record && record->place() && decode_key(entry.key).lecture != kNoLecture;
}

}  // namespace convoy::store
