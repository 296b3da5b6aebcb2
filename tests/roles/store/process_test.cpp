#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "adapters/net/event_loop.h"
#include "adapters/net/http.h"
#include "adapters/rocksdb/rocks_disk.h"
#include "base/core/file.h"
#include "tools/local/local_cluster.h"
#include "tools/local/scratch_folder.h"

// Real processes, sockets and RocksDB, driven through the commands that an operator types.

namespace convoy::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

// Nothing here can vouch for the ledger, so the operator must.
constexpr const char* kNoEtcd = "--without-ledger";

class StoreProcesses : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster.grow_to(
        {.edges = 0, .stream_servers = 0, .shards = 1, .replicas = 3, .etcd_members = 0});
    cluster.config().nodes.erase("director-1");  // The store needs none.
    cluster.start_all();
    ASSERT_THAT(load("fill"), HasSubstr("\"writes\":5000"));
  }

  // Returns what it printed, after its exit code.
  std::string run(std::vector<std::string> command) {
    const fs::path output = folder.path() / "output";
    fs::remove(output);
    command.insert(command.end(), {"--config", cluster.config_file()});
    const int code = local::Process(command, output).wait();
    std::ifstream in(output);
    return "exit " + std::to_string(code) + ": " + std::string(std::istreambuf_iterator(in), {});
  }
  std::string load(const std::string& mode) {
    return run(
        {STORE_LOAD_PROGRAM, mode, "--positions=5000", "--ledger", folder.path() / "ledger"});
  }
  std::string positions(std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {CONVOY_PROGRAM, "positions"});
    return run(std::move(arguments));
  }
  void expect_nothing_lost() {
    EXPECT_THAT(load("verify"), ::testing::AllOf(HasSubstr("exit 0"), HasSubstr("\"reads\":5000")));
  }
  // A table begins with positions, and the log of changes follows them.
  void damage_tables(const std::string& name, double where = 0.5) {
    for (const fs::directory_entry& file : fs::directory_iterator(data(name))) {
      if (file.path().extension() != ".sst") continue;
      std::fstream(file.path()).seekp(static_cast<std::streamoff>(file.file_size() * where))
          << "oops";
    }
  }
  void kill(const std::string& name) {
    cluster.inject(name, SIGKILL);
    cluster.stop(name);
  }
  fs::path data(const std::string& name) { return cluster.config().nodes.at(name).data; }
  void lose_store() {
    for (const std::string& name : founders) {
      kill(name);
      fs::remove_all(data(name));
    }
    cluster.begin_new_store();
    cluster.start_all();
  }
  Address start_spare() {
    const std::string name = cluster.add_node("store");
    cluster.start(name);
    return cluster.probe().address_of(name);
  }

  const std::vector<std::string> founders{"store-1", "store-2", "store-3"};
  local::ScratchFolder folder;
  local::LocalCluster cluster{folder.path(), CONVOY_PROGRAM};
};

TEST_F(StoreProcesses, PositionsSurviveKillingEveryNodeAndOneOldDisk) {
  kill("store-1");
  fs::copy(data("store-1"), folder.path() / "old");
  cluster.start("store-1");
  kill("store-3");
  ASSERT_THAT(load("fill"), HasSubstr("exit 0"));
  kill("store-1");
  kill("store-2");
  fs::remove_all(data("store-1"));
  fs::rename(folder.path() / "old", data("store-1"));
  cluster.start_all();
  kill("store-2");
  expect_nothing_lost();
}

TEST_F(StoreProcesses, AShardIsNotWholeWhileARestartedReplicaHasABadBlock) {
  std::this_thread::sleep_for(
      4s);  // Until the logs are forgotten, so that catching up reads nothing.
  kill("store-1");
  cluster.start("store-1");  // Opening moves the positions from the write-ahead log to a table.
  kill("store-1");
  damage_tables("store-1");
  cluster.start("store-1");
  for (int looks = 0; positions({"status"}).find("is whole") == std::string::npos; ++looks) {
    ASSERT_LT(looks, 2000);
  }
  EXPECT_TRUE(fs::exists(data("store-1") / "damaged"));
}

