#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "adapters/sandbox/confine.h"
#include "adapters/sandbox/watched_run.h"
#include "base/core/file.h"

namespace convoy::sandbox {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::ExitedWithCode;

// The parameter says whether root first becomes an ordinary user.
class Confinement : public testing::TestWithParam<bool> {
 protected:
  Confinement() {
    fs::create_directories(inside);
    write_file(secret, "key");
    for (const fs::path& path : {root, inside, secret}) fs::permissions(path, fs::perms::all);
  }
  ~Confinement() override { fs::remove_all(root); }

  // Whether it succeeds in a process of its own.
  bool works(const std::function<bool()>& action,
             std::optional<std::uint64_t> confined_with) const {
    constexpr uid_t kNobody = 65'534;
    constexpr int kRefused = 42;  // A sanitizer that fails exits with 1.
    const pid_t child = ::fork();
    if (child == 0) {
      try {
        if (GetParam() && ::getuid() == 0 && ::setuid(kNobody) != 0) ::_exit(2);
        if (confined_with) confine_to(inside, *confined_with);
        ::_exit(action() ? 0 : kRefused);
      } catch (const std::exception& error) {
        std::cerr << error.what() << '\n';
        ::_exit(2);
      }
    }
    int status = 0;
    ::waitpid(child, &status, 0);
    EXPECT_TRUE(ExitedWithCode(0)(status) || ExitedWithCode(kRefused)(status)) << status;
    return status == 0;
  }

  const fs::path root =
      fs::temp_directory_path() / ("convoy-sandbox-" + std::to_string(::getpid()));
  const fs::path inside = root / "inside";
  const fs::path secret = root / "secret";
};

TEST_P(Confinement, LeavesItsFolderAndTheSystemsPrograms) {
  EXPECT_TRUE(works(
      [&] {
        fs::create_directory(inside / "a");
        write_file(inside / "a/file", "text");
        fs::rename(inside / "a/file", inside / "file");
        return read_file(inside / "file") == "text" &&
               ::execl("/usr/bin/true", "true", nullptr) == 0;
      },
      RLIM_INFINITY));
}

TEST_P(Confinement, TakesAwayWhatAnyOtherProcessCanDo) {
  const fs::path own = inside / "own";
  const std::map<std::string, std::function<bool()>> actions{
      {"read", [&] { return ::open(secret.c_str(), O_RDONLY) >= 0; }},
      {"write", [&] { return ::open(secret.c_str(), O_WRONLY) >= 0; }},
      {"truncate", [&] { return ::truncate(secret.c_str(), 0) == 0; }},
      {"touch", [&] { return ::utimensat(AT_FDCWD, secret.c_str(), nullptr, 0) == 0; }},
      {"list", [&] { return ::open(root.c_str(), O_RDONLY) >= 0; }},
      {"create", [&] { return ::open((root / "new").c_str(), O_WRONLY | O_CREAT, 0600) >= 0; }},
      {"link", [&] { return ::link(secret.c_str(), own.c_str()) == 0; }},
      {"symlink", [&] { return ::symlink(secret.c_str(), own.c_str()) == 0; }},
      {"network", [] { return ::socket(AF_INET, SOCK_DGRAM, 0) >= 0; }},
      {"local socket", [] { return ::socket(AF_UNIX, SOCK_STREAM, 0) >= 0; }},
      {"signal", [] { return ::kill(::getpid(), 0) == 0; }},
      {"leave its group", [] { return ::setsid() >= 0; }}};
  for (const auto& [name, action] : actions) {
    EXPECT_FALSE(works(action, RLIM_INFINITY)) << name;
    EXPECT_TRUE(works(action, std::nullopt)) << name;
    fs::remove(own);
  }
}

TEST_P(Confinement, LimitsMemory) {
  // A sanitizer has terabytes mapped from the start.
  constexpr std::size_t kLimit = std::size_t{32} << 40;
  const auto is_bound = [] {
    rlimit bounds{};
    const rlimit none{RLIM_INFINITY, RLIM_INFINITY};
    ::setrlimit(RLIMIT_DATA, &none);
    return ::getrlimit(RLIMIT_DATA, &bounds) == 0 && bounds.rlim_max == kLimit;
  };
  EXPECT_TRUE(works(is_bound, kLimit));
}

INSTANTIATE_TEST_SUITE_P(AsOrdinaryUser, Confinement, testing::Bool());

struct WatchedRun : testing::Test {
  Ending run(const std::string& script, const Patience& patience,
             const std::stop_token& stop = {}) {
    return run_watched({"/bin/sh", "-c", script}, patience, stop,
                       [&](std::string_view line) { lines.emplace_back(line); });
  }
  std::vector<std::string> lines;
};

TEST_F(WatchedRun, GivesAProgramNoVariableOrOpenFile) {
  ::setenv("CONVOY_TEST_SECRET", "key", 1);
  const int open = ::dup2(STDOUT_FILENO, 99);
  EXPECT_EQ(run("echo ${CONVOY_TEST_SECRET:-none}; test -e /proc/self/fd/99 || echo closed",
                {1min, 1min}),
            Ending::kByItself);
  EXPECT_THAT(lines, ElementsAre("none", "closed"));
  ::close(open);
}

TEST_F(WatchedRun, DropsAnEndlessLine) {
  run("head -c 2000000 /dev/zero; echo; echo next", {1min, 1min});
  EXPECT_THAT(lines, ElementsAre("next"));
}

TEST_F(WatchedRun, EndsOneThatIsSilentOrSlowOrUnwanted) {
  EXPECT_EQ(run("sleep 600", {1h, 200ms}), Ending::kOutOfTime);
  EXPECT_EQ(run("while sleep 0.01; do echo; done", {200ms, 1h}), Ending::kOutOfTime);
  const std::stop_source unwanted;
  unwanted.request_stop();
  EXPECT_EQ(run("sleep 600", {1h, 1h}, unwanted.get_token()), Ending::kStopped);
}

TEST_F(WatchedRun, TellsARequestToStopFromOtherDeaths) {
  EXPECT_EQ(run("kill -TERM $$", {1h, 1h}), Ending::kInterrupted);
  EXPECT_EQ(run("kill -KILL $$", {1h, 1h}), Ending::kByItself);
  EXPECT_EQ(run("exec sleep 600 >&-", {1h, 1h}), Ending::kByItself);
}

TEST_F(WatchedRun, LetsOneGoOnThatReadsAndWritesWithoutALine) {
  EXPECT_EQ(run("timeout --foreground 4 cat /dev/zero >/dev/null; echo end", {1h, 3s}),
            Ending::kByItself);
  EXPECT_THAT(lines, ElementsAre("end"));
  EXPECT_EQ(run("while :; do :; done", {1h, 200ms}), Ending::kOutOfTime);
}

TEST_F(WatchedRun, EndsOneWhoseProcessesTogetherAreTooManyOrTooLarge) {
  const auto each = [](const std::string& command) {
    return "for i in 1 2 3 4; do (" + command + " &); done; sleep 600";
  };
  EXPECT_EQ(run(each("sleep 600"), {1min, 1min, UINT64_MAX, 4}), Ending::kTooLarge);
  const std::string holds_20_mib = "dd if=/dev/zero bs=20M | sleep 600";
  EXPECT_EQ(run(each(holds_20_mib), {1min, 1min, 50 << 20}), Ending::kTooLarge);
  EXPECT_EQ(run(each(holds_20_mib), {2s, 1min, 100 << 20, 16}), Ending::kOutOfTime);
}

}  // namespace
}  // namespace convoy::sandbox
