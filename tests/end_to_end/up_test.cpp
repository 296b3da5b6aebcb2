#include <csignal>

#include "end_to_end/harness.h"

namespace convoy::end_to_end {
namespace {

using testing::HasSubstr;

class Up : public ProcessTest {
 protected:
  std::unique_ptr<local::Process> up(const std::string& viewers, const char* awaited) {
    const std::filesystem::path output = write("up.out", "");
    auto process = std::make_unique<local::Process>(
        std::vector<std::string>{CONVOY_PROGRAM, "up", "--folder", home_, "--viewers", viewers},
        output);
    wait_until(awaited, [&] {
      return process->exit_code() || read_file(output).find(awaited) != std::string::npos;
    });
    EXPECT_EQ(process->exit_code(), std::nullopt) << read_file(output);
    return process;
  }

  // How many of the cluster's processes answer.
  std::size_t alive() {
    const Config config = load_config(home_ / kConfigFileName);
    const local::NodeProbe probe(config);
    return std::ranges::count_if(
        probe.names(), [&](const std::string& name) { return probe.stats(name).has_value(); });
  }

  std::filesystem::path home_ = folder_.path() / "home";
};

TEST_F(Up, ShowsItsViewersAndStopsEverythingAtCtrlC) {
  const auto cluster = up("20", "streams");
  EXPECT_EQ(alive(), 13);
  EXPECT_THAT(convoy({"up", "--folder", home_}).errors, HasSubstr("already running"));
  cluster->signal(SIGINT);
  EXPECT_EQ(cluster->wait(), 0);
  EXPECT_EQ(alive(), 0);
}

TEST_F(Up, LeavesNoChildWhenItIsKilledAndStartsAgainAsItWas) {
  up("0", "Dashboard")->signal(SIGKILL);
  wait_until("its children are gone", [&] { return alive() == 0; });

  const std::filesystem::path config = home_ / kConfigFileName;
  const std::string edited = read_file(config) + "# An operator's note.\n";
  write_file(config, edited);
  const auto cluster = up("0", "Dashboard");
  EXPECT_EQ(alive(), 13);
  EXPECT_EQ(read_file(config), edited);
}

TEST_F(Up, StartsAgainWithANodeThatIsDrained) {
  const auto first = up("0", "Dashboard");
  const Outcome drain = convoy({"drain", "stream-1", "--config", home_ / kConfigFileName});
  ASSERT_EQ(drain.exit_code, 0) << drain.errors;
  first->signal(SIGINT);
  ASSERT_EQ(first->wait(), 0);
  const auto second = up("0", "Dashboard");
  const Config config = load_config(home_ / kConfigFileName);
  wait_until("it drains again",
             [&] { return local::NodeProbe(config).awaits_operator("stream-1"); });
}

TEST_F(Up, NamesTheLogOfANodeThatCannotStart) {
  std::filesystem::create_directories(home_ / "data");
  write_file(home_ / "data/store-2", "not a folder");
  const Outcome outcome = convoy({"up", "--folder", home_});
  EXPECT_EQ(outcome.exit_code, 2);
  EXPECT_THAT(outcome.errors, HasSubstr("logs/store-2.log"));
}

}  // namespace
}  // namespace convoy::end_to_end