TEST_F(StoreProcesses, ADamagedReplicaRebuildsItselfWhileAnotherRestarts) {
  kill("store-3");
  ASSERT_THAT(load("fill"), HasSubstr("exit 0"));
  kill("store-1");
  cluster.start_all();  // Opening moves the positions from the write-ahead log to a table.
  damage_tables("store-1", 0.01);
  kill("store-2");
  fs::remove_all(data("store-2"));
  cluster.start("store-2");
  EXPECT_FALSE(fs::is_empty(data("store-1") / "damaged"));
  cluster.start_all();
  kill("store-3");
  expect_nothing_lost();
}

TEST_F(StoreProcesses, AnErasureOutlastsAnOldDiskAndARestore) {
  std::uint32_t prefix = 0;
  std::ifstream(folder.path() / "ledger").read(reinterpret_cast<char*>(&prefix), sizeof prefix);
  const std::string student = fmt::format("{:08x}-0000003", prefix);
  const std::string file = folder.path() / "backup";
  EXPECT_THAT(positions({"export", student}), HasSubstr("\"frame\": "));
  EXPECT_THAT(positions({"backup", file}), HasSubstr("exit 0"));
  kill("store-1");
  EXPECT_THAT(positions({"erase", student}), HasSubstr("exit 0: erased 5 positions"));
  cluster.start("store-1");
  kill("store-2");
  EXPECT_THAT(positions({"restore", file, kNoEtcd}), HasSubstr("exit 0"));
  EXPECT_THAT(positions({"export", student}), HasSubstr("\"positions\": []"));
  EXPECT_THAT(positions({"erase", ""}), HasSubstr("1 to 256 bytes"));
}

// Expiry takes days that really pass, so her place is written and swept while the replicas are
// down.
TEST_F(StoreProcesses, AnErasureLeavesNoTraceOfAStudentWhosePlacesHadExpired) {
  const std::string student = "Zq7-Xylophone-Wq9";
  std::string entries;
  store::append_entry(entries, store::encode_key({student, 7}),
                      store::encode_value(PositionRecord{.rows = {{5, 1, 1111}}, .day = 100}));
  for (const std::string& name : founders) kill(name);
  for (const std::string& name : founders) {
    net::EventLoop loop;
    store::RocksDisk disk(data(name), loop);
    disk.merge(entries, [&](Time, const auto&) {
      disk.set_expiry({101, 101, 131});
      disk.sweep(store::slot_for(student),
                 [&](Time, bool) { disk.forget_changes(~0ULL, [&](Time, bool) { loop.stop(); }); });
    });
    loop.run();
  }
  const auto names_her = [&](const std::string& name) {
    return std::ranges::any_of(fs::directory_iterator(data(name)), [](const auto& file) {
      try {
        return file.is_regular_file() && read_file(file).find("Xylophone") != std::string::npos;
      } catch (const std::exception&) {
        return true;  // A compaction is still at work.
      }
    });
  };
  cluster.start_all();
  ASSERT_TRUE(std::ranges::all_of(founders, names_her));

  ASSERT_THAT(positions({"erase", student, "--issuer", "none"}),
              HasSubstr("exit 0: erased 0 positions"));
  for (int looks = 0; std::ranges::any_of(founders, names_her); ++looks) {
    ASSERT_LT(looks, 600);
    std::this_thread::sleep_for(100ms);
  }
  expect_nothing_lost();
}

