#pragma once

#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace convoy::sandbox {

struct Patience {
  Duration in_all;
  // For a line, or for any of its processes to read or write. One that spins or sleeps does
  // neither.
  Duration for_a_sign;
  // Of all its processes together, which are counted each second.
  std::uint64_t memory_bytes = UINT64_MAX;
  std::size_t processes = SIZE_MAX;
};

enum class Ending : std::uint8_t {
  kByItself,
  kOutOfTime,
  kTooLarge,
  kStopped,
  kInterrupted,  // By a signal with which a supervisor or a person stops a program.
};

// Runs a program that is not trusted, with none of this process's variables or open files, and
// passes on each line of its output. A line of over 1 MiB is dropped. When this returns, the
// program's whole process group has been killed. `check` is called about ten times a second, and
// may throw to end it.
Ending run_watched(std::vector<std::string> command, const Patience& patience,
                   const std::stop_token& stop,
                   const std::function<void(std::string_view)>& on_line,
                   const std::function<void()>& check = {});

}  // namespace convoy::sandbox
