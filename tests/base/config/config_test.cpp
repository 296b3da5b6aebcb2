#include "base/config/config.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

namespace convoy {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() { fs::create_directories(folder_); }
  ~ConfigTest() override {
    fs::remove_all(folder_);
    drop_config_variables();
  }

  Config load(const std::string& text) {
    std::ofstream(folder_ / kConfigFileName) << text;
    return load_config(folder_ / kConfigFileName);
  }

  void expect_refused(const std::string& text, const std::string& message) {
    EXPECT_THAT([&] { load(text); }, ThrowsMessage<std::runtime_error>(HasSubstr(message))) << text;
  }

  fs::path folder_ = fs::temp_directory_path() / ("convoy-config-" + std::to_string(getpid()));
};

TEST_F(ConfigTest, ThePackagedFileListensOnLoopbackAlone) {
  const Config config = load_config(PACKAGED_CONFIG);
  ASSERT_FALSE(config.nodes.empty());
  for (const auto& [name, node] : config.nodes) {
    EXPECT_THAT(node.listen, testing::StartsWith("127.0.0.1:")) << name;
  }
}

// Each file is a release's packaged one, with every setting switched on.
TEST_F(ConfigTest, EverySettingOfAnEarlierReleaseIsStillRead) {
  for (const char* release : {"0.2.0.toml", "0.3.0.toml"}) {
    const Config config = load_config(fs::path(RELEASED) / release);
    EXPECT_EQ(config.edge.capacity, 2500);
    EXPECT_EQ(config.nodes.at("store-2").data, "/var/lib/convoy/store-2");
    EXPECT_THAT(config.store.shards,
                ElementsAre(ElementsAre("127.0.0.1:7601", "127.0.0.1:7602", "127.0.0.1:7603")));
  }
}

TEST_F(ConfigTest, MistakesAreRefusedWithTheirLine) {
  expect_refused("[stream]\n\nslot = 3", "convoy.toml:3: `slot` is not a known setting");
  expect_refused("\n[streams]\nslots = 3", "convoy.toml:2: `streams` is not a known setting");
  expect_refused("[stream]\nslots = 0", ":2: `slots` must be a number from 1 to");
  expect_refused("[stream]\nslots = 2.5", ":2: `slots` must be a whole number");
  expect_refused("[edge]\nsteering_percent = nan", ":2: `steering_percent` must be a number");
  expect_refused("[cluster]\netcd = [\n'a:1',\n'b:70000']", ":4: `etcd` must be HOST:PORT");
  expect_refused("[cluster]\netcd = 'a:1'", ":2: `etcd` must be a list");
  expect_refused("stream = 3", ":1: `stream` must be a table");
  expect_refused("version = 2", ":1: `version`");
  expect_refused("\n[stream\n", "convoy.toml:2: ");
  expect_refused("[nodes.a]\nrole = 'cache'", ":2: `role` must be stream, edge");
  expect_refused("[nodes.a]\nlisten = 'a:1'", ":1: `a` needs a role");
  expect_refused("[nodes.'../a']\nrole = 'edge'", ":1: `../a` must be 1 to 63 letters");
}

TEST_F(ConfigTest, TheWaysIntoAZoneAreChecked) {
  for (const std::string block :
       {"10.1.0.0", "10.1.0.0/33", "campus", "::/129", "", "10.0.0.0/4294967304", "::/4294967304"})
    expect_refused("[zones.a]\nnetworks = ['" + block + "']", ":2: `networks` must have blocks");
  expect_refused("[zones.a]\nnetworks = ['10.1.0.0/16']\n[zones.b]\nnetworks = ['10.1.2.3/16']",
                 "zones.b.networks has 10.1.2.3/16, which another zone lists too");
  const std::string zone = "[zones.a]\nproxy_url = 'https://a.example.edu/video'\n";
  expect_refused(zone, "needs proxy.url");
  expect_refused(zone + "[proxy]\nurl = 'https://example.edu'", "with the same path");
  const Config config = load(zone + "[proxy]\nurl = 'https://example.edu/video/'");
  EXPECT_EQ(proxy_address(config, "a"), "a.example.edu:443/video");
  EXPECT_EQ(proxy_address(config, "b"), "example.edu:443/video");
}