TEST_F(StoreProcesses, AnErasureOutlivesTheStoreInALedgerThatNeedsNoSetUp) {
  std::uint32_t prefix = 0;
  std::ifstream(folder.path() / "ledger").read(reinterpret_cast<char*>(&prefix), sizeof prefix);
  const std::string file = folder.path() / "backup";
  const fs::path ledger = folder.path() / "erasures.ledger";
  EXPECT_THAT(positions({"backup", file}), HasSubstr("exit 0"));
  // An editor may drop the end of the last line.
  for (const int number : {3, 4}) {
    const std::string student = fmt::format("{:08x}-000000{}", prefix, number);
    EXPECT_THAT(positions({"erase", student}), HasSubstr("exit 0: erased 5 positions"));
    fs::resize_file(ledger, fs::file_size(ledger) - 1);
  }
  for (const std::string& name : founders) {
    kill(name);
    fs::remove_all(data(name));
  }
  cluster.begin_new_store();
  cluster.start_all();
  fs::copy(ledger, folder.path() / "elsewhere");
  fs::resize_file(ledger, fs::file_size(ledger) - 20);
  const std::string cut = read_file(ledger);
  EXPECT_THAT(positions({"backup", folder.path() / "nightly"}),
              ::testing::AllOf(HasSubstr("exit 3"), HasSubstr("is cut short")));
  EXPECT_TRUE(fs::exists(folder.path() / "nightly"));
  EXPECT_THAT(positions({"erase", "ada", "--issuer", "none"}), HasSubstr("is cut short"));
  EXPECT_THAT(positions({"restore", file}), HasSubstr("is cut short"));
  EXPECT_EQ(read_file(ledger), cut);
  fs::remove(ledger);
  EXPECT_THAT(positions({"restore", file}), HasSubstr("exit 2: convoy: this could bring back"));
  EXPECT_THAT(positions({"restore", file, "--ledger", folder.path() / "elsewhere"}),
              ::testing::ContainsRegex("exit 2: .* names no etcd. The last line .* is dated 20"));
  EXPECT_THAT(positions({"restore", file, "--ledger", folder.path() / "elsewhere", kNoEtcd}),
              ::testing::AllOf(HasSubstr("restored 4990 positions"),
                               HasSubstr("2 erased students, the last on 20")));
}

TEST_F(StoreProcesses, ASignOutAfterTheBackupOutlivesTheStore) {
  const fs::path file = folder.path() / "backup";
  EXPECT_THAT(positions({"backup", file}), HasSubstr("exit 0"));
  EXPECT_THAT(run({CONVOY_PROGRAM, "sign-out", "ada"}), HasSubstr("exit 0"));
  lose_store();
  EXPECT_THAT(positions({"restore", file, kNoEtcd}), HasSubstr("exit 0"));
  EXPECT_THAT(positions({"export", "ada"}), HasSubstr("signed_out"));
}

TEST_F(StoreProcesses, ABackupGivesTheLedgerTheSignOutsThatItLacks) {
  const fs::path ledger = folder.path() / "elsewhere";
  const auto beside_ledger = [&](const char* command, const char* file) {
    EXPECT_THAT(positions({command, folder.path() / file, "--ledger", ledger}),
                HasSubstr("exit 0"));
  };
  beside_ledger("backup", "monday");
  EXPECT_THAT(run({CONVOY_PROGRAM, "sign-out", "ada"}), HasSubstr("ledger is not here"));
  beside_ledger("backup", "tuesday");
  const auto size = fs::file_size(ledger);
  beside_ledger("backup", "wednesday");
  EXPECT_EQ(fs::file_size(ledger), size);
  lose_store();
  EXPECT_THAT(positions({"restore", folder.path() / "monday", "--ledger", ledger, kNoEtcd}),
              HasSubstr("exit 0"));
  EXPECT_THAT(positions({"export", "ada"}), HasSubstr("signed_out"));
}

TEST_F(StoreProcesses, ABackupThatCannotBeginTheLedgerIsWrittenAndFails) {
  const fs::path file = folder.path() / "backup";
  EXPECT_THAT(positions({"backup", file, "--ledger", folder.path() / "no-folder" / "ledger"}),
              HasSubstr("exit 3"));
  EXPECT_THAT(positions({"restore", file, "--without-ledger"}), HasSubstr("restored 5000"));
}

