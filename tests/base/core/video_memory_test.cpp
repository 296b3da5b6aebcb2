#include "base/core/video_memory.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <thread>

namespace convoy {
namespace {

TEST(VideoMemory, NeverGivesOutAPieceThatIsHeld) {
  std::vector<std::jthread> threads;
  for (const std::size_t bytes : {1000, 187'000, 1 << 20, 3 << 20}) {
    threads.emplace_back([bytes] {
      std::vector<std::pair<char, std::shared_ptr<char[]>>> held;
      for (char mark = 0; mark < 60; ++mark) {
        const auto piece = take_video_memory(bytes);
        std::fill_n(piece.get(), bytes, mark);
        if (mark % 10 == 0) held.emplace_back(mark, piece);
      }
      for (const auto& [mark, piece] : held) {
        EXPECT_EQ(std::count(piece.get(), piece.get() + bytes, mark), bytes);
      }
    });
  }
}

TEST(VideoMemory, IsUsedAgain) {
  std::set<const char*> places;
  for (int count = 0; count < 100; ++count) places.insert(take_video_memory(2 << 20).get());
  EXPECT_LE(places.size(), 2);
}

}  // namespace
}  // namespace convoy
