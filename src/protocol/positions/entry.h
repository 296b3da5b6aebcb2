#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/positions/record.h"

// The one encoding of positions, shared by the wire, the disks and backups (docs/positions.md).

namespace convoy::store {

inline constexpr std::size_t kMaxStudentBytes = 256;

// A key starts with its slot, a hash of the student: the unit that a shard owns.
using Slot = std::uint32_t;
inline constexpr Slot kSlots = 4096;

// Requires a student of at most kMaxStudentBytes.
std::string encode_key(const PositionKey& key);
PositionKey decode_key(std::string_view key);
std::string_view student_of(std::string_view key);
LectureId lecture_of(std::string_view key);
Slot slot_of(std::string_view key);
Slot slot_for(std::string_view student);
// 128 bits of hash, which stand for a key in a table so that it needs no allocation.
using KeyName = std::pair<std::uint64_t, std::uint64_t>;
KeyName name_of(std::string_view key);
// Sorts after every key of the slots before `slot` and before all others. `slot` may be kSlots.
std::string slot_boundary(Slot slot);

// Values have no order of their own: combine them with `merged`.
inline constexpr std::size_t kValueBytes = 48;
using Value = std::array<unsigned char, kValueBytes>;
inline constexpr Value kAbsent{};

Value encode_value(const PositionRecord& record);
std::optional<PositionRecord> decode_value(const Value& value);
// What players call the record's save or erasure: below 2^53, and 0 if it has neither.
std::uint64_t version_for_players(const std::optional<PositionRecord>& record);
// A value in either format that has been stored. Nothing if it is malformed.
std::optional<Value> parse_value(std::string_view bytes);
Value merged(const Value& one, const Value& other);
inline bool includes(const Value& whole, const Value& part) { return merged(whole, part) == whole; }
// That of its last write, or 0.
std::uint16_t day_of(const Value& value);
bool is_proposal(const Value& value);
// Whether a replica may answer a write of `sent` with `answer`. It may turn down a proposal, and
// one that names its day can be too old to keep.
bool honours(const Value& answer, const Value& sent);
inline std::string_view bytes_of(const Value& value) {
  return {reinterpret_cast<const char*>(value.data()), value.size()};
}
// The value at `index` in a string of values.
Value value_at(std::string_view values, std::size_t index = 0);

// A view into packed entries.
struct Entry {
  std::string_view key;
  Value value;
};

void append_entry(std::string& packed, std::string_view key, const Value& value);
// Nothing if `packed` is malformed.
std::optional<std::vector<Entry>> unpack_entries(std::string_view packed);
// For what this process packed or has checked.
std::vector<Entry> unpack_trusted(std::string_view packed);

// Format 1 kept records of its own under this number, which no lecture has. Nothing reads them.
inline constexpr LectureId kNoLecture = std::numeric_limits<LectureId>::max();
// Nor has any lecture this one. Such a key's student begins with its slot (forgetting.h).
inline constexpr LectureId kErasures = kNoLecture - 1;
// Whether it holds a place where a student left off.
bool is_position(const Entry& entry);

// The keys from `from` up to, and not including, `to`.
struct KeyRange {
  std::string from;
  std::string to;
  bool empty() const { return from >= to; }
  Slot slots() const { return empty() ? 0 : slot_of(to) - slot_of(from); }
  bool operator==(const KeyRange&) const = default;
};

// Whether their keys rise, from `from` on and before `to`.
bool lie_between(const std::vector<Entry>& entries, std::string_view from, std::string_view to);

// All the entries from the start of a range up to `end`, in order.
struct Page {
  std::string entries;
  std::string end;
};

}  // namespace convoy::store