TEST_F(StoreProcesses, ABackupWhoseLedgerIsLostIsWrittenAndFails) {
  const fs::path ledger = folder.path() / "kept";
  const auto back_up = [&](const char* file) {
    return positions({"backup", folder.path() / file, "--ledger", ledger});
  };
  EXPECT_THAT(back_up("monday"), HasSubstr("exit 0"));
  fs::remove(ledger);
  EXPECT_THAT(back_up("tuesday"), HasSubstr("exit 3"));
  EXPECT_TRUE(fs::exists(folder.path() / "tuesday"));
  positions({"erase", "nobody", "--issuer", "none", "--new-ledger", "--ledger", ledger});
  EXPECT_THAT(back_up("wednesday"), HasSubstr("exit 0"));
}

TEST_F(StoreProcesses, ALedgerThatRootBeginsBelongsToTheOwnerOfItsFolder) {
  constexpr uid_t kNobody = 65'534;
  const fs::path backups = folder.path() / "backups";
  fs::create_directory(backups);
  if (::chown(backups.c_str(), kNobody, kNobody) != 0) GTEST_SKIP() << "it needs root";
  EXPECT_THAT(positions({"backup", backups, "--ledger", backups / "ledger"}), HasSubstr("exit 0"));
  struct stat ledger {};
  ASSERT_EQ(::stat((backups / "ledger").c_str(), &ledger), 0);
  EXPECT_EQ(ledger.st_uid, kNobody);

  ASSERT_EQ(::chown((backups / "ledger").c_str(), 0, 0), 0) << "as when root puts a copy back";
  positions({"erase", "ada", "--issuer", "none", "--ledger", backups / "ledger"});
  ASSERT_EQ(::stat((backups / "ledger").c_str(), &ledger), 0);
  EXPECT_EQ(ledger.st_uid, kNobody);
}

TEST_F(StoreProcesses, ACommandFailsIfItsOutputCannotBeWritten) {
  for (const char* words : {"positions export ada", "positions status", "token ada"}) {
    const std::string line = fmt::format(R"({} {} "$@" >/dev/full)", CONVOY_PROGRAM, words);
    EXPECT_THAT(run({"/bin/sh", "-c", line, "sh"}),
                ::testing::AllOf(::testing::StartsWith("exit 2: "),
                                 HasSubstr("convoy: the output could not be written")));
  }
}

// The other message, that no elected director answers, comes only after a wait for an election.
TEST_F(StoreProcesses, ABackupWaitsForNoDirectorThatIsNotRunning) {
  cluster.add_node("director");
  start_spare();  // That writes the config.
  EXPECT_THAT(positions({"backup", folder.path() / "backup"}),
              ::testing::AllOf(HasSubstr("exit 0"), HasSubstr("backed up 5000 positions"),
                               HasSubstr("alerts will not know of it: no director is running")));
}

TEST_F(StoreProcesses, ABackupGoesThroughAPipe) {
  const auto piped = [&](const std::string& filter) {
    const std::string line = fmt::format(
        R"(cd {1} && {0} positions backup - "$@" | {2} | {0} positions restore - {3} "$@")",
        CONVOY_PROGRAM, folder.path().string(), filter, kNoEtcd);
    return run({"/bin/sh", "-c", line, "sh"});
  };
  EXPECT_THAT(piped("cat"), HasSubstr("restored 5000 positions"));
  EXPECT_THAT(piped("head -c 9000"), HasSubstr("standard input is cut short"));
  EXPECT_FALSE(fs::exists(folder.path() / "-"));
}

