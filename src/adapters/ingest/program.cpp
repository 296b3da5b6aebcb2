#include "adapters/ingest/program.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <memory>
#include <system_error>

#include "adapters/ingest/machine_fault.h"
#include "base/core/child_process.h"

namespace convoy::media {
namespace {

constexpr std::size_t kMaxMessageBytes = 4 << 20;

using Stream = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

Stream own(int descriptor, const char* mode) {
  Stream stream(::fdopen(descriptor, mode), &std::fclose);
  if (!stream) throw std::system_error(errno, std::generic_category(), "cannot start a program");
  return stream;
}

pid_t spawn(std::string name, std::vector<std::string> arguments, int output, int errors) {
  std::vector<char*> words{name.data()};
  for (std::string& argument : arguments) words.push_back(argument.data());
  words.push_back(nullptr);
  // FFmpeg ignores a closed pipe, and would go on converting after this process was killed.
  const pid_t child = fork_dependent();
  if (child != 0) return child;
  if (::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO) >= 0 &&
      ::dup2(output, STDOUT_FILENO) >= 0 && ::dup2(errors, STDERR_FILENO) >= 0) {
    ::execvp(words[0], words.data());
  }
  ::_exit(kCannotExecute);
}

// A crash, unlike these, may be the input's doing.
bool was_killed(int status) {
  constexpr int kFfmpegGotSignal = 255;
  if (!WIFSIGNALED(status)) return WEXITSTATUS(status) == kFfmpegGotSignal;
  constexpr std::array kCrashes{SIGSEGV, SIGABRT, SIGFPE, SIGILL, SIGBUS};
  return std::ranges::count(kCrashes, WTERMSIG(status)) == 0;
}

}  // namespace

ProgramResult run_program(const std::string& name, const std::vector<std::string>& arguments,
                          const std::function<void(std::string_view)>& on_line) {
  std::array<int, 2> ends{-1, -1};
  const bool piped = ::pipe2(ends.data(), O_CLOEXEC) == 0;
  const Stream output = own(piped ? ends[0] : -1, "r");
  // A file, unlike a second pipe, never fills while this thread reads the first.
  const Stream errors = own(::memfd_create("errors", MFD_CLOEXEC), "r");
  const pid_t child =
      spawn(name, arguments, ::fileno(own(ends[1], "w").get()), ::fileno(errors.get()));

  std::string line;
  for (int letter = 0; (letter = ::getc_unlocked(output.get())) != EOF;) {
    if (letter != '\n') {
      line.push_back(static_cast<char>(letter));
      continue;
    }
    if (on_line) on_line(line);
    line.clear();
  }
  int status = 0;
  const bool succeeded = ::waitpid(child, &status, 0) == child && status == 0;
  if (WIFEXITED(status) && WEXITSTATUS(status) == kCannotExecute) {
    throw MachineFault(fmt::format("cannot run {} (is FFmpeg installed?)", name));
  }
  if (was_killed(status)) throw Killed(name + " was killed, perhaps for want of memory");

  std::fseek(errors.get(), 0, SEEK_END);
  std::string messages(std::min<std::size_t>(std::ftell(errors.get()), kMaxMessageBytes), '\0');
  std::rewind(errors.get());
  messages.resize(std::fread(messages.data(), 1, messages.size(), errors.get()));
  return {succeeded, std::move(messages)};
}

}  // namespace convoy::media
