#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <set>

#include "base/config/config.h"
#include "base/core/file.h"
#include "base/core/time.h"
#include "tools/local/node_probe.h"
#include "tools/local/ports.h"
#include "tools/local/process.h"
#include "tools/local/sizing.h"

namespace convoy::local {

// A whole cluster on the loopback interface, a process for each node. Its folder holds the config,
// the keys, the data and the logs, so a later LocalCluster carries on from it. Use it from one
// thread. Failures throw std::runtime_error, naming the node's log.
class LocalCluster {
 public:
  // Starts nothing. Refuses a folder that another LocalCluster holds.
  explicit LocalCluster(const std::filesystem::path& folder,
                        std::filesystem::path program = own_program());

  // Changes reach the nodes that start afterwards.
  Config& config() { return config_; }
  // With the self-signed certificate. An operator's own certificate stays in use.
  void use_tls(bool on);
  // Adds nodes to the config until it has at least this shape. The store and etcd's members are
  // fixed the first time.
  void grow_to(const ClusterShape& shape);
  // Zones are numbered from 1, and 0 is none.
  std::string add_node(const std::string& role, int zone = 0);
  // From now on each node starts in its zone's namespace. The network must outlive the cluster.
  void use_network(const emulator::ZoneNetwork& network) { network_ = &network; }
  // Of the nodes that this object added.
  int zone_of(const std::string& name) const { return zones_.at(name); }
  // Adds one if there is none. A config file that already has its nodes is left without it, so it
  // keeps its comments.
  void provide_studio();

  // The next start that leaves all replicas running founds a store, as it does for a new config.
  void begin_new_store();

  // These return once the nodes are ready.
  void start_all();
  void start(const std::string& name);
  void start_together(const std::vector<std::string>& names);
  // Does not wait for them.
  void launch(const std::vector<std::string>& names);
  // Tells the node to stop, and returns its exit code.
  int stop(const std::string& name);
  // SIGKILL or SIGSTOP. Its death is then no failure.
  void inject(const std::string& name, int signal);
  bool is_down(const std::string& name) const { return expected_down_.contains(name); }
  bool has_ended(const std::string& name) { return processes_.at(name)->exit_code().has_value(); }
  // For a node that lives on behind a cut.
  void count_as_down(const std::string& name) { expected_down_.insert(name); }
  // Undoes that, or SIGSTOP.
  void wake(const std::string& name);
  // The same for the busiest node of the role that is still up. Returns the moment of the signal.
  std::pair<std::string, Time> inject_busiest(const std::string& role, int signal);
  // Throws if a node has ended without being told to.
  void check_running();
  // Each node that has ended without being told to is named once.
  std::vector<std::string> take_ended();

  const NodeProbe& probe() const { return probe_; }
  std::map<std::string, RoleUsage> usage_by_role();
  const std::filesystem::path& folder() const { return folder_; }
  std::filesystem::path config_file() const { return folder_ / kConfigFileName; }
  std::filesystem::path log_of(const std::string& name) const;

 private:
  Address take_address(const std::string& host);
  void emulate_links_to(const std::string& name) const;
  void save_config() const;
  void found_store_if_new();
  void await(const std::vector<std::string>& names,
             const std::function<bool(const std::string&)>& holds);
  std::vector<std::string> command_of(const std::string& name) const;
  [[noreturn]] void fail(const std::string& name, std::string_view problem) const;

  std::filesystem::path folder_;
  std::filesystem::path program_;
  File lock_;
  PortPool ports_;
  Config config_;
  NodeProbe probe_{config_};
  std::map<std::string, std::unique_ptr<Process>> processes_;
  std::set<std::string> expected_down_;
  std::map<std::string, int> zones_;
  const emulator::ZoneNetwork* network_ = nullptr;
  std::map<std::string, double> earlier_cpu_seconds_;  // Of nodes that were started again.
  std::string unsaved_studio_;                         // Empty for none.
};

}  // namespace convoy::local
