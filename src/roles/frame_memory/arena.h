#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

namespace convoy {

// Hands out pieces of at most so many bytes, which it takes from the process as they are needed and
// then keeps. The process's own allocator would hold up to a half more than is in use.
class Arena {
 public:
  explicit Arena(std::size_t bytes) : untaken_(bytes) {}

  // From the smallest gap that fits. Empty if there is none. Requires that `bytes` is not 0.
  std::span<char> take(std::size_t bytes);
  void give_back(std::span<char> piece);

 private:
  using Gaps = std::map<char*, std::size_t>;

  void add_gap(char* start, std::size_t bytes);
  Gaps::iterator remove_gap(Gaps::iterator gap);

  std::size_t untaken_;
  std::vector<std::unique_ptr<char[]>> slabs_;
  Gaps gaps_;  // No two touch.
  std::set<std::pair<std::size_t, char*>> gaps_by_size_;
};

}  // namespace convoy
