#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/network_blocks.h"
#include "base/core/synthetic_library.h"
#include "base/core/types.h"

namespace convoy {

// One process of the cluster. Its command line overrides these.
struct NodeConfig {
  std::string role;  // stream, edge, store, director or studio.
  Address listen;
  Address advertise;
  Address admin_listen;
  std::filesystem::path data;
  std::optional<std::uint32_t> capacity;  // Takes the place of stream.slots or edge.capacity.
  std::optional<double> link_mbit_s;      // Takes the place of its role's.
  std::string zone;                       // Empty in a cluster that names no zones.
  bool operator==(const NodeConfig&) const = default;
};

// What a zone has beyond its nodes. Either every zone has such a table, or none.
struct ZoneConfig {
  std::vector<std::string> networks;  // Students at these addresses use its edges.
  std::string proxy_url;              // Takes the place of proxy.url for its edges.
  std::vector<Address> etcd;          // Those of cluster.etcd that stand in it.
  bool operator==(const ZoneConfig&) const = default;
};

// Fills in `advertise` and `admin_listen` from `listen`, which must be set.
NodeConfig with_defaults(NodeConfig node);
// Where others reach the node's admin port.
Address admin_address(const NodeConfig& node);

// The settings of a whole cluster. packaging/convoy.toml explains each. Paths are absolute, or
// empty for none.
struct Config {
  struct Cluster {
    std::vector<Address> etcd;
    std::vector<Address> directors;
    std::vector<Address> edges;    // Where clients fetch the map.
    std::vector<Address> studios;  // Where teachers' browsers go. Empty for those in `nodes`.
    std::uint32_t drain_seconds = 60;
    double reserve_nodes = 1;
    bool encrypt = true;
  } cluster;
  struct Etcd {
    std::filesystem::path authority;
    std::filesystem::path certificate;
    std::filesystem::path private_key;
    bool allow_open = false;  // One that asks its clients for no certificate.
  } etcd;
  struct Proxy {
    std::string url;
  } proxy;
  struct Platform {
    std::string issuer;
    std::string former_issuer;
    std::string keys_url;
    std::filesystem::path authority;
    std::string client_id;
    std::string login_url;
    std::vector<std::string> deployments;  // "all" by itself stands for any.
    std::string course = "id";
    std::uint32_t hours = 12;

    // The name under which its students' places are stored.
    const std::string& stored_issuer() const {
      return former_issuer.empty() ? issuer : former_issuer;
    }
  } platform;
  struct Keys {
    std::filesystem::path folder;  // An auth::KeyFolder.
  } keys;
  struct Tls {
    std::filesystem::path certificate;
    std::filesystem::path private_key;
    std::filesystem::path authority;
    bool allow_plain_text = false;  // Beyond loopback.
  } tls;
  struct Library {
    std::filesystem::path folder;
    std::string bucket;  // Its URL. Empty if the lectures are in the folder.
    std::string bucket_region = "us-east-1";
    std::filesystem::path bucket_key;
    std::uint32_t cache_mib = 50'000;
    std::uint32_t frame_bytes = kSyntheticFrameBytes;
  } library;
  struct Stream {
    std::uint32_t slots = 300;
    std::optional<double> link_mbit_s;  // Absent for what the interface states.
  } stream;
  struct Edge {
    std::optional<std::uint32_t> capacity;       // Absent for no ceiling on the measured room.
    std::optional<double> link_mbit_s;           // Absent for what the interface states.
    std::optional<std::uint32_t> threads;        // Absent for its share of the cores.
    std::string policy;                          // Empty for the planner's default.
    std::optional<double> steering_percent;      // Absent for the planner's default.
    std::optional<std::uint32_t> send_ahead_ms;  // Likewise.
    // Spares the stream servers two fifths of release night's bytes (journal/edge-memory.md). Off
    // by default, as some operators may not keep video near students. Set it wherever they may.
    double memory_gib = 0;
  } edge;
  struct Multicast {
    std::vector<std::string> networks;
    std::string groups = "232.86.0.0/20";
    std::uint32_t port = 7440;
    std::uint32_t hops = 8;
  } multicast;
  struct Store {
    std::vector<std::vector<Address>> shards;     // The first layout: three replicas a shard.
    std::optional<std::uint32_t> retention_days;  // Absent to keep positions for ever.
    std::filesystem::path ledger;                 // Of erasures. Empty for one beside keys.folder.
  } store;
  struct Studio {
    std::uint32_t largest_upload_mib = 50'000;
    std::uint32_t waiting_jobs = 200;  // In the whole library. One course may have a quarter.
    std::uint32_t conversions = 1;     // At once, on each studio.
    std::uint32_t memory_mib = 8'192;  // For each process of a conversion.
    std::uint32_t course_quota_mib = 2'000'000;
    std::uint32_t summary_days = 14;  // 0 keeps no summaries of viewings.
  } studio;
  std::map<std::string, NodeConfig> nodes;
  std::map<std::string, ZoneConfig> zones;
};

// HOST:PORT and any path prefix, from the zone's proxy_url, or else proxy.url, which must be set.
Address proxy_address(const Config& config, const std::string& zone = {});
// The zones' networks, each under its zone's name. Throws std::invalid_argument if two list one.
NetworkBlocks zone_networks(const Config& config);

// The names of the nodes that the file lists with this role.
std::vector<std::string> nodes_with_role(const Config& config, std::string_view role);

// The zone of each member of etcd, or an empty name where none is stated.
std::vector<std::string> etcd_zones(const Config& config);

// The folder in which `convoy up` keeps its cluster, and the name of a config file in a folder.
inline constexpr const char* kLocalFolder = ".convoy";
inline constexpr const char* kConfigFileName = "convoy.toml";

// $CONVOY_CONFIG, else the local cluster's file, else /etc/convoy/convoy.toml. Throws if none.
std::filesystem::path find_config();

// Reads the file, then applies CONVOY_SECTION_KEY variables. Throws std::runtime_error, naming the
// line or the variable, for an unknown key or a bad value.
Config load_config(const std::filesystem::path& file);

// Removes those variables from this process and its later children, with a warning for each.
void drop_config_variables();

// Text that load_config reads back. Paths inside `folder`, where the file will be, become relative.
std::string format_config(const Config& config, const std::filesystem::path& folder);

// Of an address that check_address accepts.
std::string host_of(const Address& address);
int port_of(const Address& address);
bool is_wildcard(const Address& address);
// False for any name but localhost, wherever it leads today.
bool is_loopback(const Address& address);

// Each returns what is wrong with the value, or an empty string.
std::string check_address(const std::string& address);
std::string check_node_name(const std::string& name);
// Of a node that is about to start, with its flags applied.
std::string check_zone(const Config& config, const NodeConfig& node);
// Likewise: which door it would leave open, and the settings that shut or allow that.
std::string check_doors(const Config& config, const NodeConfig& node);
// Of whoever is about to use etcd.
std::string check_etcd(const Config::Etcd& etcd);

}  // namespace convoy
