#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "adapters/backups/backup_file.h"
#include "adapters/backups/rotation.h"
#include "adapters/net/event_loop.h"
#include "app/commands/ledger_file.h"
#include "end_to_end/harness.h"
#include "protocol/positions/clock_epoch.h"
#include "protocol/positions/entry.h"

namespace convoy::end_to_end {
namespace {

class StoreCommands : public ClusterTest {
 protected:
  StoreCommands() {
    start({.replicas = 3});
    save(positions_);
  }

  Address start_spare() {
    const std::string name = cluster_.add_node("store");
    cluster_.start(name);
    return cluster_.probe().address_of(name);
  }

  void destroy(const std::string& name) {
    cluster_.stop(name);
    std::filesystem::remove_all(cluster_.config().nodes.at(name).data);
  }

  // `change` gets each replica's folder, and a place for a copy.
  void with_store_stopped(const auto& change) {
    for (const std::string& name : cluster_.probe().names("store")) {
      cluster_.inject(name, SIGKILL);
      cluster_.stop(name);
      change(cluster_.config().nodes.at(name).data, folder_.path() / ("old-" + name));
    }
    cluster_.start_all();
  }

  void forget_notes() {
    const auto forgotten = net::fetch_blocking(
        {.method = "POST",
         .url = "http://" + cluster_.config().cluster.etcd[0] + "/v3/kv/deleterange",
         .body = R"({"key": "L2NvbnZveS92MS9sZWRnZXIv", "range_end": "L2NvbnZveS92MS9sZWRnZXIw"})",
         .timeout = 60s});  // All of /convoy/v1/ledger/, in base 64.
    ASSERT_THAT(forgotten.response.value().body, ::testing::HasSubstr("deleted"));
  }

  // As an earlier release wrote it, with no issuer. Student 17 is at frame 1111.
  std::string write_unmarked_backup(WallTime time = 0) {
    std::string backup = folder_.path() / "positions.backup";
    std::string entries;
    store::append_entry(entries, store::encode_key({"17", 7}),
                        store::encode_value(PositionRecord{{{5, 1, 1111, time}}}));
    store::BackupFileWriter file(backup);
    file.append(entries);
    file.finish();
    return backup;
  }

