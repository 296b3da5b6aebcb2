#include "adapters/sandbox/watched_run.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>

#include <array>
#include <charconv>
#include <filesystem>
#include <fstream>
#include <optional>
#include <utility>

#include "base/core/child_process.h"

namespace convoy::sandbox {
namespace {

constexpr std::size_t kLongestLine = 1 << 20;
constexpr int kLookEveryMs = 100;
constexpr Duration kCountEvery = 1s;

// What it has in memory and in no file. 0 once it has ended.
std::uint64_t memory_bytes_of(const std::filesystem::path& process) {
  std::ifstream status(process / "status");
  std::uint64_t kib = 0;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("RssAnon:") || line.starts_with("RssShmem:"))
      kib += std::stoull(line.substr(line.find(':') + 1));
  }
  return kib << 10;
}

// All that it has read and written, with the children that it has waited for.
std::uint64_t bytes_moved_by(const std::filesystem::path& process) {
  std::ifstream counts(process / "io");
  std::uint64_t sum = 0;
  std::uint64_t bytes = 0;
  for (std::string name; counts >> name >> bytes;) {
    if (name == "rchar:" || name == "wchar:") sum += bytes;
  }
  return sum;
}

bool is_request_to_stop(int signal) {
  return signal == SIGTERM || signal == SIGINT || signal == SIGHUP;
}

struct Usage {
  std::uint64_t memory_bytes = 0;
  std::uint64_t moved_bytes = 0;
  std::size_t processes = 0;
};

class Child {
 public:
  explicit Child(std::vector<std::string> command) {
    std::vector<char*> words;
    words.reserve(command.size() + 1);
    for (std::string& word : command) words.push_back(word.data());
    words.push_back(nullptr);
    std::string path = "PATH=/usr/local/bin:/usr/bin";
    const std::array<char*, 2> variables{path.data(), nullptr};
    if (::pipe2(pipe_.ends.data(), O_CLOEXEC) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot start a process");
    }
    id_ = fork_dependent();
    // Both do it, so that it is done before either goes on.
    ::setpgid(id_, id_);
    if (id_ != 0) {
      ::close(std::exchange(pipe_.ends[1], -1));
      return;
    }
    const int nothing = ::open("/dev/null", O_RDWR);
    if (::dup2(nothing, STDIN_FILENO) >= 0 && ::dup2(pipe_.ends[1], STDOUT_FILENO) >= 0 &&
        ::dup2(nothing, STDERR_FILENO) >= 0 && ::close_range(STDERR_FILENO + 1, ~0U, 0) == 0) {
      ::execve(words[0], words.data(), variables.data());
    }
    ::_exit(kCannotExecute);
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() {
    ::kill(-id_, SIGKILL);
    ::waitpid(id_, nullptr, 0);
  }

  // Requires that its output has ended. If it is dying already, it keeps its cause.
  bool was_interrupted() const {
    ::kill(-id_, SIGKILL);
    siginfo_t end{};
    return ::waitid(P_PID, id_, &end, WEXITED | WNOWAIT) == 0 && end.si_code == CLD_KILLED &&
           is_request_to_stop(end.si_status);
  }

  // What it writes within a moment. Nothing once its output has ended.
  std::optional<std::string> read() const {
    pollfd output{.fd = pipe_.ends[0], .events = POLLIN};
    if (::poll(&output, 1, kLookEveryMs) <= 0) return "";
    std::array<char, 4096> bytes{};
    const ssize_t count = ::read(output.fd, bytes.data(), bytes.size());
    return count > 0 ? std::optional(std::string(bytes.data(), count)) : std::nullopt;
  }

  Usage usage() const {
    Usage usage;
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      pid_t process = 0;
      const std::string name = entry.path().filename();
      std::from_chars(name.data(), name.data() + name.size(), process);
      if (process == 0 || ::getpgid(process) != id_) continue;
      usage.memory_bytes += memory_bytes_of(entry);
      usage.moved_bytes += bytes_moved_by(entry);
      ++usage.processes;
    }
    return usage;
  }

 private:
  struct Pipe {
    ~Pipe() {
      for (const int end : ends) ::close(end);
    }
    std::array<int, 2> ends{-1, -1};
  };

  Pipe pipe_;
  pid_t id_;
};

}  // namespace

Ending run_watched(std::vector<std::string> command, const Patience& patience,
                   const std::stop_token& stop,
                   const std::function<void(std::string_view)>& on_line,
                   const std::function<void()>& check) {
  using Clock = std::chrono::steady_clock;
  const Child child(std::move(command));
  const auto began = Clock::now();
  auto heard = began;
  auto counted = began;
  std::uint64_t moved_bytes = 0;
  std::string line;
  while (const auto bytes = child.read()) {
    for (const char letter : *bytes) {
      if (letter == '\n') {
        if (line.size() <= kLongestLine) on_line(line);
        line.clear();
        heard = Clock::now();
      } else if (line.size() <= kLongestLine) {
        line.push_back(letter);
      }
    }
    if (check) check();
    if (stop.stop_requested()) return Ending::kStopped;
    if (Clock::now() > counted + kCountEvery) {
      const Usage usage = child.usage();
      if (usage.memory_bytes > patience.memory_bytes || usage.processes > patience.processes) {
        return Ending::kTooLarge;
      }
      counted = Clock::now();
      if (std::exchange(moved_bytes, usage.moved_bytes) != usage.moved_bytes) heard = counted;
    }
    if (Clock::now() > std::min(began + patience.in_all, heard + patience.for_a_sign)) {
      return Ending::kOutOfTime;
    }
  }
  return child.was_interrupted() ? Ending::kInterrupted : Ending::kByItself;
}

}  // namespace convoy::sandbox
