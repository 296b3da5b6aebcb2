#include "adapters/ingest/program.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>
#include <memory>
#include <system_error>

#include "adapters/disk_guard/disk_guard.h"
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

Stream guard_in_memory() {
  Stream guard = own(::memfd_create("disk-guard", MFD_CLOEXEC), "w");
  const std::string_view image = disk_guard::image();
  if (::write(::fileno(guard.get()), image.data(), image.size()) != std::ssize(image))
    throw MachineFault("cannot start a program, for want of memory");
  return guard;
}

std::vector<std::string> environment_with(int guard) {
  constexpr std::string_view kPreload = "LD_PRELOAD=";
  std::vector<std::string> variables{fmt::format("{}/proc/self/fd/{}", kPreload, guard)};
  for (char** each = environ; *each != nullptr; ++each) {
    if (const std::string_view variable = *each; variable.starts_with(kPreload)) {
      variables.front() += fmt::format(" {}", variable.substr(kPreload.size()));
    } else {
      variables.emplace_back(variable);
    }
  }
  return variables;
}

std::vector<char*> pointers_to(std::vector<std::string>& texts) {
  std::vector<char*> pointers(texts.size() + 1);
  std::ranges::transform(texts, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

pid_t spawn(const std::string& name, std::vector<std::string> arguments, int output, int errors) {
  arguments.insert(arguments.begin(), name);
  const std::vector<char*> words = pointers_to(arguments);
  const Stream guard_file = guard_in_memory();
  const int guard = ::fileno(guard_file.get());
  std::vector<std::string> environment = environment_with(guard);
  const std::vector<char*> variables = pointers_to(environment);
  // FFmpeg ignores a closed pipe, and would go on converting after this process was killed.
  const pid_t child = fork_dependent();
  if (child != 0) return child;
  if (::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO) >= 0 &&
      ::dup2(output, STDOUT_FILENO) >= 0 && ::dup2(errors, STDERR_FILENO) >= 0 &&
      ::fcntl(guard, F_SETFD, 0) == 0) {
    ::execvpe(words[0], words.data(), variables.data());
  }
  ::_exit(kCannotExecute);
}

bool was_told_to_stop(int status) {
  constexpr int kFfmpegGotSignal = 255;
  return WIFSIGNALED(status) ? WTERMSIG(status) == SIGTERM
                             : WEXITSTATUS(status) == kFfmpegGotSignal;
}

// A crash, unlike these, may be the input's doing.
bool was_killed(int status) {
  if (!WIFSIGNALED(status)) return false;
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
  if (WIFEXITED(status) && WEXITSTATUS(status) == disk_guard::kExitCode) {
    int error = 0;
    if (::pread(::fileno(errors.get()), &error, sizeof error, 0) != sizeof error) error = EIO;
    throw MachineFault(fmt::format("{} cannot read or write a file: {}", name,
                                   std::generic_category().message(error)));
  }
  if (was_told_to_stop(status)) throw MachineFault(name + " was told to stop");
  if (was_killed(status)) throw Killed(name + " was killed, perhaps for want of memory");

  std::fseek(errors.get(), 0, SEEK_END);
  std::string messages(std::min<std::size_t>(std::ftell(errors.get()), kMaxMessageBytes), '\0');
  std::rewind(errors.get());
  messages.resize(std::fread(messages.data(), 1, messages.size(), errors.get()));
  return {succeeded, std::move(messages)};
}

void read_lines(const std::filesystem::path& file,
                const std::function<void(std::string_view)>& on_line) {
  std::ifstream lines(file);
  if (!lines && errno == ENOENT) return;
  for (std::string line; std::getline(lines, line);) on_line(line);
  if (!lines.eof() || lines.bad()) throw MachineFault("cannot read " + file.string());
}

void rethrow_if_disks(const std::exception& error) {
  const auto* failure = dynamic_cast<const std::system_error*>(&error);
  if (failure != nullptr && disk_guard::is_disks_error(failure->code().value()))
    throw MachineFault(error.what());
}

}  // namespace convoy::media
