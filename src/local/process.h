#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace convoy::local {

struct ResourceUsage {
  double cpu_seconds = 0;
  std::uint64_t peak_memory_bytes = 0;
};

// What the kernel has charged a live process so far.
ResourceUsage read_usage(pid_t pid);

// A child process. It is killed with this object, and when the thread that made it ends in any
// way. It has a process group of its own, so Ctrl-C reaches the parent alone.
class Process {
 public:
  // Finds arguments[0] on the PATH. Appends standard error to `log`, and standard output too unless
  // `output` names another file.
  Process(std::vector<std::string> arguments, const std::filesystem::path& log,
          const std::filesystem::path& output = {});
  ~Process();
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  void signal(int number);
  // Absent while it runs. As in a shell, death by a signal is 128 plus the signal's number.
  std::optional<int> exit_code();
  int wait();
  // After its end, the last reading.
  ResourceUsage usage();

 private:
  void reap(int options);

  pid_t pid_;
  std::optional<int> exit_code_;
  ResourceUsage usage_;
};

// This program's file.
std::filesystem::path own_program();

}  // namespace convoy::local
