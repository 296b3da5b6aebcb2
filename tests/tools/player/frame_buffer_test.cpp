#include "tools/player/frame_buffer.h"

#include <gtest/gtest.h>

#include <cstring>

#include "base/core/random.h"

namespace convoy::player {
namespace {

std::uint32_t number_in(std::string_view payload) {
  std::uint32_t number = 0;
  std::memcpy(&number, payload.data(), sizeof number);
  return number;
}

TEST(FrameBuffer, GivesBackEachDigestAsItWouldEachPayload) {
  Random random(1);
  for (const std::uint64_t usual_run : {1, 3, 1000}) {
    FrameBuffer payloads({.timeshift = 8s});
    FrameBuffer digests({.timeshift = 8s, .digest = number_in});
    std::uint32_t number = 0;
    for (int step = 0; step < 3000; ++step) {
      number += random_below(random, usual_run) == 0 ? random() : 0x9000'0001;
      const auto target = static_cast<Frame>(random_below(random, payloads.end() + 50));
      const std::uint64_t choice = random_below(random, 400);
      for (FrameBuffer* buffer : {&payloads, &digests}) {
        if (choice < 2 && !buffer->recall(target, 1)) buffer->continue_from(target);
        if (choice == 2) buffer->clear();
        buffer->append({reinterpret_cast<const char*>(&number), sizeof number}, buffer->end());
      }
      for (Frame frame = payloads.oldest(); frame < payloads.end(); ++frame) {
        ASSERT_EQ(number_in(digests.at(frame)), number_in(payloads.at(frame)));
      }
    }
  }
}

}  // namespace
}  // namespace convoy::player
