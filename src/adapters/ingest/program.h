#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace convoy::media {

struct ProgramResult {
  bool succeeded = false;
  std::string messages;  // The start of its standard error.
};

// Runs a program found on PATH, with no shell, and passes each line of its output to `on_line`.
// It dies with this process. Throws MachineFault if it is not installed, or is killed.
ProgramResult run_program(const std::string& name, const std::vector<std::string>& arguments,
                          const std::function<void(std::string_view)>& on_line = {});

}  // namespace convoy::media