  Positions positions_ = sample_positions("student", 200);
};

TEST_F(StoreCommands, PositionsSurviveTheReplacementOfEveryReplica) {
  for (const char* name : {"store-1", "store-2", "store-3"}) {
    destroy(name);
    const Address leaving = cluster_.probe().address_of(name);
    const Address joining = start_spare();
    operate({"positions", "replace", leaving, joining});
    // Nodes that start later look for the store at these addresses.
    std::ranges::replace(cluster_.config().store.shards.front(), leaving, joining);
    ASSERT_EQ(resume(positions_), positions_) << name;
  }
}

TEST_F(StoreCommands, AReplicaIsForgottenOnlyOnceItHasNoSeat) {
  const auto forget = [&] {
    return convoy({"forget", "store-1", "--config", cluster_.config_file()});
  };
  wait_until("the director knows it",
             [&] { return operate({"status"}).find("store-1") != std::string::npos; });
  destroy("store-1");
  EXPECT_THAT(forget().errors, ::testing::HasSubstr("still has its seat"));
  operate({"positions", "replace", cluster_.probe().address_of("store-1"), start_spare()});
  wait_until("it is forgotten", [&] { return forget().exit_code == 0; });
}

// store-2 holds all of store-1's votes at its orderly stop, and may miss a whole run of it.
TEST_F(StoreCommands, AReplicaIsForgottenOnceANodeOfAnotherNameHasItsAddress) {
  cluster_.inject("store-1", SIGKILL);
  cluster_.stop("store-1");
  const local::Process successor(
      {CONVOY_PROGRAM, "store", "--config", cluster_.config_file(), "--name", "new", "--listen",
       cluster_.config().nodes.at("store-1").listen, "--admin-listen",
       cluster_.config().nodes.at("store-1").admin_listen, "--data", folder_.path() / "new"},
      folder_.path() / "new.log");
  wait_until("it is forgotten", [&] {
    return convoy({"forget", "--config", cluster_.config_file(), "store-1"}).exit_code == 0;
  });
  EXPECT_THAT(operate({"status"}), ::testing::Not(::testing::HasSubstr("store-1")));
}

TEST_F(StoreCommands, AnEmptyDiskIsNotFilledFromOnePeerThatMissedItsLastRun) {
  const auto serves_soon = [&] {
    cluster_.launch({"store-1"});
    std::this_thread::sleep_for(2s);
    return cluster_.probe().is_ready("store-1");
  };
  cluster_.stop("store-1");
  cluster_.inject("store-2", SIGSTOP);
  if (!serves_soon()) {
    cluster_.inject("store-2", SIGCONT);
    wait_until("store-1 serves", [&] { return cluster_.probe().is_ready("store-1"); });
    cluster_.inject("store-2", SIGSTOP);
  }
  operate({"positions", "erase", "student1"});
  cluster_.inject("store-3", SIGKILL);
  destroy("store-1");
  cluster_.inject("store-2", SIGCONT);
  EXPECT_FALSE(serves_soon());
  cluster_.start("store-3");
  EXPECT_THAT(operate({"positions", "export", "student1"}),
              ::testing::HasSubstr(R"("positions": [])"));
}

TEST_F(StoreCommands, AnotherIssuersStudentsInheritNoPlaceAndTheFirstOnesKeepTheirs) {
  Config::Platform& platform = cluster_.config().platform;
  // Nothing listens there. These students' tokens need no key of the platform's.
  platform.keys_url = "https://127.0.0.1:1/keys";
  const auto serve = [&](const std::string& issuer, const std::string& former = "") {
    platform.issuer = issuer;
    platform.former_issuer = former;
    for (const std::string& edge : nodes_with_role(cluster_.config(), "edge")) {
      cluster_.inject(edge, SIGKILL);
      cluster_.start(edge);
    }
  };
  const auto exported = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"positions", "export", "student1"});
    const nlohmann::json report = nlohmann::json::parse(operate(arguments));
    EXPECT_EQ(report.at("student"), "student1");
    return report.at("positions").empty() ? 0 : report["positions"][0].at("frame").get<int>();
  };
  serve("https://old.example.edu");
  EXPECT_EQ(resume({{"student1", 0}}), (Positions{{"student1", 0}}));
  save({{"student1", 77}});
  serve("https://new.example.edu");
  EXPECT_EQ(resume({{"student1", 0}}), (Positions{{"student1", 0}}));
  save({{"student1", 5}});
  EXPECT_EQ(exported({}), 5);
  operate({"positions", "erase", "student1"});
  EXPECT_EQ(exported({}), 0);
  EXPECT_EQ(exported({"--issuer", "https://old.example.edu"}), 77);
  EXPECT_EQ(exported({"--issuer", "none"}), 331);

  serve("https://late.example.edu");
  save({{"student2", 6}});
  serve("https://late.example.edu", "https://old.example.edu");
  EXPECT_THAT(operate({"positions", "export", "student2"}), ::testing::HasSubstr("unused"));
  EXPECT_THAT(operate({"positions", "erase", "student2"}),
              ::testing::HasSubstr("erased 1 position"));

  serve("https://moved.example.edu", "https://old.example.edu");
  EXPECT_EQ(resume({{"student1", 0}}), (Positions{{"student1", 77}}));
  const Outcome mistyped = convoy({"positions", "--config", cluster_.config_file(), "erase",
                                   "student1", "--issuer", "https://moved.example.edu/"});
  EXPECT_EQ(mistyped.exit_code, 2);
  EXPECT_EQ(exported({"--issuer", "https://moved.example.edu"}), 77);
  operate({"positions", "erase", "student1", "--issuer", "https://moved.example.edu"});
  EXPECT_EQ(resume({{"student1", 0}}), (Positions{{"student1", 0}}));
  serve("https://moved.example.edu", "none");
  EXPECT_EQ(resume(positions_), positions_);
}

TEST_F(StoreCommands, ThreeReplicasGrowToFiveUnderLoadAndThenOutlastTwoLostDisks) {
  under_load([&] {
    const Address member = cluster_.probe().address_of("store-1");
    operate({"positions", "grow", member, start_spare(), start_spare()});
    for (const char* name : {"store-1", "store-2"}) destroy(name);
  });
  EXPECT_EQ(resume(positions_), positions_);
}

TEST_F(StoreCommands, AShardIsAddedUnderLoadAndTakesItsShare) {
  under_load([&] {
    operate({"positions", "add-shard", start_spare(), start_spare(), start_spare()});
  });
  const std::uint64_t reads_before = stat("store-4", "reads");
  EXPECT_EQ(resume(positions_), positions_);
  EXPECT_GT(stat("store-4", "reads"), reads_before);
}

