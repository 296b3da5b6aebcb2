#include "tools/local/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <csignal>
#include <fstream>
#include <optional>
#include <thread>
#include <utility>

#include "adapters/auth/key_folder.h"
#include "adapters/net/event_loop.h"
#include "tools/emulator/test_network.h"

namespace convoy::local {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartLimit = 90s;
constexpr Duration kSilentWait = 10s;
constexpr std::size_t kMostEdgeThreads = 8;
// In the folder until its store is founded, so that a first start may be interrupted.
constexpr const char* kNewStoreMark = "store-is-new";

fs::path make_folder(const fs::path& folder) {
  fs::create_directories(folder / "logs");
  return fs::canonical(folder);
}

Address next_port(const Address& address) {
  return fmt::format("{}:{}", host_of(address), port_of(address) + 1);
}

std::string last_line(const fs::path& file) {
  std::ifstream in(file);
  std::string last;
  for (std::string line; std::getline(in, line);) last = line;
  return last;
}

}  // namespace

LocalCluster::LocalCluster(const fs::path& folder, fs::path program)
    : folder_(make_folder(folder)),
      program_(std::move(program)),
      lock_(folder_, O_RDONLY),
      ports_(fs::hash_value(folder_)) {
  if (!lock_.lock(LOCK_EX | LOCK_NB)) {
    throw std::runtime_error("a cluster is already running in " + folder_.string());
  }
  // They may name a real cluster's etcd or store.
  drop_config_variables();
  if (fs::exists(config_file())) {
    config_ = load_config(config_file());
  } else {
    config_.keys.folder = folder_ / "keys";
    config_.library.folder = folder_ / "library";
  }
  config_.etcd.allow_open = config_.etcd.certificate.empty();  // Its own, on loopback.
  auth::KeyFolder{config_.keys.folder}.create_missing();
  if (config_.library.folder == folder_ / "library" && config_.library.bucket.empty()) {
    fs::create_directories(config_.library.folder);
    // That folder begins a library. In a cluster that has run, its absence may be a lost mount.
    if (config_.store.shards.empty()) fs::create_directories(config_.library.folder / "lectures");
  }
}

void LocalCluster::use_tls(bool on) {
  const auth::KeyFolder keys{config_.keys.folder};
  if (!config_.tls.certificate.empty() && config_.tls.certificate != keys.certificate()) return;
  config_.tls.certificate = config_.tls.authority = on ? keys.certificate() : fs::path();
  config_.tls.private_key = on ? keys.private_key() : fs::path();
}

void LocalCluster::grow_to(const ClusterShape& shape) {
  const auto dealt = [&](std::size_t index) {
    return shape.zones == 0 ? 0 : static_cast<int>(index) % shape.zones + 1;
  };
  if (config_.cluster.etcd.empty()) {
    for (std::size_t i = 0; i < shape.etcd_members; ++i) {
      config_.cluster.etcd.push_back(take_address(emulator::host_of_nodes(dealt(i))));
      zones_[probe_.names("etcd").back()] = dealt(i);
    }
  }
  if (config_.store.shards.empty() && shape.shards > 0) {
    begin_new_store();
    config_.store.shards.resize(shape.shards, std::vector<Address>(shape.replicas));
    for (std::vector<Address>& shard : config_.store.shards) {
      for (std::size_t i = 0; i < shard.size(); ++i) {
        shard[i] = probe_.address_of(add_node("store", dealt(i)));
      }
    }
  }
  const auto grow = [&](const std::string& role, std::size_t nodes) {
    for (std::size_t i = probe_.names(role).size(); i < nodes; ++i) {
      add_node(role, role == "stream" && shape.central_streams ? shape.zones + 1 : dealt(i));
    }
  };
  grow("director", shape.directors);
  grow("stream", shape.stream_servers);
  grow("edge", shape.edges);
  // The other roles and the viewers need cores too.
  if (!config_.edge.threads && shape.edges > 0) {
    config_.edge.threads = std::clamp<std::size_t>(usable_cores() / 2 / probe_.names("edge").size(),
                                                   1, kMostEdgeThreads);
  }
}

