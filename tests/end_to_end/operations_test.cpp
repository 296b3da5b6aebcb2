#include <fmt/format.h>

#include <csignal>
#include <sstream>

#include "adapters/auth/key_folder.h"
#include "base/core/file.h"
#include "end_to_end/harness.h"
#include "tools/load/measurement.h"

namespace convoy::end_to_end {
namespace {

using Operations = ClusterTest;

TEST_F(Operations, AcknowledgedPositionsOutliveTheDeathOfEveryProcess) {
  start();
  const Positions positions = sample_positions("student", 200);
  save(positions);
  for (const std::string& name : cluster_.probe().names()) cluster_.inject(name, SIGKILL);
  cluster_.start_all();
  EXPECT_EQ(resume(positions), positions);
}

TEST_F(Operations, ARollingRestartOfEveryNodeBreaksNoPromise) {
  start({.edges = 2, .stream_servers = 2, .directors = 2, .etcd_members = 3});
  under_load([&] {
    for (const std::string& name : cluster_.probe().names()) {
      const int exit_code = cluster_.stop(name);
      if (!name.starts_with("etcd")) {
        EXPECT_EQ(exit_code, 0) << name;
      }
      cluster_.start(name);
    }
  });
}

TEST_F(Operations, NewNodesTakeOverFromDrainedOnes) {
  start({.edges = 1, .stream_servers = 1});
  under_load([&] {
    for (const std::string role : {"stream", "edge"}) {
      const std::string added = cluster_.add_node(role);
      cluster_.start(added);
      operate({"drain", role + "-1"});
      wait_until("the old node is empty", [&] { return stat(role + "-1", "load") == 0; });
      EXPECT_GT(stat(added, "load"), 0);
      cluster_.inject(role + "-1", SIGKILL);
    }
  });
  operate({"forget", "edge-1"});
  EXPECT_THAT(operate({"status"}), ::testing::Not(::testing::HasSubstr("edge-1")));
  for (const char* name : {"edge-1", "edge-2"}) {
    EXPECT_NE(convoy({"forget", name, "--config", cluster_.config_file()}).exit_code, 0) << name;
  }
}

TEST_F(Operations, AnEdgeThatRestartsWithNoDirectorServes) {
  start({.edges = 1, .stream_servers = 1, .directors = 1});
  wait_until("the edge has kept its map", [&] {
    const auto kept = cluster_.config().nodes.at("edge-1").data / "last-heard";
    return std::filesystem::exists(kept) && read_file(kept).find("stream-1") != std::string::npos;
  });
  for (const char* name : {"director-1", "edge-1"}) cluster_.inject(name, SIGKILL);
  cluster_.start("edge-1");
  under_load([] {});
}

TEST_F(Operations, ANodeGivenByFlagsAloneJoins) {
  start({.edges = 1, .stream_servers = 1});
  local::PortPool ports(0);
  const int port = ports.take_pair();
  const local::Process extra(
      {CONVOY_PROGRAM, "stream", "--config", cluster_.config_file(), "--name", "extra", "--data",
       folder_.path() / "extra", "--listen", fmt::format("127.0.0.1:{}", port), "--admin-listen",
       fmt::format("127.0.0.1:{}", port + 1)},
      cluster_.log_of("extra"));
  wait_until("the edge uses it", [&] { return stat("edge-1", "stream_servers") == 2; });
  EXPECT_THAT(operate({"status"}), testing::HasSubstr("extra"));
}

TEST_F(Operations, ADrainHidesNoFaultThatWouldKeepTheNodeFromTakingOver) {
  start({.edges = 2, .stream_servers = 2});
  for (const char* name : {"edge-2", "stream-2"}) operate({"drain", name});
  std::filesystem::remove_all(cluster_.config().library.folder);
  wait_until("every edge and stream server names the library", [&] {
    const auto nodes = nlohmann::json::parse(operate({"status", "--json"})).at("nodes");
    return std::ranges::count_if(nodes, [](const nlohmann::json& node) {
             return node.dump().find("cannot read the lectures") != std::string::npos;
           }) == 4;
  });
  operate({"undrain", "edge-2"});
  EXPECT_NE(convoy({"drain", "edge-1", "--config", cluster_.config_file()}).exit_code, 0);
}

TEST_F(Operations, TheDrainOfANodeThatCannotBeHeardFails) {
  start({.edges = 2, .stream_servers = 2});
  for (const auto& node : {std::pair("stream-2", "streams"), std::pair("edge-2", "viewers")}) {
    const std::string name = node.first;
    const auto drain = [&] { return convoy({"drain", name, "--config", cluster_.config_file()}); };
    cluster_.inject(name, SIGSTOP);
    wait_until("it is down", [&] {
      const auto nodes = nlohmann::json::parse(operate({"status", "--json"})).at("nodes");
      return std::ranges::any_of(nodes, [&](const nlohmann::json& listed) {
        return listed.at("name") == name && listed.at("state") == "down";
      });
    });
    const Outcome unheard = drain();
    EXPECT_NE(unheard.exit_code, 0) << name;
    EXPECT_THAT(unheard.errors, ::testing::HasSubstr(std::string("still carry ") + node.second));
    cluster_.inject(name, SIGKILL);
    wait_until("its port refuses", [&] { return drain().exit_code == 0; });
  }
}

TEST_F(Operations, AStreamServerWithANewAddressCountsOnce) {
  start({.edges = 1, .stream_servers = 2});
  const Address old = cluster_.config().nodes.at("stream-2").listen;
  const Address renamed = "localhost" + old.substr(old.rfind(':'));
  cluster_.inject("stream-2", SIGKILL);
  wait_until("the edge has lost it", [&] { return stat("edge-1", "stream_servers") == 1; });
  cluster_.config().nodes.at("stream-2").advertise = renamed;
  cluster_.start("stream-2");
  wait_until("the map has it",
             [&] { return operate({"status"}).find(renamed) != std::string::npos; });
  // Longer than the edge waits between two dials of either address.
  std::this_thread::sleep_for(3s);
  wait_until("the edge has one link to each",
             [&] { return stat("edge-1", "stream_servers") == 2; });
}

TEST_F(Operations, ANodeThatCannotWorkSaysWhy) {
  start({.edges = 1, .stream_servers = 1});
  const std::string taken = cluster_.probe().address_of("edge-1");
  const std::vector<std::pair<std::vector<std::string>, std::string>> mistakes{
      {{"edge", "--name", "stream-1"}, "gives stream-1 the role stream"},
      {{"edge", "--name", "new"}, "give --listen"},
      {{"edge", "--name", "new", "--check"}, "give --listen"},
      {{"edge", "--name", "new", "--listen", "0.0.0.0:7400"}, "give --advertise"},
      {{"edge", "--name", "new", "--listen", "0.0.0.0:7400", "--advertise", taken, "--check"},
       "tls.allow_plain_text"},
      {{"edge", "--name", "new", "--listen", taken, "--data", folder_.path() / "new"}, taken},
      {{"edge", "--name", "new", "--listen", taken}, "give --data"},
      {{"stream", "--name", "new", "--listen", taken}, "give --data"},
      {{"store", "--name", "new", "--listen", taken}, "give --data"}};
  for (auto [arguments, message] : mistakes) {
    arguments.insert(arguments.end(), {"--config", cluster_.config_file()});
    const Outcome outcome = convoy(arguments);
    EXPECT_EQ(outcome.exit_code, 2);
    EXPECT_THAT(outcome.errors, testing::HasSubstr(message));
  }
  // A check takes no port, so it can run beside the node.
  const Outcome check =
      convoy({"edge", "--name", "edge-1", "--check", "--config", cluster_.config_file()});
  EXPECT_EQ(check.exit_code, 0) << check.errors;
}

TEST_F(Operations, ACheckRefusesBadKeysCertificatesAndPoliciesAsAStartDoes) {
  for (const char* name : {"keys", "tokenless"})
    auth::KeyFolder{folder_.path() / name}.create_missing();
  std::filesystem::remove(folder_.path() / "tokenless/token.keys");
  local::PortPool ports(0);
  const auto address = [&] { return fmt::format("127.0.0.1:{}", ports.take_pair()); };
  const std::string common = fmt::format(
      "version = 1\nlibrary.folder = '.'\ncluster.directors = ['{}']\n"
      "store.shards = [['{}', '{}', '{}']]\n",
      address(), address(), address(), address());
  const std::vector<std::array<std::string, 3>> mistakes{
      {"edge", "keys.folder = 'keys'\nedge.policy = 'nonsense'", "nonsense"},
      {"edge", "keys.folder = 'keys'\ntls = {certificate = 'no.crt', private_key = 'keys/tls.key'}",
       "no.crt"},
      {"edge", "keys.folder = 'absent'", "cluster.secret"},
      {"edge", "keys.folder = 'tokenless'", "token.keys"},
      {"edge",
       "keys.folder = 'keys'\nmulticast = {networks = ['127.0.0.0/8'], groups = '10.0.0.0/16'}",
       "multicast.groups"},
      {"edge",
       "keys.folder = 'keys'\nplatform = {issuer = 'https://a', keys_url = 'https://127.0.0.1:1', "
       "authority = 'no.crt'}",
       "no.crt"},
      {"director", "keys.folder = 'keys'\netcd.allow_open = true", "cluster.etcd"},
      {"director",
       "keys.folder = 'keys'\ncluster.etcd = ['127.0.0.1:1']\n"
       "etcd = {authority = 'keys/tls.crt', certificate = 'no.pem', private_key = 'no.pem'}",
       "no.pem"},
      {"store", "keys.folder = 'keys'", "give --data"},
      {"stream",
       "keys.folder = 'keys'\nlibrary.bucket = 'http://127.0.0.1:1/b'\nlibrary.bucket_key = "
       "'no.key'",
       "no.key"},
      {"stream", "", "keys.folder"},
      {"stream", "keys.folder = 'absent'", "cluster.secret"},
      {"stream", "keys.folder = 'tokenless'", "token.keys"}};
  for (const auto& [role, settings, message] : mistakes) {
    SCOPED_TRACE(fmt::format("{} with {}", role, settings));
    std::vector<std::string> arguments{role,
                                       "--name",
                                       "new",
                                       "--listen",
                                       address(),
                                       "--config",
                                       write("c.toml", common + settings)};
    if (role == "edge" || role == "stream")
      arguments.insert(arguments.end(), {"--data", folder_.path() / "new"});
    const Outcome started = convoy(arguments);
    arguments.emplace_back("--check");
    const Outcome checked = convoy(arguments);
    EXPECT_EQ(started.exit_code, 2);
    EXPECT_THAT(started.errors, testing::HasSubstr(message));
    EXPECT_EQ(checked.exit_code, 2);
    EXPECT_THAT(checked.errors, testing::HasSubstr(message));
  }
}

TEST_F(Operations, ACheckByRootReadsTheKeysAndTheConfigAsTheOwnerOfTheKeysFolder) {
  constexpr uid_t kNobody = 65534;
  const std::filesystem::path keys = cluster_.config().keys.folder;
  start({.edges = 1, .stream_servers = 1});
  if (::geteuid() != 0 || ::chown(keys.c_str(), kNobody, kNobody) != 0)
    GTEST_SKIP() << "it needs root";
  std::filesystem::permissions(folder_.path(), std::filesystem::perms{0755});
  const Outcome check =
      convoy({"edge", "--name", "edge-1", "--check", "--config", cluster_.config_file()});
  EXPECT_EQ(check.exit_code, 2);
  EXPECT_THAT(check.errors, testing::HasSubstr("cluster.secret"));

  std::filesystem::permissions(cluster_.config_file(), std::filesystem::perms{0600});
  const Outcome unread =
      convoy({"edge", "--name", "edge-1", "--check", "--config", cluster_.config_file()});
  EXPECT_EQ(unread.exit_code, 2);
  EXPECT_THAT(unread.errors, testing::HasSubstr("could not be opened for reading"));
}

TEST_F(Operations, OptionsThatWouldDoNothingAreRefused) {
  const std::string edge = "[nodes.edge-1]\nrole = 'edge'\nlisten = '127.0.0.1:7400'\n";
  const auto proxy = [&](const std::string& settings) {
    const std::string config = "version = 1\nproxy.url = 'https://video.test'\n" + settings + edge;
    return convoy(
        {"proxy", "nginx", "--authority", "/own.crt", "--config", write("proxy.toml", config)});
  };
  EXPECT_THAT(proxy("").output, testing::HasSubstr("/own.crt"));
  const std::vector<std::pair<Outcome, std::string>> refusals{
      {proxy("tls = {certificate = 'a.crt', private_key = 'a.key'}\n"), "tls.authority"},
      {proxy("cluster.encrypt = false\n"), "plain HTTP"},
      {convoy({"drain", "edge-1", "--no-wait", "--timeout", "5"}), "excludes"}};
  for (const auto& [outcome, message] : refusals) {
    EXPECT_NE(outcome.exit_code, 0);
    EXPECT_EQ(outcome.output, "");
    EXPECT_THAT(outcome.errors, testing::HasSubstr(message));
  }
}

TEST_F(Operations, ARunThatLacksAPartHasNoResult) {
  std::ostringstream part;
  load::write_measurement({.end = 10s, .part_count = 2, .parts = {0}}, part);
  const std::string file = write("part1.json", part.str());
  const Outcome outcome = convoy({"report", file});
  EXPECT_EQ(outcome.exit_code, 2);
  EXPECT_THAT(outcome.errors, testing::HasSubstr("only 1 of the run's 2 parts"));
  EXPECT_EQ(convoy({"report", "--partial", file}).exit_code, 0);
}

TEST_F(Operations, NodesThatAreToldToStopAreNoTroubleForTheNextDirector) {
  start({.edges = 1, .stream_servers = 1, .directors = 2});
  ASSERT_EQ(cluster_.stop("store-3"), 0);
  const std::string elected = cluster_.probe().busiest("director");
  ASSERT_EQ(cluster_.stop(elected), 0);
  nlohmann::json status;
  wait_until("the next one has given it up", [&] {
    status = nlohmann::json::parse(operate({"status", "--json"}));
    return std::ranges::any_of(status.at("nodes"), [&](const nlohmann::json& node) {
      return node.at("name") == elected && node.at("state") == "down";
    });
  });
  EXPECT_THAT(status.at("troubles").dump(), testing::Not(testing::HasSubstr(elected)));
  EXPECT_THAT(status.at("troubles").dump(), testing::Not(testing::HasSubstr("store-3")));
}

}  // namespace
}  // namespace convoy::end_to_end