TEST_F(ConfigTest, SettingsThatContradictEachOtherAreRefused) {
  expect_refused("[tls]\ncertificate = 'c.pem'", "go together");
  expect_refused("[store]\nshards = [['a:1', 'a:1', 'b:1']]", "three different addresses");
}

TEST_F(ConfigTest, ZonesAreWrittenAsTheyWereRead) {
  const Config config = load(format_config(
      load("[nodes.a]\nrole = 'edge'\nzone = 'north'\n[zones.north]\nnetworks = ['10.1.0.0/16']"),
      folder_));
  EXPECT_EQ(config.nodes.at("a").zone, "north");
  EXPECT_THAT(config.zones.at("north").networks, ElementsAre("10.1.0.0/16"));
  expect_refused("[zones.north]\nnetwork = []", ":2: `network` is not a known setting");
}

TEST_F(ConfigTest, AMisspeltOrMissingZoneIsRefused) {
  const std::string node = "[nodes.a]\nrole = 'edge'\nzone = 'north'\n";
  expect_refused(node + "[zones.nort]\n[zones.south]",
                 "a is in zone north, but the zones are nort, south");
  EXPECT_THAT(check_zone(load(node + "[zones.north]"), {.role = "edge", .zone = "North"}),
              HasSubstr("add [zones.North]"));
  EXPECT_EQ(check_zone(load(node), {.role = "edge", .zone = "south"}), "");
  EXPECT_THAT(check_zone(load(node), {.role = "store"}), HasSubstr("needs `zone` or --zone"));
  EXPECT_EQ(check_zone(load(node), {.role = "studio"}), "");
  EXPECT_EQ(check_zone(load(""), {.role = "store"}), "");
}

TEST_F(ConfigTest, AMemberOfEtcdStandsInOneZoneAtMost) {
  const std::string file = "[cluster]\netcd = ['a:1', 'b:1']\n[zones.north]\netcd = ['b:1']\n";
  EXPECT_THAT(etcd_zones(load(file)), testing::UnorderedElementsAre("north", ""));
  expect_refused(file + "[zones.south]\netcd = ['b:1']", "zones.south.etcd names b:1");
  expect_refused(file + "[zones.south]\netcd = ['c:1']", "must be in cluster.etcd");
}

TEST_F(ConfigTest, VariablesOverrideTheFile) {
  setenv("CONVOY_STREAM_SLOTS", "250", 1);
  setenv("CONVOY_EDGE_POLICY", "odd-even", 1);
  setenv("CONVOY_CLUSTER_ETCD", R"(["a:1", "b:2"])", 1);
  const Config config = load("[stream]\nslots = 10");
  EXPECT_EQ(config.stream.slots, 250);
  EXPECT_EQ(config.edge.policy, "odd-even");
  EXPECT_THAT(config.cluster.etcd, ElementsAre("a:1", "b:2"));

  setenv("CONVOY_STREAM_SLOTS", "many", 1);
  expect_refused("", "$CONVOY_STREAM_SLOTS");

  drop_config_variables();
  EXPECT_EQ(load("[stream]\nslots = 10").stream.slots, 10);
}

TEST_F(ConfigTest, AListInAVariableThatLacksItsBracketsIsExplained) {
  setenv("CONVOY_CLUSTER_ETCD", "a:1,b:2", 1);
  expect_refused("", R"(such as CONVOY_CLUSTER_ETCD='["a:1", "b:1"]')");
}

TEST_F(ConfigTest, AProxysAddressHasItsPortAndPrefix) {
  EXPECT_EQ(proxy_address(load("proxy.url = 'https://a.edu/'")), "a.edu:443");
  EXPECT_EQ(proxy_address(load("proxy.url = 'https://a.edu:8443/b/c/'")), "a.edu:8443/b/c");
  expect_refused("proxy.url = 'a.edu'", "must be like https://");
  expect_refused("proxy.url = 'https://a.edu/../b'", "must be like https://");
}

TEST_F(ConfigTest, APlatformsKeysMustComeOverHttps) {
  const std::string start = "[platform]\nissuer = 'a'\nkeys_url = ";
  EXPECT_NO_THROW(load(start + "'https://a.edu/keys'"));
  expect_refused(start + "'http://a.edu/keys'", "must be an https:// address");
  expect_refused(start + "'http://localhost.a.edu/keys'", "must be an https:// address");
  expect_refused(start + "'https://a.edu/keys'\nclient_id = 'b'", "go together");
}

