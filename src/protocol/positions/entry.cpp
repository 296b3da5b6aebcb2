#include "protocol/positions/entry.h"

#include <xxhash.h>

#include <boost/endian/conversion.hpp>

#include "base/core/invariant.h"
#include "protocol/positions/encoded.h"

namespace convoy::store {
namespace {

namespace endian = boost::endian;

constexpr std::size_t kSlotBytes = 2;
constexpr std::size_t kLectureBytes = 4;
constexpr std::size_t kLengthBytes = 2;
constexpr std::size_t kNoteNameBytes = kSlotBytes + sizeof(XXH128_hash_t);
constexpr std::size_t kUsualEntryBytes = 96;  // Or more.

const unsigned char* data_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

template <typename Number>
void append_big_endian(std::string& text, Number number) {
  endian::native_to_big_inplace(number);
  text.append(reinterpret_cast<const char*>(&number), sizeof number);
}

}  // namespace

bool is_key(std::string_view key) {
  constexpr std::size_t kFixedBytes = kSlotBytes + kLectureBytes;
  return key.size() >= kFixedBytes && key.size() <= kFixedBytes + kMaxStudentBytes &&
         slot_of(key) < kSlots;
}

std::string encode_key(const PositionKey& key) {
  const bool is_note = key.lecture == kNoLecture && key.student.size() == kNoteNameBytes;
  const bool names_slot = is_note || (key.lecture == kErasures && key.student.size() >= kSlotBytes);
  std::string encoded =
      slot_boundary(names_slot ? slot_of(key.student) % kSlots : slot_for(key.student));
  encoded.append(key.student, is_note ? kSlotBytes : 0);
  append_big_endian(encoded, key.lecture);
  return encoded;
}

PositionKey decode_key(std::string_view key) {
  // A note's slot cannot be computed from its hash, so it stays part of the name.
  const bool is_note =
      lecture_of(key) == kNoLecture && key.size() == kNoteNameBytes + kLectureBytes;
  return {StudentId(is_note ? key.substr(0, kNoteNameBytes) : student_of(key)), lecture_of(key)};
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

void append_entry(std::string& packed, std::string_view key, const Value& value) {
  append_big_endian(packed, static_cast<std::uint16_t>(key.size()));
  packed += key;
  packed += bytes_of(value);
}

std::optional<std::vector<Entry>> unpack_entries(std::string_view packed) {
  std::vector<Entry> entries;
  entries.reserve(1 + packed.size() / kUsualEntryBytes);
  while (!packed.empty()) {
    if (packed.size() < kLengthBytes) return std::nullopt;
    const std::size_t key_bytes = endian::load_big_u16(data_of(packed));
    packed.remove_prefix(kLengthBytes);
    if (packed.size() <= key_bytes) return std::nullopt;
    const std::string_view key = packed.substr(0, key_bytes);
    packed.remove_prefix(key_bytes);
    const std::string_view encoded = take_encoded(packed);
    if (!is_key(key) || encoded.empty()) return std::nullopt;
    Entry& entry = entries.emplace_back();
    entry.key = key;
    set_encoded(entry.value, encoded);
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
