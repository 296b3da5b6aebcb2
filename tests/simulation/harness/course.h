#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace convoy::testing {

// While it lives, every simulation takes another course through the same scenario. A test of a bug
// that needs a coincidence tries several, as any change to what nodes send would lose a single one.
class OtherCourse {
 public:
  explicit OtherCourse(std::uint32_t number) { number_ = number; }
  OtherCourse(const OtherCourse&) = delete;
  OtherCourse& operator=(const OtherCourse&) = delete;
  ~OtherCourse() { number_ = 0; }

  // To add to a seed. The variable shows whether a named scenario passes by luck.
  static std::uint32_t shift() {
    const char* text = std::getenv("CONVOY_SIMULATION_SHIFT");
    return number_ + (text != nullptr ? std::stoul(text) : 0);
  }

 private:
  static inline std::uint32_t number_ = 0;
};

}  // namespace convoy::testing
