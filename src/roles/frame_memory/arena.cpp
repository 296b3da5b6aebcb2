#include "roles/frame_memory/arena.h"

#include <algorithm>

namespace convoy {
namespace {

constexpr std::size_t kSlabBytes = 30 << 20;

}  // namespace

std::span<char> Arena::take(std::size_t bytes) {
  auto fit = gaps_by_size_.lower_bound({bytes, nullptr});
  if (fit == gaps_by_size_.end()) {
    if (bytes > untaken_) return {};
    const std::size_t size = std::clamp(kSlabBytes, bytes, untaken_);
    untaken_ -= size;
    // The byte after it keeps the gaps of two slabs apart.
    add_gap(slabs_.emplace_back(std::make_unique_for_overwrite<char[]>(size + 1)).get(), size);
    fit = gaps_by_size_.lower_bound({bytes, nullptr});
  }
  const auto [size, start] = *fit;
  remove_gap(gaps_.find(start));
  if (size > bytes) add_gap(start + bytes, size - bytes);
  return {start, bytes};
}

void Arena::give_back(std::span<char> piece) {
  char* start = piece.data();
  std::size_t bytes = piece.size();
  auto next = gaps_.lower_bound(start);
  if (next != gaps_.end() && next->first == start + bytes) {
    bytes += next->second;
    next = remove_gap(next);
  }
  if (next != gaps_.begin()) {
    if (const auto before = std::prev(next); before->first + before->second == start) {
      start = before->first;
      bytes += before->second;
      remove_gap(before);
    }
  }
  add_gap(start, bytes);
}

void Arena::add_gap(char* start, std::size_t bytes) {
  gaps_.emplace(start, bytes);
  gaps_by_size_.emplace(bytes, start);
}

Arena::Gaps::iterator Arena::remove_gap(Gaps::iterator gap) {
  gaps_by_size_.erase({gap->second, gap->first});
  return gaps_.erase(gap);
}

}  // namespace convoy