TEST_F(StoreCommands, ABackupRestoresIntoAnEmptyStore) {
  const std::string backup = folder_.path() / "positions.backup";
  operate({"positions", "backup", backup});
  for (const std::string& name : cluster_.probe().names("store")) destroy(name);
  cluster_.begin_new_store();
  cluster_.start_all();
  ASSERT_EQ(resume({{"student1", 0}}).at("student1"), 0);

  operate({"positions", "restore", backup});
  EXPECT_EQ(resume(positions_), positions_);
}

TEST_F(StoreCommands, AnOutdatedCopyOfTheLedgerIsRefusedUntilItsOwnStoreHasMendedIt) {
  namespace fs = std::filesystem;
  const auto in = [&](const char* name) { return (folder_.path() / name).string(); };
  const auto restore = [&](const char* backup, const char* ledger) {
    return convoy({"positions", "--config", cluster_.config_file(), "restore", in(backup),
                   "--ledger", in(ledger)});
  };
  const auto outdated = ::testing::HasSubstr("is an outdated copy");
  operate({"positions", "backup", in("monday"), "--ledger", in("first")});
  for (const char* copy : {"second", "third"}) fs::copy(in("first"), in(copy));
  operate({"positions", "erase", "student1", "--issuer", "none", "--ledger", in("first")});
  EXPECT_THAT(restore("monday", "second").errors, outdated);
  const Outcome erased = convoy({"positions", "--config", cluster_.config_file(), "erase",
                                 "student2", "--issuer", "none", "--ledger", in("second")});
  EXPECT_EQ(erased.exit_code, 2);
  EXPECT_THAT(erased.output, ::testing::HasSubstr("erased 1 position"));
  EXPECT_THAT(erased.errors, outdated);
  for (const char* copy : {"first", "second"})
    EXPECT_THAT(restore("monday", copy).errors, outdated);
  operate({"positions", "backup", in("tuesday"), "--ledger", in("second")});

  for (const std::string& name : cluster_.probe().names("store")) destroy(name);
  cluster_.begin_new_store();
  cluster_.start_all();
  operate({"positions", "backup", in("empty"), "--ledger", in("third")});
  EXPECT_EQ(restore("empty", "third").exit_code, 0);
  EXPECT_THAT(restore("monday", "third").errors, outdated);
  EXPECT_THAT(operate({"positions", "get", "student1", "7"}), ::testing::HasSubstr("no saved"));
  EXPECT_EQ(restore("monday", "second").exit_code, 0);
  positions_["student1"] = positions_["student2"] = 0;
  EXPECT_EQ(resume(positions_), positions_);
}

TEST_F(StoreCommands, TheLatestLedgerStaysCurrentAfterABackupHasMendedACopy) {
  const auto in = [&](const char* name) { return (folder_.path() / name).string(); };
  operate({"positions", "backup", in("monday"), "--ledger", in("latest")});
  std::filesystem::copy(in("latest"), in("copy"));
  operate({"positions", "erase", "student1", "--issuer", "none", "--ledger", in("latest")});
  operate({"positions", "backup", in("tuesday"), "--ledger", in("copy")});
  operate({"positions", "backup", in("wednesday"), "--ledger", in("latest")});
  operate({"positions", "restore", in("wednesday"), "--ledger", in("latest")});
}

TEST_F(StoreCommands, ABackupOfAStoreThatLostAnErasureDoesNotVouchForAnOutdatedLedger) {
  namespace fs = std::filesystem;
  const auto in = [&](const std::string& name) { return (folder_.path() / name).string(); };
  const auto positions = [&](std::vector<std::string> words) {
    words.insert(words.begin(), {"positions", "--config", cluster_.config_file()});
    words.insert(words.end(), {"--ledger", in("kept")});
    return convoy(words);
  };
  ASSERT_EQ(positions({"backup", in("monday")}).exit_code, 0);
  fs::copy(in("kept"), in("copy"));
  with_store_stopped([](const fs::path& disk, const fs::path& old) {
    fs::copy(disk, old, fs::copy_options::recursive);
  });
  ASSERT_EQ(positions({"erase", "student1", "--issuer", "none"}).exit_code, 0);
  with_store_stopped([](const fs::path& disk, const fs::path& old) {
    fs::remove_all(disk);
    fs::rename(old, disk);
  });
  fs::rename(in("copy"), in("kept"));

  EXPECT_EQ(positions({"backup", in("tuesday")}).exit_code, 3);
  EXPECT_THAT(positions({"restore", in("monday")}).errors,
              ::testing::HasSubstr("is an outdated copy"));

  fs::remove(in("kept"));
  ASSERT_EQ(positions({"erase", "nobody", "--issuer", "none", "--new-ledger"}).exit_code, 0);
  EXPECT_EQ(positions({"backup", in("wednesday")}).exit_code, 0);
  EXPECT_EQ(positions({"restore", in("wednesday")}).exit_code, 0);
}

