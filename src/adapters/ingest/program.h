#pragma once

#include <filesystem>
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
// It dies with this process. Throws MachineFault if it is not installed, is killed, or fails to
// read or write a file.
ProgramResult run_program(const std::string& name, const std::vector<std::string>& arguments,
                          const std::function<void(std::string_view)>& on_line = {});

// Of a file that a program may have written. Throws MachineFault if it cannot be read to its end.
void read_lines(const std::filesystem::path& file,
                const std::function<void(std::string_view)>& on_line);

// For a handler that is about to blame the recording. Throws MachineFault if the disk has failed.
void rethrow_if_disks(const std::exception& error);

}  // namespace convoy::media
