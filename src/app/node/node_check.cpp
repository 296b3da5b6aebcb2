#include "app/node/node_check.h"

#include <fmt/format.h>
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "adapters/media/disk_library.h"
#include "app/commands/etcd_client.h"
#include "app/node/multicast_settings.h"
#include "app/node/node.h"
#include "app/node/node_identity.h"
#include "app/node/planner_settings.h"
#include "app/node/room_readings.h"
#include "roles/store/layout.h"

namespace convoy::node {
namespace {

// One that does not exist is made at the start, perhaps by systemd.
void require_writable(const std::filesystem::path& data) {
  if (data.empty() || ::access((data / "").c_str(), R_OK | W_OK | X_OK) == 0 || errno == ENOENT)
    return;
  throw std::system_error(errno, std::generic_category(), "cannot use " + data.string());
}

void load_edge(const Config& config, std::vector<std::string_view>& loaded) {
  planner_settings(config);
  loaded.emplace_back("merging settings");
  if (!config.proxy.url.empty()) net::make_client_tls(config.tls.authority);
  if (config.multicast.networks.empty()) return;
  const multicast::UdpSender sender(multicast_settings(config.multicast), nullptr);
  loaded.emplace_back("multicast settings");
}

}  // namespace

void become_owner_of(const std::filesystem::path& folder) {
  struct stat status {};
  if (::geteuid() != 0 || ::stat(folder.c_str(), &status) != 0 || status.st_uid == 0) return;
  const passwd* user = ::getpwuid(status.st_uid);
  if (user == nullptr) return;
  if (::initgroups(user->pw_name, user->pw_gid) != 0 || ::setgid(user->pw_gid) != 0 ||
      ::setuid(user->pw_uid) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot become the keys' owner");
  fmt::print("Checking as the user {}, who owns the keys' folder.\n", user->pw_name);
}

bool lacks_data(const NodeConfig& node) {
  return node.data.empty() && (node.role == "edge" || node.role == "stream");
}

void require_settings(const Config& config, const NodeConfig& node) {
  const auto require = [](bool holds, const char* problem) {
    if (!holds) throw std::runtime_error(problem);
  };
  require(node.role != "store" || !node.data.empty(),
          "a store replica needs a folder: give --data");
  require(node.role == "studio" || !config.cluster.directors.empty(),
          "the config needs cluster.directors");
  require(node.role != "director" || !config.cluster.etcd.empty(), "the config needs cluster.etcd");
  require((node.role != "edge" && node.role != "studio") || !config.store.shards.empty(),
          "the config needs store.shards");
  require(node.role != "studio" || !config.library.folder.empty(),
          "the config needs library.folder");
  if (node.role == "store") store::first_layout(config.store.shards);
}

void check_node(const Config& config, const std::string& name, const NodeConfig& node) {
  Node::check_keys(config);
  require_settings(config, node);
  std::vector<std::string_view> loaded{"config", "cluster secret", "token keys"};
  if (node.role != "director") require_writable(node.data);
  if (node.role == "director" && make_etcd_tls(config.etcd)) {
    require_closed_etcd(config);
    loaded.emplace_back("certificates for etcd");
  }
  if (node.role == "edge" || node.role == "studio") {
    if (make_viewer_tls(config, with_defaults(node))) loaded.emplace_back("TLS certificate");
    if (!config.platform.keys_url.empty()) net::make_client_tls(config.platform.authority);
  }
  if (node.role == "edge") load_edge(config, loaded);
  if (node.role != "store" && node.role != "director" && !config.library.bucket.empty()) {
    media::open_storage(config.library);
    loaded.emplace_back("the bucket's address and key");
  }
  if (node.role == "stream" || node.role == "edge") {
    const auto [interface, mbit_s] = link_of(config, node);
    fmt::print("{} sends on {}{}.\n", name, interface.empty() ? "loopback" : interface,
               mbit_s > 0 ? fmt::format(" at up to {} Mbit/s", mbit_s) : "");
  }
  if (lacks_data(node))
    fmt::print("It has no `data`, so it starts only as a unit, or with --data.\n");
  fmt::print("Loaded: {}.\n", fmt::join(loaded, ", "));
  fmt::print("Nothing else was checked, such as addresses, the library or other nodes.\n");
}

}  // namespace convoy::node