TEST_F(StoreCommands, ALaterStoreThatLostAnErasureDoesNotVouchForAnOutdatedLedger) {
  namespace fs = std::filesystem;
  const auto in = [&](const std::string& name) { return (folder_.path() / name).string(); };
  const std::vector<std::string> replicas = cluster_.probe().names("store");
  operate({"positions", "backup", in("monday"), "--ledger", in("kept")});
  for (const std::string& name : replicas) destroy(name);
  cluster_.begin_new_store();
  cluster_.start_all();
  operate({"positions", "restore", in("monday"), "--ledger", in("kept")});
  for (const char* copy : {"second", "third"}) fs::copy(in("kept"), in(copy));
  with_store_stopped([](const fs::path& disk, const fs::path& old) {
    fs::copy(disk, old, fs::copy_options::recursive);
  });
  operate({"positions", "erase", "student1", "--issuer", "none", "--ledger", in("kept")});
  operate({"positions", "restore", in("monday"), "--ledger", in("second")});

  with_store_stopped([](const fs::path& disk, const fs::path& old) {
    fs::remove_all(disk);
    fs::rename(old, disk);
  });
  EXPECT_THAT(convoy({"positions", "--config", cluster_.config_file(), "restore", in("monday"),
                      "--ledger", in("third")})
                  .errors,
              ::testing::HasSubstr("is an outdated copy"));
}

TEST_F(StoreCommands, NotesUnderAnEarlierSecretVouchForNoLedger) {
  const std::string backup = folder_.path() / "backup";
  const auto restore = [&] {
    return convoy({"positions", "--config", cluster_.config_file(), "restore", backup});
  };
  operate({"positions", "backup", backup});
  for (const char* role : {"edge", "stream", "director", "store"}) {
    for (const std::string& name : cluster_.probe().names(role)) cluster_.stop(name);
  }
  const std::filesystem::path keys = folder_.path() / "new-keys";
  ASSERT_EQ(convoy({"keys", "create", "--keys", keys}).exit_code, 0);
  std::filesystem::rename(keys / "cluster.secret",
                          std::filesystem::path(cluster_.config().keys.folder) / "cluster.secret");
  cluster_.start_all();

  const auto refused = restore();
  EXPECT_EQ(refused.exit_code, 2);
  EXPECT_THAT(refused.errors, ::testing::HasSubstr("another cluster secret"));
  operate({"positions", "restore", backup, "--without-ledger"});
  operate({"positions", "backup", folder_.path() / "second"});
  EXPECT_EQ(restore().exit_code, 0) << "the store has a note again";
}

TEST_F(StoreCommands, WithNoNoteOfTheLedgerARestoreShowsItsDateAndAwaitsTheOperatorsWord) {
  const std::string backup = folder_.path() / "backup";
  operate({"positions", "backup", backup});
  for (const std::string& name : cluster_.probe().names("store")) destroy(name);
  cluster_.begin_new_store();
  cluster_.start_all();
  forget_notes();

  const auto refused = convoy({"positions", "--config", cluster_.config_file(), "restore", backup});
  EXPECT_EQ(refused.exit_code, 2);
  EXPECT_THAT(refused.errors, ::testing::ContainsRegex("has no note .* is dated 20[0-9-]+ at"));
  EXPECT_THAT(operate({"positions", "get", "student1", "7"}), ::testing::HasSubstr("no saved"));
  operate({"positions", "restore", backup, "--without-ledger"});
  EXPECT_EQ(resume(positions_), positions_);
}

class FirstNote : public StoreCommands,
                  public ::testing::WithParamInterface<std::vector<std::string>> {};

