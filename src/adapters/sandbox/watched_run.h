#pragma once

#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace convoy::sandbox {

struct Patience {
  Duration in_all;
  Duration for_a_line;
};

enum class Ending : std::uint8_t { kByItself, kOutOfTime, kStopped };

// Runs a program that is not trusted, with none of this process's variables or open files, and
// passes on each line of its output. A line of over 1 MiB is dropped. When this returns, the
// program's whole process group has been killed. `check` is called about ten times a second, and
// may throw to end it.
Ending run_watched(std::vector<std::string> command, const Patience& patience,
                   const std::stop_token& stop,
                   const std::function<void(std::string_view)>& on_line,
                   const std::function<void()>& check = {});

}  // namespace convoy::sandbox
