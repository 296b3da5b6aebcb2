#pragma once

#include <chrono>
#include <cstdio>
#include <string>

namespace probe {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Time = Clock::time_point;
using Duration = Clock::duration;

// A shorter delay is not worth a line.
inline constexpr Duration kNotable = 60ms;

// Prints "KIND UNIX_TIME MILLISECONDS DETAIL" for something that lasted from `from` to `to`.
inline void record(const char* kind, Time from, Time to, const std::string& detail) {
  const std::chrono::duration<double> unix_time =
      std::chrono::system_clock::now().time_since_epoch() - (Clock::now() - from);
  std::printf("%s %.3f %ld %s\n", kind, unix_time.count(), (to - from) / 1ms, detail.c_str());
}

}  // namespace probe
