#pragma once

#include <deque>
#include <random>
#include <unordered_map>

#include "app/node/memory_file.h"
#include "roles/store/sign_in_records.h"

namespace convoy::node {

// The links that were opened at this edge, kept on its disk, as no backup has the latest of them.
// Each second it asks the store about a few. If that has lost one, it gives back all that it lacks.
class UsedLinks {
 public:
  // The older ones are in a backup.
  static constexpr std::size_t kMost = 100'000;

  UsedLinks(const std::filesystem::path& folder, PositionStore& store);

  void add(std::uint64_t link, std::uint64_t expiry_s);
  bool contains(std::uint64_t link) const { return expiries_.contains(link); }
  // Calls back with true once the store has its record, or at once if the link is not among these.
  void make_known(Time now, std::uint64_t link, std::function<void(Time, bool)> done);
  Time poll(Time now);

 private:
  struct Link {
    std::uint64_t name;
    std::uint64_t expiry_s;
  };

  void forget_expired();
  void remember(std::uint64_t link, std::uint64_t expiry_s);
  void check(Time now, std::uint64_t link, bool is_sample);

  PositionStore& store_;
  KeptFile file_;
  std::size_t records_in_file_ = 0;
  std::deque<Link> links_;  // The latest is last.
  std::unordered_map<std::uint64_t, std::uint64_t> expiries_;
  std::uint64_t soonest_expiry_s_ = UINT64_MAX;  // None of them has an earlier one.
  std::mt19937_64 random_{std::random_device()()};
  std::size_t unchecked_ = 0;  // So many of the first, since a loss was found.
  std::size_t asking_ = 0;
  Time next_look_{};
};

}  // namespace convoy::node
