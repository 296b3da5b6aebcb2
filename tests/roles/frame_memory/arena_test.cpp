#include "roles/frame_memory/arena.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/core/random.h"

namespace convoy {
namespace {

TEST(Arena, PiecesNeverOverlapAndTheirGapsJoinAgain) {
  constexpr std::size_t kBytes = 10'000;
  Arena arena(kBytes);
  Random random(1);
  std::vector<std::span<char>> pieces;
  std::size_t taken = 0;
  const auto give_back_any = [&] {
    std::swap(pieces[random_below(random, pieces.size())], pieces.back());
    const std::span<char> piece = pieces.back();
    EXPECT_EQ(std::ranges::count(piece, piece[0]), std::ssize(piece));
    arena.give_back(piece);
    taken -= piece.size();
    pieces.pop_back();
  };
  for (int step = 0; step < 5000; ++step) {
    const std::span<char> piece = arena.take(1 + random_below(random, 300));
    if (piece.empty()) {
      EXPECT_GT(taken, kBytes / 2);
      give_back_any();
      continue;
    }
    std::ranges::fill(piece, static_cast<char>(step));
    pieces.push_back(piece);
    ASSERT_LE(taken += piece.size(), kBytes);
  }
  while (!pieces.empty()) give_back_any();
  EXPECT_TRUE(arena.take(kBytes + 1).empty());
  EXPECT_EQ(arena.take(kBytes).size(), kBytes);
}

}  // namespace
}  // namespace convoy
