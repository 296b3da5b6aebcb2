#pragma once

#include <map>

#include "protocol/positions/entry.h"

// What a disk must not keep: erased students' records, and those past the retention period.

namespace convoy::store {

// Since 1970, in UTC.
using Day = std::uint16_t;

// The key of a student's erasure. It lies in the student's slot, so it moves and is backed up with
// their positions, and it holds only a hash of their name. Its value is a tombstone, which stands
// for one at every key of that student.
PositionKey erasure_key(std::string_view student);
bool is_erasure(std::string_view key);
// Outranks `records` and `epoch`, with a margin.
PositionRecord erasure_above(const std::vector<PositionRecord>& records, std::uint64_t epoch = 0);

// A record whose day is before `hide_before` loses its position and keeps its ticket. The ticket
// goes only once every replica hides the position, or a new viewing could rank below it.
struct Expiry {
  Day hide_before = 0;  // 0 keeps everything.
  Day drop_before = 0;
  Day today = 0;   // For records with no day, which start to age now.
  Day latest = 0;  // By any of the shard's clocks, or 0 until all three are known.
  bool operator==(const Expiry&) const = default;
};

class Forgetting {
 public:
  void set_expiry(Expiry expiry) { expiry_ = expiry; }
  // For each erasure on the disk. Says whether it is news.
  bool note_erasure(std::string_view key, const Value& value);
  // Forgets those in a range of whole slots.
  void drop_erasures(const KeyRange& range);
  void clear_erasures() { erasures_.clear(); }

  // What is left of a value to be stored. It may be absent.
  Value kept(std::string_view key, const Value& value) const;
  // What is to be merged into a kept value for `sent`, which may be a proposal.
  Value accepted(std::string_view key, const Value& held, const Value& sent) const;
  // What a client is told of a kept value.
  Value shown(std::string_view key, const Value& value) const;

 private:
  struct Erasure {
    Value tombstone = kAbsent;  // With no day, so that it dates no record.
    Day day = 0;
  };

  bool is_misdated(const PositionRecord& record) const;
  const Erasure* erasure_of(std::string_view key) const;

  std::map<std::string, Erasure, std::less<>> erasures_;  // By erasure_key().student.
  Expiry expiry_;
};

}  // namespace convoy::store
