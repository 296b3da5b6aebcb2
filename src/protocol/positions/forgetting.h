#pragma once

#include <map>

#include "protocol/positions/entry.h"

// What a disk must not keep: erased students' records, and whatever has expired.

namespace convoy::store {

// The key of a student's erasure. It lies in the student's slot, so it moves and is backed up with
// their positions, and it holds only a hash of their name. Its value is an `erasure_at`, which
// stands for one at every key of that student.
PositionKey erasure_key(std::string_view student);
bool is_erasure(std::string_view key);

// A record whose day is before `hide_before` has its places blanked. It goes only once every
// replica does that, or one that lags could show them again.
struct Expiry {
  Day hide_before = 0;  // 0 keeps every place.
  Day drop_before = 0;
  Day today = 0;   // For records with no day, which start to age now.
  Day latest = 0;  // By any of the shard's clocks, or 0 until all are known.
  Day drop_facts_before = 0;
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
  // That of the key's student, or null. It has no day.
  const PositionRecord* erasure_of(std::string_view key) const;

  // What is left of a value to be stored. It may be absent.
  Value kept(std::string_view key, const Value& value) const;
  // What a client is told of a kept value.
  Value shown(std::string_view key, const Value& value) const;

 private:
  // False if nothing is left.
  bool age(PositionRecord& record) const;

  std::map<std::string, PositionRecord, std::less<>> erasures_;  // By erasure_key().student.
  Expiry expiry_;
};

}  // namespace convoy::store
