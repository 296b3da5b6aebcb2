#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "protocol/positions/fact.h"
#include "protocol/positions/record.h"

// The one encoding of positions, shared by the wire, the disks and backups (docs/positions.md).

namespace convoy::store {

inline constexpr std::size_t kMaxStudentBytes = 256;

// A key starts with its slot, a hash of the student: the unit that a shard owns.
using Slot = std::uint32_t;
inline constexpr Slot kSlots = 4096;

// Requires a student of at most kMaxStudentBytes.
std::string encode_key(const PositionKey& key);
bool is_key(std::string_view key);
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

// What can be written to a key.
using Written = std::variant<PositionRecord, Fact>;

// Values have no order of their own: combine them with `merged`. One with a single row needs no
// allocation.
struct Value : boost::container::small_vector<unsigned char, 104> {
  using small_vector::small_vector;
  // Boost's goes a byte at a time.
  friend bool operator==(const Value& one, const Value& other) {
    return one.size() == other.size() && std::memcmp(one.data(), other.data(), one.size()) == 0;
  }
};
inline const Value kAbsent{0};

Value encode_value(const Written& written);
// Each gives nothing for a value of another kind.
std::optional<PositionRecord> decode_value(const Value& value);
std::optional<Fact> decode_fact(const Value& value);
// Takes the value with which `bytes` begins. Nothing if it is malformed, or of an earlier format.
std::optional<Value> take_value(std::string_view& bytes);
// The same, if nothing follows it.
std::optional<Value> parse_value(std::string_view bytes);
// Values one after another. Nothing if any is malformed.
std::optional<std::vector<Value>> unpack_values(std::string_view bytes);
inline std::size_t count_values(std::string_view bytes) {
  return unpack_values(bytes).value_or(std::vector<Value>()).size();
}
Value merged(const Value& one, const Value& other);
inline bool includes(const Value& whole, const Value& part) { return merged(whole, part) == whole; }
// That of a record's last write, or 0.
Day day_of(const Value& value);
// Gives that day to a record that has none, and to those of its rows that have none.
Value dated(const Value& value, Day day);
// Whether a replica may answer a write of `sent` with `answer`. What names its day can be too old
// to keep.
bool honours(const Value& answer, const Value& sent);
inline std::string_view bytes_of(const Value& value) {
  return {reinterpret_cast<const char*>(value.data()), value.size()};
}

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

// No lecture has this number. It is that of what earlier formats kept beside the records.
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

inline KeyRange all_keys() { return {slot_boundary(0), slot_boundary(kSlots)}; }

// Whether their keys rise, from `from` on and before `to`.
bool lie_between(const std::vector<Entry>& entries, std::string_view from, std::string_view to);

// All the entries from the start of a range up to `end`, in order.
struct Page {
  std::string entries;
  std::string end;
};

}  // namespace convoy::store
