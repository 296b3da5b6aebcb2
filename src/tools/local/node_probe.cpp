#include "tools/local/node_probe.h"

#include <fmt/format.h>

#include "adapters/auth/key_folder.h"
#include "adapters/auth/tokens.h"
#include "adapters/net/http.h"
#include "app/commands/etcd_client.h"
#include "base/core/editions.h"
#include "protocol/routing/condition.h"
#include "roles/store/replica_stats.h"

namespace convoy::local {
namespace {

using nlohmann::json;

// The body of a successful answer.
std::optional<std::string> ask(const Address& address, std::string_view path,
                               net::HttpCall call = {}) {
  call.url = fmt::format("{}://{}{}", call.tls ? "https" : "http", address, path);
  call.timeout = 1s;
  const net::HttpResult result = net::fetch_blocking(std::move(call));
  if (!result.response || result.response->status != 200) return std::nullopt;
  return result.response->body;
}

std::optional<json> etcd_stats(const std::string& name, const Address& address, net::Tls tls) {
  const auto body = ask(address, "/v3/maintenance/status",
                        {.method = "POST", .body = "{}", .tls = std::move(tls)});
  if (!body) return std::nullopt;
  const json status = json::parse(*body);
  const bool leads = status.value("leader", "") == status.at("header").value("member_id", "?");
  return json{{"name", name},
              {"role", "etcd"},
              {"ready", status.contains("leader") ? 1 : 0},
              {"load", leads ? 1 : 0}};
}

}  // namespace

std::vector<std::string> NodeProbe::names(std::string_view role) const {
  if (role != "etcd") return nodes_with_role(config_, role);
  std::vector<std::string> members(config_.cluster.etcd.size());
  for (std::size_t i = 0; i < members.size(); ++i) members[i] = fmt::format("etcd-{}", i + 1);
  return members;
}

std::vector<std::string> NodeProbe::names() const {
  std::vector<std::string> all = names("etcd");
  for (const auto& [name, node] : config_.nodes) all.push_back(name);
  return all;
}

Address NodeProbe::address_of(const std::string& name) const {
  if (config_.nodes.contains(name)) return with_defaults(config_.nodes.at(name)).advertise;
  const std::vector<std::string> members = names("etcd");
  const auto member = std::ranges::find(members, name);
  if (member == members.end()) throw std::runtime_error("the config lists no node named " + name);
  return config_.cluster.etcd[member - members.begin()];
}

bool NodeProbe::is_ready(const std::string& name) const {
  if (!config_.nodes.contains(name))
    return ask(address_of(name), "/health", {.tls = make_etcd_tls(config_.etcd)}).has_value();
  return ask(admin_address(config_.nodes.at(name)), "/readyz").has_value();
}

std::optional<std::string> NodeProbe::obstacle(const std::string& name) const {
  if (!config_.nodes.contains(name)) return std::nullopt;
  const net::HttpResult result = net::fetch_blocking(
      {.url = fmt::format("http://{}/readyz", admin_address(config_.nodes.at(name))),
       .timeout = 1s});
  if (!result.response || result.response->status == 200) return std::nullopt;
  return result.response->body.substr(0, result.response->body.find('\n'));
}

bool NodeProbe::awaits_operator(const std::string& name) const {
  const std::string why = obstacle(name).value_or("");
  return why.starts_with(kDrainingObstacle) || why.starts_with(kForeignLibraryObstacle) ||
         why.starts_with(kNoLibraryObstacle);
}

bool NodeProbe::awaits_format(const std::string& name) const {
  if (!config_.nodes.contains(name) || config_.nodes.at(name).role != "store") return false;
  const net::HttpResult result = net::fetch_blocking(
      {.url = fmt::format("http://{}/readyz", admin_address(config_.nodes.at(name))),
       .timeout = 1s});
  return result.response &&
         result.response->body.starts_with(store::name_of(store::Phase::kAwaitingFormat));
}

std::optional<json> NodeProbe::stats(const std::string& name) const {
  if (!config_.nodes.contains(name))
    return etcd_stats(name, address_of(name), make_etcd_tls(config_.etcd));
  const auto body = ask(admin_address(config_.nodes.at(name)), "/v1/stats",
                        {.headers = {{"authorization", "Bearer " + issue_admin_token(config_, 1h)}},
                         .tls = net::make_client_tls_trusting(
                             auth::KeyFolder{config_.keys.folder}.authority().certificate())});
  if (!body) return std::nullopt;
  return json::parse(*body);
}

std::string NodeProbe::busiest(std::string_view role, const std::set<std::string>& except) const {
  std::string busiest;
  double highest = -1;
  for (const std::string& name : names(role)) {
    const std::optional<json> answer = except.contains(name) ? std::nullopt : stats(name);
    if (answer && answer->at("load").get<double>() > highest) {
      highest = answer->at("load");
      busiest = name;
    }
  }
  if (busiest.empty()) throw std::runtime_error(fmt::format("no {} node answers", role));
  return busiest;
}

std::string issue_admin_token(const Config& config, std::chrono::seconds lifetime) {
  return auth::TokenKeys::load(auth::KeyFolder{config.keys.folder}.token_keys())
      .issue_admin("local", std::chrono::system_clock::now() + lifetime);
}

}  // namespace convoy::local
