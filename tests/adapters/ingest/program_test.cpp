#include "adapters/ingest/program.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "adapters/ingest/machine_fault.h"

namespace convoy::media {
namespace {

TEST(Program, ThatIsMissingIsNamed) {
  EXPECT_THAT([] { run_program("convoy-no-such-program", {}); },
              ::testing::ThrowsMessage<MachineFault>(
                  ::testing::HasSubstr("cannot run convoy-no-such-program")));
}

TEST(Program, ThatIsKilledHasNotRefusedItsInput) {
  EXPECT_THROW(run_program("sh", {"-c", "kill -KILL $$"}), Killed);
  for (const char* script : {"kill -TERM $$", "exit 255"}) {
    EXPECT_THAT(
        [&] {
          run_program("sh", {"-c", script});
        },
        ::testing::ThrowsMessage<MachineFault>(::testing::HasSubstr("told to stop")));
  }
  EXPECT_FALSE(run_program("sh", {"-c", "exit 1"}).succeeded);
}

// Linux fails every read at the start of that file with EIO. A shell takes that for its end.
TEST(Program, ThatFailsToReadAFileGivesNoResultThoughItWouldGoOn) {
  EXPECT_THAT(
      [] {
        run_program("sh", {"-c", "read line </proc/self/mem; exit 0"});
      },
      ::testing::ThrowsMessage<MachineFault>(::testing::HasSubstr("Input/output error")));
  EXPECT_THROW(run_program("ffprobe", {"file:/proc/self/mem"}), MachineFault);
  EXPECT_THROW(read_lines("/proc/self/mem", [](std::string_view) {}), MachineFault);
  EXPECT_FALSE(run_program("ffprobe", {"file:/no/such/file"}).succeeded);
}

// The program inherits one end of a pipe, and writes to it only if it lives on.
TEST(ProgramDeathTest, DiesWithItsCaller) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const std::string script = "echo started; for i in $(seq 20); do sleep 1; done; echo >/dev/fd/" +
                             std::to_string(ends[1]);
  EXPECT_EXIT(run_program("sh", {"-c", script}, [](std::string_view) { ::raise(SIGKILL); }),
              ::testing::KilledBySignal(SIGKILL), "");
  ::close(ends[1]);
  char survived = 0;
  EXPECT_EQ(::read(ends[0], &survived, 1), 0);
  ::close(ends[0]);
}

}  // namespace
}  // namespace convoy::media
