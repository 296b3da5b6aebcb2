#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/positions/position_store.h"

namespace convoy::testing {

// Judges a PositionStore from its callers' side alone. A register in which the highest version wins
// is linearizable if each answer is a record that somebody has submitted, and is no older than the
// call's own record or any answer that was given before the call began.
class History {
 public:
  // Call it as the operation begins, and give the result to the store.
  PositionStore::Callback begin(const PositionKey& key, const std::optional<PositionRecord>& write);

  const std::vector<std::string>& violations() const { return violations_; }
  std::size_t answered() const { return answered_; }
  std::size_t unfinished() const { return unfinished_; }

 private:
  using Version = std::pair<std::uint64_t, std::uint64_t>;  // The first row's rank and sequence.

  struct Register {
    std::map<Version, std::optional<Frame>> submitted;
    std::optional<Version> newest_answer;
  };

  std::map<PositionKey, Register> registers_;
  std::vector<std::string> violations_;
  std::size_t answered_ = 0;
  std::size_t unfinished_ = 0;
};

}  // namespace convoy::testing
