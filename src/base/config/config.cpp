#include "base/config/config.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <cstdlib>
#include <regex>
#include <set>
#include <sstream>
#include <stdexcept>

#include "base/config/no_config.h"

namespace convoy {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kFormatVersion = 1;
constexpr int kAdminPortOffset = 1000;

struct Range {
  double low;
  double high;
};

constexpr Range kLinkRates{0.1, 10'000'000};
using TextCheck = std::string (*)(const std::string&);

// The word "all" is read as a list of that word.
struct ListOrAll {};

std::string any_text(const std::string& /*text*/) { return {}; }

std::string check_role(const std::string& role) {
  const bool known = role == "stream" || role == "edge" || role == "store" || role == "director" ||
                     role == "studio";
  return known ? "" : "must be stream, edge, store, director or studio";
}

const std::regex& proxy_url_shape() {
  static const std::regex shape(
      R"(https://([\w.-]{1,253})(:\d{1,5})?((?:/[\w-][\w.-]{0,62}){0,8})/?)");
  return shape;
}

std::string check_proxy_url(const std::string& url) {
  return url.empty() || std::regex_match(url, proxy_url_shape())
             ? ""
             : "must be like https://video.example.edu or https://example.edu:8443/video";
}

// Keys that came in the clear could be anybody's.
std::string check_platform_url(const std::string& url) {
  static const std::regex start(
      R"((?:https://[^/\s]|http://(?:localhost|127\.0\.0\.1)(?::\d+)?/))");
  return url.empty() || std::regex_search(url, start, std::regex_constants::match_continuous)
             ? ""
             : "must be an https:// address";
}

std::string check_course_field(const std::string& field) {
  return field == "id" || field == "label" ? "" : "must be id or label";
}

// The one list of settings, for both reading and writing.
void for_each_setting(auto& config, auto&& setting) {
  setting("cluster", "etcd", config.cluster.etcd, check_address);
  setting("cluster", "directors", config.cluster.directors, check_address);
  setting("cluster", "edges", config.cluster.edges, check_address);
  setting("cluster", "studios", config.cluster.studios, check_address);
  setting("cluster", "drain_seconds", config.cluster.drain_seconds, Range{0, 3600});
  setting("cluster", "reserve_nodes", config.cluster.reserve_nodes, Range{0, 100});
  setting("cluster", "encrypt", config.cluster.encrypt);
  setting("etcd", "authority", config.etcd.authority);
  setting("etcd", "certificate", config.etcd.certificate);
  setting("etcd", "private_key", config.etcd.private_key);
  setting("etcd", "allow_open", config.etcd.allow_open);
  setting("proxy", "url", config.proxy.url, check_proxy_url);
  setting("platform", "issuer", config.platform.issuer, any_text);
  setting("platform", "former_issuer", config.platform.former_issuer, any_text);
  setting("platform", "keys_url", config.platform.keys_url, check_platform_url);
  setting("platform", "authority", config.platform.authority);
  setting("platform", "client_id", config.platform.client_id, any_text);
  setting("platform", "login_url", config.platform.login_url, check_platform_url);
  setting("platform", "deployments", config.platform.deployments, ListOrAll());
  setting("platform", "course", config.platform.course, check_course_field);
  setting("platform", "hours", config.platform.hours, Range{1, 744});
  setting("keys", "folder", config.keys.folder);
  setting("tls", "certificate", config.tls.certificate);
  setting("tls", "private_key", config.tls.private_key);
  setting("tls", "authority", config.tls.authority);
  setting("tls", "allow_plain_text", config.tls.allow_plain_text);
  setting("library", "folder", config.library.folder);
  setting("library", "bucket", config.library.bucket, any_text);
  setting("library", "bucket_region", config.library.bucket_region, any_text);
  setting("library", "bucket_key", config.library.bucket_key);
  setting("library", "cache_mib", config.library.cache_mib, Range{100, 1'000'000'000});
  setting("library", "frame_bytes", config.library.frame_bytes, Range{8, 65'536});
  setting("stream", "slots", config.stream.slots, Range{1, 1'000'000});
  setting("stream", "link_mbit_s", config.stream.link_mbit_s, kLinkRates);
  setting("edge", "link_mbit_s", config.edge.link_mbit_s, kLinkRates);
  setting("edge", "capacity", config.edge.capacity, Range{1, 1'000'000});
  setting("edge", "threads", config.edge.threads, Range{1, 256});
  setting("edge", "policy", config.edge.policy, any_text);
  setting("edge", "steering_percent", config.edge.steering_percent, Range{0.1, 5});
  setting("edge", "send_ahead_ms", config.edge.send_ahead_ms, Range{0, 440});
  setting("edge", "memory_gib", config.edge.memory_gib, Range{0, 4096});
  setting("multicast", "networks", config.multicast.networks, any_text);
  setting("multicast", "groups", config.multicast.groups, any_text);
  setting("multicast", "port", config.multicast.port, Range{1, 65'535});
  setting("multicast", "hops", config.multicast.hops, Range{0, 255});
  setting("store", "shards", config.store.shards, check_address);
  setting("store", "ledger", config.store.ledger);
  setting("store", "retention_days", config.store.retention_days, Range{1, 36'500});
  setting("studio", "largest_upload_mib", config.studio.largest_upload_mib, Range{1, 1'000'000});
  setting("studio", "waiting_jobs", config.studio.waiting_jobs, Range{1, 10'000});
  setting("studio", "conversions", config.studio.conversions, Range{0, 256});
  setting("studio", "memory_mib", config.studio.memory_mib, Range{64, 1'000'000});
  setting("studio", "course_quota_mib", config.studio.course_quota_mib, Range{1, 1'000'000'000});
  setting("studio", "summary_days", config.studio.summary_days, Range{0, 90});
}

void for_each_node_setting(auto& node, auto&& setting) {
  setting("role", node.role, check_role);
  setting("listen", node.listen, check_address);
  setting("advertise", node.advertise, check_address);
  setting("admin_listen", node.admin_listen, check_address);
  setting("data", node.data);
  setting("capacity", node.capacity, Range{1, 1'000'000});
  setting("link_mbit_s", node.link_mbit_s, kLinkRates);
  setting("zone", node.zone, check_node_name);
}

void for_each_zone_setting(auto& zone, auto&& setting) {
  setting("networks", zone.networks, check_network_block);
  setting("proxy_url", zone.proxy_url, check_proxy_url);
  setting("etcd", zone.etcd, check_address);
}

// Turns TOML values into settings.
class Reader {
 public:
  explicit Reader(fs::path folder) : folder_(std::move(folder)) {}

  // Reads `key` if the table has it, and removes it, so that what remains is unknown.
  template <typename Value, typename... Rule>
  void take(toml::table& table, std::string_view key, Value& value, Rule... rule) {
    key_ = key;
    if (const toml::node* node = table.get(key)) read(*node, value, rule...);
    table.erase(key);
  }

  toml::table& as_table(toml::node& node, std::string_view key) {
    key_ = key;
    if (!node.is_table()) fail(node, "must be a table");
    return *node.as_table();
  }

  void refuse_remaining(const toml::table& table) {
    for (const auto& [key, node] : table) {
      key_ = key.str();
      fail(node, "is not a known setting");
    }
  }

  [[noreturn]] void fail(const toml::node& node, std::string_view problem) const {
    const toml::source_region& source = node.source();
    throw std::runtime_error(
        fmt::format("{}:{}: `{}` {}", *source.path, source.begin.line, key_, problem));
  }

 private:
  void read(const toml::node& node, std::string& value, TextCheck check) const {
    if (!node.is_string()) fail(node, "must be text in quotes");
    value = node.as_string()->get();
    if (const std::string problem = check(value); !problem.empty()) fail(node, problem);
  }

  void read(const toml::node& node, bool& value) const {
    if (!node.is_boolean()) fail(node, "must be true or false");
    value = node.as_boolean()->get();
  }

  void read(const toml::node& node, fs::path& value) const {
    std::string text;
    read(node, text, any_text);
    value = text.empty() ? fs::path() : (folder_ / text).lexically_normal();
  }

  void read(const toml::node& node, double& value, Range range) const {
    value = node.value_or(std::nan(""));
    if (!(value >= range.low && value <= range.high)) {
      fail(node, fmt::format("must be a number from {} to {}", range.low, range.high));
    }
  }

  void read(const toml::node& node, std::uint32_t& value, Range range) const {
    if (!node.is_integer()) fail(node, "must be a whole number");
    double number = 0;
    read(node, number, range);
    value = static_cast<std::uint32_t>(number);
  }

  template <typename Number>
  void read(const toml::node& node, std::optional<Number>& value, Range range) const {
    read(node, value.emplace(), range);
  }

  template <typename Item>
  void read(const toml::node& node, std::vector<Item>& items, TextCheck check) const {
    if (!node.is_array()) fail(node, "must be a list");
    items.clear();
    for (const toml::node& item : *node.as_array()) read(item, items.emplace_back(), check);
  }

  void read(const toml::node& node, std::vector<std::string>& items, ListOrAll /*rule*/) const {
    if (node.is_array()) return read(node, items, any_text);
    if (node.value_or(std::string()) != "all") fail(node, R"(must be a list, or "all")");
    items = {"all"};
  }

  fs::path folder_;
  std::string key_;
};

std::string variable_for(std::string_view section, std::string_view key) {
  return boost::to_upper_copy(fmt::format("CONVOY_{}_{}", section, key));
}

// A variable holds a TOML value, and text needs no quotes.
template <typename Value, typename... Rule>
void apply_variable(std::string_view section, const char* key, Value& value, Rule... rule) {
  const std::string name = variable_for(section, key);
  const char* text = std::getenv(name.c_str());
  if (text == nullptr) return;
  std::ostringstream line;
  const bool is_all = (std::is_same_v<Rule, ListOrAll> || ...) && std::string_view(text) == "all";
  if (std::is_constructible_v<Value, std::string> || is_all) {
    line << toml::table{{key, text}};
  } else {
    if (requires { value.front(); } && !boost::trim_copy(std::string(text)).starts_with('[')) {
      throw std::runtime_error(
          fmt::format(R"(${0} must be a list as in the file, such as {0}='["a:1", "b:1"]')", name));
    }
    line << key << " = " << text;
  }
  toml::table table = toml::parse(line.str(), "$" + name);
  Reader(fs::current_path()).take(table, key, value, rule...);
}

// Reads each [SECTION.NAME] table with `read_one`.
void read_named_tables(Reader& reader, toml::table& root, const char* section, auto&& read_one) {
  toml::node* tables = root.get(section);
  if (tables == nullptr) return;
  for (auto&& [key, entry] : reader.as_table(*tables, section)) {
    const std::string name(key.str());
    toml::table& table = reader.as_table(entry, name);
    const std::string problem = check_node_name(name);
    if (!problem.empty()) reader.fail(entry, problem);
    read_one(name, table);
    reader.refuse_remaining(table);
  }
  root.erase(section);
}

void read_nodes_and_zones(Reader& reader, toml::table& root, Config& config) {
  const auto from = [&reader](toml::table& table) {
    return [&reader, &table](const char* key, auto& value, auto... rule) {
      reader.take(table, key, value, rule...);
    };
  };
  read_named_tables(reader, root, "nodes", [&](const std::string& name, toml::table& table) {
    if (!table.contains("role")) reader.fail(table, "needs a role");
    for_each_node_setting(config.nodes[name], from(table));
  });
  read_named_tables(reader, root, "zones", [&](const std::string& name, toml::table& table) {
    for_each_zone_setting(config.zones[name], from(table));
  });
}

Config read_config(const fs::path& file) {
  toml::table root = toml::parse_file(file.string());
  Reader reader(fs::absolute(file).parent_path());
  std::uint32_t version = kFormatVersion;
  reader.take(root, "version", version, Range{kFormatVersion, kFormatVersion});

  Config config;
  read_nodes_and_zones(reader, root, config);
  std::set<std::string> sections;
  for_each_setting(config, [&](const char* section, const char* key, auto& value, auto... rule) {
    if (toml::node* table = root.get(section)) {
      reader.take(reader.as_table(*table, section), key, value, rule...);
      sections.insert(section);
    }
    apply_variable(section, key, value, rule...);
  });
  for (const std::string& section : sections) {
    reader.refuse_remaining(*root[section].as_table());
    root.erase(section);
  }
  reader.refuse_remaining(root);
  return config;
}

// Returns what is wrong with them, or an empty string.
std::string add_networks(const Config& config, NetworkBlocks& networks) {
  for (const auto& [name, zone] : config.zones) {
    for (const std::string& block : zone.networks) {
      if (!networks.add(block, name))
        return fmt::format("zones.{}.networks has {}, which another zone lists too", name, block);
    }
  }
  return {};
}

std::string check_zone_tables(const Config& config) {
  for (const auto& [name, node] : config.nodes) {
    // One that has no zone here may yet be given --zone.
    const std::string problem = node.zone.empty() ? "" : check_zone(config, node);
    if (!problem.empty()) return fmt::format("{} {}", name, problem);
  }
  std::set<Address> unplaced(config.cluster.etcd.begin(), config.cluster.etcd.end());
  for (const auto& [name, zone] : config.zones) {
    for (const Address& member : zone.etcd) {
      if (unplaced.erase(member) != 0) continue;
      return fmt::format("zones.{}.etcd names {}, which must be in cluster.etcd, and in one zone",
                         name, member);
    }
  }
  return {};
}

std::string check_ways_into_zones(const Config& config) {
  const auto path_in = [&config](const std::string& zone) {
    const Address front = proxy_address(config, zone);
    return front.substr(std::min(front.find('/'), front.size()));
  };
  for (const auto& [name, zone] : config.zones) {
    // Links to pages lead to proxy.url, which any zone's proxy must be able to answer.
    if (!zone.proxy_url.empty() && (config.proxy.url.empty() || path_in(name) != path_in({})))
      return fmt::format("zones.{}.proxy_url needs proxy.url, with the same path", name);
  }
  NetworkBlocks networks;
  return add_networks(config, networks);
}

// What is wrong between settings that are each valid alone, or an empty string.
std::string check_consistency(const Config& config) {
  if (std::string problem = check_ways_into_zones(config); !problem.empty()) return problem;
  if (config.tls.certificate.empty() != config.tls.private_key.empty()) {
    return "tls.certificate and tls.private_key go together";
  }
  if (config.etcd.certificate.empty() != config.etcd.private_key.empty() ||
      (!config.etcd.certificate.empty() && config.etcd.authority.empty())) {
    return "etcd.certificate and etcd.private_key go together, and need etcd.authority";
  }
  const Config::Library& library = config.library;
  if (library.bucket.empty() != library.bucket_key.empty() ||
      (!library.bucket.empty() && library.folder.empty())) {
    return "library.bucket and library.bucket_key go together, and need library.folder";
  }
  const Config::Platform& platform = config.platform;
  if (platform.issuer.empty() != platform.keys_url.empty()) {
    return "platform.issuer and platform.keys_url go together";
  }
  if (platform.client_id.empty() != platform.login_url.empty() ||
      (!platform.client_id.empty() && platform.issuer.empty())) {
    return "platform.client_id and platform.login_url go together, and need platform.issuer";
  }
  for (const std::vector<Address>& shard : config.store.shards) {
    if ((shard.size() != 5 && shard.size() != 3) ||
        std::set(shard.begin(), shard.end()).size() != shard.size()) {
      return "each of store.shards needs five or three different addresses";
    }
  }
  return check_zone_tables(config);
}

// Turns settings into TOML values, leaving out those that are empty.
struct Writer {
  fs::path folder;

  static toml::array to_array(const std::vector<Address>& addresses) {
    toml::array array;
    for (const Address& address : addresses) array.push_back(address);
    return array;
  }

  static toml::array to_array(const std::vector<std::vector<Address>>& shards) {
    toml::array array;
    for (const std::vector<Address>& shard : shards) array.push_back(to_array(shard));
    return array;
  }

  template <typename Value>
  void put(toml::table& table, const char* key, const Value& value) const {
    if constexpr (std::is_same_v<Value, fs::path>) {
      const fs::path relative = value.lexically_relative(folder);
      const bool inside = !relative.empty() && *relative.begin() != "..";
      put(table, key, (inside ? relative : value).string());
    } else if constexpr (std::is_same_v<Value, std::string>) {
      if (!value.empty()) table.insert(key, value);
    } else if constexpr (requires { value.has_value(); }) {
      if (value) table.insert(key, *value);
    } else if constexpr (std::is_arithmetic_v<Value>) {
      table.insert(key, value);
    } else {
      table.insert(key, to_array(value));
    }
  }
};

toml::table& subtable(toml::table& table, std::string_view key) {
  return *table.insert(key, toml::table{}).first->second.as_table();
}

}  // namespace

NodeConfig with_defaults(NodeConfig node) {
  if (node.advertise.empty()) node.advertise = node.listen;
  if (node.admin_listen.empty()) {
    node.admin_listen =
        fmt::format("{}:{}", host_of(node.listen), port_of(node.listen) + kAdminPortOffset);
  }
  return node;
}

Address admin_address(const NodeConfig& node) {
  if (node.listen.empty()) throw std::runtime_error("a node in the config has no `listen` address");
  const NodeConfig full = with_defaults(node);
  if (!is_wildcard(full.admin_listen)) return full.admin_listen;
  return fmt::format("{}:{}", host_of(full.advertise), port_of(full.admin_listen));
}

Address proxy_address(const Config& config, const std::string& zone) {
  const auto own = config.zones.find(zone);
  const bool has_own = own != config.zones.end() && !own->second.proxy_url.empty();
  std::smatch parts;
  std::regex_match(has_own ? own->second.proxy_url : config.proxy.url, parts, proxy_url_shape());
  return parts.str(1) + (parts[2].matched ? parts.str(2) : ":443") + parts.str(3);
}

NetworkBlocks zone_networks(const Config& config) {
  NetworkBlocks networks;
  if (std::string problem = add_networks(config, networks); !problem.empty())
    throw std::invalid_argument(problem);
  return networks;
}

std::vector<std::string> nodes_with_role(const Config& config, std::string_view role) {
  std::vector<std::string> names;
  for (const auto& [name, node] : config.nodes) {
    if (node.role == role) names.push_back(name);
  }
  return names;
}

std::vector<std::string> etcd_zones(const Config& config) {
  std::vector<std::string> zones;
  for (const auto& [name, zone] : config.zones) zones.insert(zones.end(), zone.etcd.size(), name);
  zones.resize(config.cluster.etcd.size());
  return zones;
}

fs::path find_config() {
  if (const char* named = std::getenv("CONVOY_CONFIG")) return named;
  for (const fs::path folder : {kLocalFolder, "/etc/convoy"}) {
    if (fs::exists(folder / kConfigFileName)) return folder / kConfigFileName;
  }
  throw NoConfig();
}

Config load_config(const fs::path& file) {
  if (!fs::is_regular_file(file)) throw std::runtime_error(file.string() + ": no such file");
  try {
    Config config = read_config(file);
    if (const std::string problem = check_consistency(config); !problem.empty()) {
      throw std::runtime_error(fmt::format("{}: {}", file.string(), problem));
    }
    return config;
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(fmt::format("{}:{}: {}", *error.source().path,
                                         error.source().begin.line, error.description()));
  }
}

void drop_config_variables() {
  Config any;
  for_each_setting(any, [](const char* section, const char* key, const auto&...) {
    const std::string name = variable_for(section, key);
    if (std::getenv(name.c_str()) == nullptr) return;
    spdlog::warn("{} does not apply to a local cluster", name);
    unsetenv(name.c_str());
  });
}

std::string format_config(const Config& config, const fs::path& folder) {
  const Writer writer{fs::absolute(folder).lexically_normal()};
  toml::table root{{"version", kFormatVersion}};
  for_each_setting(config, [&](const char* section, const char* key, const auto& value, auto...) {
    writer.put(subtable(root, section), key, value);
  });
  for (const auto& [name, node] : config.nodes) {
    toml::table& table = subtable(subtable(root, "nodes"), name);
    for_each_node_setting(
        node, [&](const char* key, const auto& value, auto...) { writer.put(table, key, value); });
  }
  for (const auto& [name, zone] : config.zones) {
    toml::table& table = subtable(subtable(root, "zones"), name);
    for_each_zone_setting(
        zone, [&](const char* key, const auto& value, auto...) { writer.put(table, key, value); });
  }
  std::ostringstream text;
  text << toml::toml_formatter(root, toml::format_flags::none) << '\n';
  return text.str();
}

std::string host_of(const Address& address) { return address.substr(0, address.rfind(':')); }

int port_of(const Address& address) { return std::stoi(address.substr(address.rfind(':') + 1)); }

bool is_wildcard(const Address& address) {
  return host_of(address) == "0.0.0.0" || host_of(address) == "[::]";
}

bool is_loopback(const Address& address) {
  static const std::regex shape(R"(localhost|127(\.\d{1,3}){3}|\[::1\])");
  return std::regex_match(host_of(address), shape);
}

std::string check_address(const std::string& address) {
  static const std::regex shape(R"((?:[\w.-]{1,253}|\[[0-9a-fA-F:.]{2,45}\]):(\d{1,5}))");
  std::smatch parts;
  const int port = std::regex_match(address, parts, shape) ? std::stoi(parts[1]) : 0;
  return port >= 1 && port <= 65'535 ? "" : "must be HOST:PORT, with a port from 1 to 65535";
}

std::string check_zone(const Config& config, const NodeConfig& node) {
  if (!node.zone.empty()) {
    if (config.zones.empty() || config.zones.contains(node.zone)) return {};
    std::vector<std::string> known;
    known.reserve(config.zones.size());
    for (const auto& [name, zone] : config.zones) known.push_back(name);
    return fmt::format("is in zone {0}, but the zones are {1}: mend the name, or add [zones.{0}]",
                       node.zone, fmt::join(known, ", "));
  }
  const bool zoned =
      !config.zones.empty() || std::ranges::any_of(config.nodes, [](const auto& named) {
        return !named.second.zone.empty();
      });
  return zoned && node.role != "studio" ? "needs `zone` or --zone, as the config names zones" : "";
}

std::string check_doors(const Config& config, const NodeConfig& node) {
  if (node.role == "director") return check_etcd(config.etcd);
  if (node.role != "edge" && node.role != "studio") return {};
  if (!is_loopback(node.listen) && config.tls.certificate.empty() && config.proxy.url.empty() &&
      !config.tls.allow_plain_text) {
    return fmt::format(
        "tokens would reach {} in plain text: set tls.certificate and tls.private_key, or "
        "proxy.url, or else tls.allow_plain_text = true",
        node.listen);
  }
  if (node.role == "edge" && !config.platform.client_id.empty() &&
      config.platform.deployments.empty()) {
    return R"(platform.client_id needs platform.deployments: the tool's deployment ids, such as )"
           R"(["1"], or "all" if no two deployments can have courses with the same id)";
  }
  return {};
}

std::string check_etcd(const Config::Etcd& etcd) {
  if (!etcd.certificate.empty() || etcd.allow_open) return {};
  return "an etcd that asks for no certificate is open to whoever reaches it: set etcd.authority, "
         "etcd.certificate and etcd.private_key, or else etcd.allow_open = true";
}

std::string check_node_name(const std::string& name) {
  static const std::regex shape(R"([A-Za-z0-9][\w.-]{0,62})");
  return std::regex_match(name, shape) ? "" : "must be 1 to 63 letters, digits, '.', '_' or '-'";
}

}  // namespace convoy