TEST_P(FirstNote, IsOfALedgerThatHasAllThatTheStoreHas) {
  const std::filesystem::path ledger = store::ledger_path(cluster_.config());
  const std::string backup = folder_.path() / "backup";
  operate({"positions", "backup", backup});
  std::filesystem::copy(ledger, folder_.path() / "copy");
  operate({"positions", "erase", "student1", "--issuer", "none"});
  std::filesystem::rename(folder_.path() / "copy", ledger);
  forget_notes();
  operate(GetParam());

  for (const std::string& name : cluster_.probe().names("store")) destroy(name);
  cluster_.begin_new_store();
  cluster_.start_all();
  operate({"positions", "restore", backup});
  positions_["student1"] = 0;
  EXPECT_EQ(resume(positions_), positions_);
}

INSTANTIATE_TEST_SUITE_P(StoreCommands, FirstNote,
                         ::testing::Values(std::vector<std::string>{"sign-out", "bob"},
                                           std::vector<std::string>{"positions", "erase", "bob",
                                                                    "--issuer", "none"}));

TEST_F(StoreCommands, ARestoreThatAsksAboutClocksShutsEarlierLinksAllTheSame) {
  operate({"links", "--refuse-until", "none"});
  operate({"positions", "erase", "17"});
  const std::string backup = write_unmarked_backup(store::epoch_now() + 24h / 1us);
  const auto asked = convoy(
      {"positions", "--config", cluster_.config_file(), "restore", backup, "--without-ledger"});
  EXPECT_EQ(asked.exit_code, 2);
  EXPECT_THAT(asked.errors, ::testing::HasSubstr("before or after their erasure: 17\n"));
  EXPECT_THAT(operate({"links"}), ::testing::HasSubstr("Links that were issued up to 2"));
}

TEST_F(StoreCommands, ABackupMendsTheLatestLedgerAfterEtcdHasNotedACopy) {
  const auto in = [&](const char* name) { return (folder_.path() / name).string(); };
  const auto erase = [&](const char* student) {
    operate({"positions", "erase", student, "--issuer", "none", "--ledger", in("ledger")});
  };
  erase("student1");
  std::filesystem::copy(in("ledger"), in("copy"));
  erase("student2");
  cluster_.stop("etcd-1");
  const std::filesystem::path data = cluster_.config().nodes.at("store-1").data;
  ASSERT_GT(std::filesystem::remove_all(data.parent_path() / "etcd-1"), 0U);
  cluster_.start_all();
  operate({"positions", "backup", in("monday"), "--ledger", in("copy")});
  operate({"positions", "backup", in("tuesday"), "--ledger", in("ledger")});
  erase("student3");
  operate({"positions", "restore", in("tuesday"), "--ledger", in("ledger")});
}

TEST_F(StoreCommands, WithoutEtcdNoCommandVouchesForTheLedger) {
  const std::string backup = folder_.path() / "backup";
  operate({"positions", "backup", backup});
  cluster_.stop("etcd-1");
  std::vector<std::pair<std::unique_ptr<local::Process>, int>> commands;
  const auto expect_exit = [&](int code, std::vector<std::string> words) {
    words.insert(words.begin(), CONVOY_PROGRAM);
    words.insert(words.end(), {"--config", cluster_.config_file()});
    const auto log = folder_.path() / (std::to_string(commands.size()) + ".log");
    commands.emplace_back(std::make_unique<local::Process>(words, log), code);
  };
  expect_exit(2, {"positions", "erase", "student1", "--issuer", "none"});
  expect_exit(2, {"sign-out", "student2"});
  expect_exit(3, {"positions", "backup", folder_.path() / "second"});
  expect_exit(2, {"positions", "restore", backup});
  for (const auto& [command, code] : commands) EXPECT_EQ(command->wait(), code);

  operate({"positions", "restore", backup, "--without-ledger"});
  EXPECT_THAT(operate({"positions", "get", "student1", "7"}), ::testing::HasSubstr("no saved"));
}