TEST_F(ConfigTest, NoTokenTravelsInPlainTextBeyondLoopbackUnlessASettingAllowsIt) {
  for (const char* role : {"edge", "studio"}) {
    for (const char* near : {"127.0.0.1:1", "127.3.1.1:1", "localhost:1", "[::1]:1"})
      EXPECT_EQ(check_doors({}, {.role = role, .listen = near}), "") << near;
    for (const char* far : {"0.0.0.0:1", "[::]:1", "10.0.0.1:1", "127.0.0.1.example.edu:1"}) {
      const NodeConfig node{.role = role, .listen = far};
      EXPECT_THAT(check_doors({}, node), HasSubstr("tls.allow_plain_text")) << far;
      for (const char* text : {"tls = {certificate = 'a', private_key = 'b'}",
                               "proxy.url = 'https://a.edu'", "tls.allow_plain_text = true"}) {
        EXPECT_EQ(check_doors(load(text), node), "") << text;
      }
    }
  }
}

TEST_F(ConfigTest, AToolNeedsItsDeploymentsOrTheWordAll) {
  const NodeConfig edge{.role = "edge", .listen = "127.0.0.1:1"};
  const std::string tool =
      "[platform]\nissuer = 'a'\nkeys_url = 'https://a/'\nlogin_url = 'https://a/'\n"
      "client_id = 'b'\n";
  for (const char* none : {"", "deployments = []"})
    EXPECT_THAT(check_doors(load(tool + none), edge), HasSubstr("needs platform.deployments"));
  for (const char* some : {"deployments = ['1']", "deployments = 'all'"})
    EXPECT_EQ(check_doors(load(tool + some), edge), "");
  expect_refused(tool + "deployments = '1'", R"(must be a list, or "all")");
  setenv("CONVOY_PLATFORM_DEPLOYMENTS", "all", 1);
  EXPECT_THAT(load(tool).platform.deployments, ElementsAre("all"));
}

TEST_F(ConfigTest, ADirectorUsesNoOpenEtcdUnlessASettingAllowsIt) {
  const NodeConfig director{.role = "director", .listen = "127.0.0.1:1"};
  for (const char* open : {"", "etcd.authority = 'a'"})
    EXPECT_THAT(check_doors(load(open), director), HasSubstr("etcd.allow_open"));
  EXPECT_EQ(check_doors(load("etcd.allow_open = true"), director), "");
  EXPECT_EQ(check_doors(load_config(PACKAGED_CONFIG), director), "");
}

TEST_F(ConfigTest, WhatIsWrittenReadsBackAndCanMoveWithItsFolder) {
  Config config;
  config.keys.folder = folder_ / "keys/a \"b\".key";
  config.library.folder = "/srv/library";
  config.edge.steering_percent = 4.5;
  config.store.shards = {{"a:1", "b:1", "c:1"}};
  config.nodes["host.a-1"] = {.role = "store", .listen = "0.0.0.0:1", .data = folder_ / "data"};
  const std::string text = format_config(config, folder_);
  EXPECT_THAT(text, testing::Not(HasSubstr(folder_.string())));

  const Config read = load(text);
  EXPECT_EQ(read.keys.folder, config.keys.folder);
  EXPECT_EQ(read.library.folder, config.library.folder);
  EXPECT_EQ(read.edge.steering_percent, 4.5);
  EXPECT_EQ(read.store.shards, config.store.shards);
  EXPECT_EQ(read.nodes, config.nodes);
}

TEST(NodeConfigTest, TheAdminPortIsReachedByTheAdvertisedName) {
  EXPECT_EQ(admin_address({.listen = "127.0.0.1:7400"}), "127.0.0.1:8400");
  EXPECT_EQ(admin_address({.listen = "0.0.0.0:7400", .advertise = "a:443"}), "a:8400");
  EXPECT_EQ(admin_address({.listen = "[::]:1", .advertise = "a:1", .admin_listen = "b:2"}), "b:2");
}

}  // namespace
}  // namespace convoy