std::string LocalCluster::add_node(const std::string& role, int zone) {
  std::string name;
  for (int number = 1; name.empty() || config_.nodes.contains(name); ++number) {
    name = fmt::format("{}-{}", role, number);
  }
  const std::string host = emulator::host_of_nodes(zone);
  NodeConfig node{
      .role = role,
      .listen = take_address(zone > 0 && role == "edge" ? emulator::host_for_viewers(zone) : host)};
  node.admin_listen = fmt::format("{}:{}", host, port_of(node.listen) + 1);
  if (zone > 0) node.zone = zone_name(zone);
  zones_[name] = zone;
  if (role != "director") node.data = folder_ / "data" / name;
  if (role == "edge") config_.cluster.edges.push_back(node.listen);
  if (role == "director") config_.cluster.directors.push_back(node.listen);
  config_.nodes.emplace(name, std::move(node));
  return name;
}

void LocalCluster::provide_studio() {
  if (!nodes_with_role(config_, "studio").empty()) return;
  const std::string name = add_node("studio");
  if (fs::exists(config_file()) && !load_config(config_file()).nodes.empty())
    unsaved_studio_ = name;
}

// A port is free while its node is down, so the config has the last word.
Address LocalCluster::take_address(const std::string& host) {
  const std::vector<std::string> all = probe_.names();
  while (true) {
    Address address = fmt::format("{}:{}", host, ports_.take_pair());
    const auto holds = [&](const std::string& name) { return probe_.address_of(name) == address; };
    if (std::ranges::none_of(all, holds)) return address;
  }
}

void LocalCluster::start_all() { start_together(probe_.names()); }

void LocalCluster::start(const std::string& name) { start_together({name}); }

void LocalCluster::launch(const std::vector<std::string>& names) {
  save_config();
  for (const std::string& name : names) {
    emulate_links_to(name);
    if (const auto earlier = processes_.extract(name)) {
      earlier_cpu_seconds_[name] += earlier.mapped()->usage().cpu_seconds;
    }
    const auto run = [&] {
      processes_[name] = std::make_unique<Process>(command_of(name), log_of(name));
    };
    network_ != nullptr ? network_->visit(zone_of(name), run) : run();
    expected_down_.erase(name);
  }
}

void LocalCluster::start_together(const std::vector<std::string>& names) {
  launch(names);
  found_store_if_new();
  // An order to drain outlasts the cluster that it was given to, and so does its library's
  // identity.
  await(names, [this](const std::string& name) {
    return probe_.is_ready(name) || probe_.awaits_operator(name);
  });
}

void LocalCluster::await(const std::vector<std::string>& names,
                         const std::function<bool(const std::string&)>& holds) {
  const auto began = std::chrono::steady_clock::now();
  bool explained = false;
  for (const std::string& name : names) {
    while (!holds(name)) {
      check_running();
      const auto waited = std::chrono::steady_clock::now() - began;
      if (waited > kStartLimit) fail(name, "did not become ready");
      if (waited > kSilentWait && !std::exchange(explained, true)) {
        for (const std::string& other : names) {
          if (const auto why = probe_.obstacle(other)) spdlog::warn("{}: {}", other, *why);
        }
      }
      // All these nodes are one program. The command fails until each replica answers.
      if (probe_.awaits_format(name)) {
        Process({program_, "positions", "--config", config_file(), "raise-format"}, log_of(name))
            .wait();
      }
      std::this_thread::sleep_for(25ms);
    }
  }
  check_running();  // What answered may have been another program on the same port.
}

void LocalCluster::begin_new_store() { std::ofstream mark(folder_ / kNewStoreMark); }

void LocalCluster::found_store_if_new() {
  const std::vector<std::string> replicas = probe_.names("store");
  const auto runs = [this](const std::string& name) {
    return processes_.contains(name) && !is_down(name);
  };
  if (!fs::exists(folder_ / kNewStoreMark) || replicas.empty() ||
      !std::ranges::all_of(replicas, runs)) {
    return;
  }
  await(replicas,
        [this](const std::string& name) { return probe_.obstacle(name) || probe_.is_ready(name); });
  const auto succeeds = [&](const char* word) {
    std::optional<Process> command;
    const auto run = [&] {
      command.emplace(
          std::vector<std::string>{program_, "positions", word, "--config", config_file()},
          log_of("founding"));
    };
    network_ != nullptr ? network_->visit(zone_of(replicas.front()), run) : run();
    return command.value().wait() == 0;
  };
  // The mark shows that a store which exists was left half founded, and so has nothing to lose.
  if (!succeeds("found") && !succeeds("accept-loss")) fail("founding", "failed");
  fs::remove(folder_ / kNewStoreMark);
}