TEST_F(StoreCommands, AnErasureWritesToEtcdOnlyWhatIsNew) {
  const std::filesystem::path path = folder_.path() / "ledger";
  const auto erase = [&](const std::string& student) {
    operate({"positions", "erase", student, "--issuer", "none", "--ledger", path});
  };
  const auto bytes_written = [&] {
    const std::string name = "\netcd_network_client_grpc_received_bytes_total ";
    const auto metrics = net::fetch_blocking(
        {.url = "http://" + cluster_.config().cluster.etcd[0] + "/metrics", .timeout = 60s});
    const std::string& text = metrics.response.value().body;
    return std::stod(text.substr(text.find(name) + name.size()));
  };
  erase("student1");
  store::Erasures leavers;
  for (int each = 0; each < 50'000; ++each)
    leavers[store::erasure_key("leaver" + std::to_string(each)).student] = 1'700'000'000'000'000;
  store::open_ledger(path).add(leavers, {});
  erase("student2");
  const double before = bytes_written();
  EXPECT_GT(before, 1'000'000) << "all are noted";
  erase("student3");
  EXPECT_LT(bytes_written() - before, 100'000);
}

TEST_F(StoreCommands, ABackupIntoAFolderRotatesOnlyItsOwnStoresAndIsReported) {
  namespace fs = std::filesystem;
  const fs::path backups = folder_.path() / "backups";
  const auto files = [&] { return std::set<fs::path>(fs::directory_iterator(backups), {}); };
  fs::create_directory(backups);
  EXPECT_EQ(stat("director-1", "last_backup_timestamp_seconds"), 0);
  const std::uint64_t began = std::time(nullptr);
  operate({"positions", "backup", backups});
  EXPECT_GE(stat("director-1", "last_backup_timestamp_seconds"), began);

  const std::string first = *files().begin();
  const std::string stem = first.substr(0, first.rfind('-'));
  const fs::path older = stem + "-20200101T000000Z.backup";
  const fs::path old = stem + "-20200102T000000Z.backup";
  const fs::path marked = older.string() + ".keep";
  const fs::path foreign = store::dated_backup(backups, 1, {});
  for (const fs::path& copy : {older, marked, foreign}) fs::copy(first, copy);
  fs::rename(first, old);
  operate({"positions", "backup", backups, "--keep", "2"});
  EXPECT_THAT(files(), ::testing::ElementsAre(foreign, marked, old, ::testing::_));

  const fs::path newest = *files().rbegin();
  fs::resize_file(newest, fs::file_size(newest) / 2);
  EXPECT_THROW(store::rotate_backups(newest, 1), std::runtime_error);
  EXPECT_TRUE(fs::exists(old));
}

TEST_F(StoreCommands, ABackupThatNamesNoPlatformIsNotGivenToThePresentOneUnasked) {
  const std::string backup = write_unmarked_backup();
  cluster_.config().platform.issuer = "https://new.example.edu";
  cluster_.config().platform.keys_url = "https://127.0.0.1:1/keys";
  cluster_.inject("edge-1", SIGKILL);
  cluster_.start("edge-1");
  EXPECT_EQ(convoy({"positions", "--config", cluster_.config_file(), "restore", backup,
                    "--without-ledger"})
                .exit_code,
            2);
  operate(
      {"positions", "restore", backup, "--without-ledger", "--issuer", "https://old.example.edu"});
  EXPECT_THAT(operate({"positions", "get", "17", "7"}), ::testing::HasSubstr("no saved position"));
  EXPECT_THAT(operate({"positions", "get", "17", "7", "--issuer", "https://old.example.edu"}),
              ::testing::HasSubstr("frame 1111"));
}

TEST_F(StoreCommands, ABackupWithNoIssuerStaysApartFromThePlatformThatANewStoreMetFirst) {
  const std::string backup = write_unmarked_backup();
  cluster_.config().platform.issuer = "https://new.example.edu";
  cluster_.config().platform.keys_url = "https://127.0.0.1:1/keys";
  const std::vector<std::string> edges = nodes_with_role(cluster_.config(), "edge");
  for (const std::string& edge : edges) cluster_.inject(edge, SIGKILL);
  for (const std::string& name : nodes_with_role(cluster_.config(), "store")) destroy(name);
  cluster_.begin_new_store();
  cluster_.start_all();
  const Positions no_place{{"17", 0}};
  ASSERT_EQ(resume(no_place), no_place);

  EXPECT_EQ(convoy({"positions", "--config", cluster_.config_file(), "restore", backup,
                    "--without-ledger"})
                .exit_code,
            2);
  EXPECT_EQ(resume(no_place), no_place);
  operate({"positions", "restore", backup, "--without-ledger", "--issuer", "none"});
  EXPECT_EQ(resume(no_place), no_place);
  EXPECT_THAT(operate({"positions", "get", "17", "7", "--issuer", "none"}),
              ::testing::HasSubstr("frame 1111"));

  cluster_.config().platform.former_issuer = "none";
  for (const std::string& edge : edges) {
    cluster_.inject(edge, SIGKILL);
    cluster_.start(edge);
  }
  EXPECT_EQ(resume(no_place), (Positions{{"17", 1111}}));
}

TEST_F(StoreCommands, ALocalClusterFinishesAFoundingThatWasInterrupted) {
  cluster_.stop("store-1");
  for (const char* name : {"store-2", "store-3"}) destroy(name);
  cluster_.begin_new_store();
  cluster_.start_all();
  EXPECT_THAT(operate({"positions", "status"}), ::testing::HasSubstr("every shard has a quorum"));
}

TEST_F(StoreCommands, TheFormatIsNotRaisedForAShardThatWouldHaveNoQuorum) {
  cluster_.stop("store-1");
  operate({"positions", "raise-format", "--ignore-silent"});
  cluster_.stop("store-2");
  EXPECT_THAT(
      convoy({"positions", "--config", cluster_.config_file(), "raise-format", "--ignore-silent"})
          .errors,
      ::testing::HasSubstr("cannot be raised, as too few"));
}

TEST_F(StoreCommands, NoStoreIsFoundedWhileTheClocksDisagree) {
  if (CONVOY_SANITIZED) GTEST_SKIP() << "a sanitizer must be the first library to be loaded";
  const std::vector<std::string> stores = nodes_with_role(cluster_.config(), "store");
  for (const std::string& name : stores) destroy(name);
  cluster_.launch(stores);
  for (const char* offset : {"-60d", "-2h", "+2h", "-10m"}) {
    launcher_ = {"env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-m", "-f", offset};
    const auto refused = convoy({"positions", "--config", cluster_.config_file(), "found"});
    EXPECT_EQ(refused.exit_code, 2) << offset;
    EXPECT_THAT(refused.errors, ::testing::HasSubstr("by more than five minutes"));
  }
  launcher_.clear();
  operate({"positions", "found"});
}

TEST_F(StoreCommands, AnErasureBeforeAnyEdgeHasStartedStaysWithItsOwnPlatform) {
  const std::string backup = write_unmarked_backup();
  const std::vector<std::string> stores = nodes_with_role(cluster_.config(), "store");
  for (const std::string& edge : nodes_with_role(cluster_.config(), "edge"))
    cluster_.inject(edge, SIGKILL);
  for (const std::string& name : stores) destroy(name);
  cluster_.launch(stores);
  operate({"positions", "found"});
  const auto unsure = convoy({"positions", "--config", cluster_.config_file(), "erase", "17"});
  EXPECT_EQ(unsure.exit_code, 2) << "the config may only lack its [platform]";
  EXPECT_THAT(unsure.errors, ::testing::HasSubstr("or --issuer none"));
  operate({"positions", "erase", "17", "--issuer", "none"});
  operate(
      {"positions", "restore", backup, "--without-ledger", "--issuer", "https://old.example.edu"});
  EXPECT_THAT(operate({"positions", "get", "17", "7", "--issuer", "https://old.example.edu"}),
              ::testing::HasSubstr("frame 1111"));
  operate({"positions", "restore", backup, "--without-ledger", "--issuer", "none"});
  EXPECT_THAT(operate({"positions", "get", "17", "7", "--issuer", "none"}),
              ::testing::HasSubstr("no saved position"));
}

TEST_F(StoreCommands, ARestoreKeepsWhatWasSavedSinceTheDisaster) {
  // Each viewing raises the rank, so the backup's may be above those of the new store.
  for (int viewing = 0; viewing < 3; ++viewing) save({{"ana", 1000}, {"ben", 1000}});
  const std::string backup = folder_.path() / "positions.backup";
  operate({"positions", "backup", backup});
  for (const std::string& name : cluster_.probe().names("store")) destroy(name);
  cluster_.begin_new_store();
  cluster_.start_all();
  save({{"ana", 50'000}});

  operate({"positions", "restore", backup});
  const Positions expected{{"ana", 50'000}, {"ben", 1000}};
  EXPECT_EQ(resume(expected), expected);
  save({{"ben", 20}});
  EXPECT_EQ(resume(expected).at("ben"), 20);
}

}  // namespace
}  // namespace convoy::end_to_end
