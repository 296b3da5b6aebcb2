#pragma once

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <string_view>
#include <vector>

#include "base/core/prefetch.h"
#include "protocol/positions/entry.h"

namespace convoy::store {

// The values of the keys used lately. A viewer writes one key every five seconds, and every write
// must first read its key, so this spares the database most of its reads.
class RecentValues {
 public:
  // It holds at least the last `generation` keys that were set, and at most twice as many.
  explicit RecentValues(std::size_t generation) : generation_(generation) {}

  std::optional<Value> find(std::string_view key) const {
    const Value* value = value_of(name_of(key));
    return value == nullptr ? std::nullopt : std::optional(*value);
  }

  // For a loop over `entries` that has come to `index`. The tables are far larger than the
  // processor's cache, so it looks up a few keys at a time, and their misses overlap.
  void look_ahead(const std::vector<Entry>& entries, std::size_t index) const {
    if (index % kKeysAtOnce != 0) return;
    std::array<KeyName, kKeysAtOnce> names;
    const std::size_t count = std::min(kKeysAtOnce, entries.size() - index);
    for (std::size_t i = 0; i < count; ++i) names[i] = name_of(entries[index + i].key);
    for (std::size_t i = 0; i < count; ++i) fetch_early(value_of(names[i]), sizeof(Value));
  }

  void set(std::string_view key, const Value& value) {
    if (young_.size() >= generation_) {
      young_.swap(old_);
      young_.clear();
    }
    young_.insert_or_assign(name_of(key), value);
  }

  void clear() {
    young_.clear();
    old_.clear();
  }

 private:
  using Table = boost::unordered_flat_map<KeyName, Value>;

  static constexpr std::size_t kKeysAtOnce = 32;

  const Value* value_of(const KeyName& name) const {
    for (const Table* table : {&young_, &old_}) {
      if (const auto found = table->find(name); found != table->end()) return &found->second;
    }
    return nullptr;
  }

  std::size_t generation_;
  Table young_;
  Table old_;
};

}  // namespace convoy::store