// Does nothing outside `convoy net`.
void LocalCluster::emulate_links_to(const std::string& name) const {
  const auto node = config_.nodes.find(name);
  if (node == config_.nodes.end()) return;
  const auto side = node->second.role == "edge" ? emulator::Side::kViewers : emulator::Side::kNodes;
  if (emulator::emulates(side)) emulator::emulate_port(side, port_of(node->second.listen));
}

// Leaves an operator's comments alone unless a setting has changed.
void LocalCluster::save_config() const {
  Config saved = config_;
  saved.nodes.erase(unsaved_studio_);
  const std::string text = format_config(saved, folder_);
  if (fs::exists(config_file()) && text == format_config(load_config(config_file()), folder_)) {
    return;
  }
  const fs::path draft = folder_ / "convoy.toml.new";
  fs::remove(draft);
  write_file(draft, text);
  fs::rename(draft, config_file());
}

std::vector<std::string> LocalCluster::command_of(const std::string& name) const {
  if (config_.nodes.contains(name)) {
    std::vector<std::string> command{
        program_, config_.nodes.at(name).role, "--config", config_file(), "--name", name};
    if (unsaved_studio_.empty()) return command;
    const NodeConfig& studio = config_.nodes.at(unsaved_studio_);
    // `positions erase` would not find this studio, so it is sent no summaries.
    command.insert(command.begin(), {"env", "CONVOY_STUDIO_SUMMARY_DAYS=0",
                                     fmt::format("CONVOY_CLUSTER_STUDIOS=[{:?}]", studio.listen)});
    if (name == unsaved_studio_) {
      command.insert(command.end(),
                     {"--listen", studio.listen, "--admin-listen", studio.admin_listen});
    }
    return command;
  }
  std::vector<std::string> members;
  for (const std::string& member : probe_.names("etcd")) {
    members.push_back(fmt::format("{}=http://{}", member, next_port(probe_.address_of(member))));
  }
  const Address address = probe_.address_of(name);
  return {"etcd", "--name=" + name, "--data-dir=" + (folder_ / "data" / name).string(),
          "--listen-client-urls=http://" + address, "--advertise-client-urls=http://" + address,
          "--listen-peer-urls=http://" + next_port(address),
          "--initial-advertise-peer-urls=http://" + next_port(address),
          fmt::format("--initial-cluster={}", fmt::join(members, ",")),
          // Otherwise any web page could reach it by pointing a name of its own at 127.0.0.1.
          "--host-whitelist=127.0.0.1," + host_of(address), "--cors=http://" + address,
          "--auto-compaction-retention=1h", "--logger=zap"};
}

int LocalCluster::stop(const std::string& name) {
  inject(name, SIGTERM);
  return processes_.at(name)->wait();
}

void LocalCluster::inject(const std::string& name, int signal) {
  expected_down_.insert(name);
  processes_.at(name)->signal(signal);
}

void LocalCluster::wake(const std::string& name) {
  processes_.at(name)->signal(SIGCONT);
  expected_down_.erase(name);
}

std::pair<std::string, Time> LocalCluster::inject_busiest(const std::string& role, int signal) {
  const std::string name = probe_.busiest(role, expected_down_);
  const Time before = net::EventLoop::now();
  inject(name, signal);
  return {name, before};
}

std::vector<std::string> LocalCluster::take_ended() {
  std::vector<std::string> ended;
  for (const auto& [name, process] : processes_) {
    if (process->exit_code() && expected_down_.insert(name).second) ended.push_back(name);
  }
  return ended;
}

void LocalCluster::check_running() {
  for (const std::string& name : take_ended()) {
    fail(name, fmt::format("ended with status {}", processes_.at(name)->wait()));
  }
}

void LocalCluster::fail(const std::string& name, std::string_view problem) const {
  throw std::runtime_error(fmt::format("{} {}. Its log, {}, ends: {}", name, problem,
                                       log_of(name).string(), last_line(log_of(name))));
}

std::map<std::string, RoleUsage> LocalCluster::usage_by_role() {
  std::map<std::string, RoleUsage> roles;
  for (const auto& [name, process] : processes_) {
    ResourceUsage usage = process->usage();
    usage.cpu_seconds += earlier_cpu_seconds_[name];
    roles[config_.nodes.contains(name) ? config_.nodes.at(name).role : "etcd"].add(usage);
  }
  return roles;
}

fs::path LocalCluster::log_of(const std::string& name) const {
  return folder_ / "logs" / (name + ".log");
}

}  // namespace convoy::local