TEST_F(StoreProcesses, ABackupBringsBackAStoreThatLostEveryDisk) {
  const std::string file = folder.path() / "backup";
  EXPECT_THAT(positions({"backup", file}), HasSubstr("backed up 5000 positions"));
  EXPECT_THAT(positions({"backup", file}), HasSubstr("exists already"));
  for (const std::string& name : founders) {
    kill(name);
    fs::remove_all(data(name));
  }
  EXPECT_THAT(positions({"status"}), HasSubstr("exit 2"));
  cluster.begin_new_store();
  cluster.start_all();
  EXPECT_THAT(positions({"found"}), ::testing::ContainsRegex("exit 2.*already holds a store"));
  EXPECT_THAT(load("verify"), ::testing::AllOf(HasSubstr("exit 1"), HasSubstr("\"lost\":5000")));
  EXPECT_THAT(positions({"restore", file, kNoEtcd}), HasSubstr("restored 5000 positions"));
  expect_nothing_lost();
}

TEST_F(StoreProcesses, AddingAShardAndReplacingAReplicaLoseNothing) {
  EXPECT_THAT(positions({"add-shard", start_spare(), start_spare(), start_spare()}),
              HasSubstr("shard 2 of 2 holds its keys"));
  kill("store-1");
  EXPECT_THAT(positions({"replace", cluster.probe().address_of("store-1"), start_spare()}),
              HasSubstr("is serving under layout 5"));
  kill("store-2");
  expect_nothing_lost();
  EXPECT_THAT(positions({"status", "--json"}), HasSubstr("\"available\":true"));
  EXPECT_EQ(positions({"get", "nobody", "1"}).find("exit 0"), 0);
}

// In that folder format-2's backup was restored, student-3 erased, and three viewers saved.
TEST(OldFolder, ConvoyUpStartsItAsItIsWithEveryPosition) {
  const local::ScratchFolder scratch;
  const fs::path home = scratch.path() / "home";
  fs::copy(SAMPLES "/up-0.4.0", home, fs::copy_options::recursive);
  const fs::path output = scratch.path() / "up";
  write_file(output, "");
  local::Process up({CONVOY_PROGRAM, "up", "--folder", home}, output);
  while (!up.exit_code() && read_file(output).find("Dashboard") == std::string::npos) {
    std::this_thread::sleep_for(50ms);
  }
  ASSERT_EQ(up.exit_code(), std::nullopt) << read_file(output);
  const auto positions = [&](std::vector<std::string> command) {
    command.insert(command.begin(),
                   {CONVOY_PROGRAM, "positions", "--config", home / "convoy.toml"});
    const fs::path answer = scratch.path() / "answer";
    fs::remove(answer);
    EXPECT_EQ(local::Process(command, answer).wait(), 0);
    return read_file(answer);
  };
  EXPECT_THAT(positions({"get", "student-1", "0"}), HasSubstr("frame 702 "));
  EXPECT_THAT(positions({"export", "load:s1"}), HasSubstr("\"frame\": "));
  EXPECT_THAT(positions({"backup", scratch.path() / "backup"}),
              HasSubstr("backed up 126 positions"));
  EXPECT_THAT(positions({"restore", SAMPLES "/format-2/positions.backup", "--without-ledger"}),
              HasSubstr("left out 3 positions, as their students were erased"));
  const Address edge = load_config(home / "convoy.toml").cluster.edges.front();
  const std::string studios =
      net::fetch_blocking({.url = "http://" + edge + "/v1/studios"}).response.value().body;
  ASSERT_THAT(studios, ::testing::MatchesRegex(R"(\["http://[0-9.:]+"\])"));
  const std::string course = studios.substr(2, studios.size() - 4) + "/v1/studio/course";
  EXPECT_EQ(net::fetch_blocking({.url = course}).response.value().status, 401);
  // Its own etcd has no certificates, so commands need that one setting.
  fs::copy(SAMPLES "/up-0.4.0/convoy.toml", home / "before.toml");
  Config expected = load_config(home / "before.toml");
  expected.etcd.allow_open = true;
  EXPECT_EQ(read_file(home / "convoy.toml"), format_config(expected, home));
  up.signal(SIGINT);
  EXPECT_EQ(up.wait(), 0);
}

}  // namespace
}  // namespace convoy::testing
