#include "app/commands/admin_client.h"

#include <fmt/core.h>

#include <thread>

#include "adapters/auth/key_folder.h"
#include "adapters/auth/tokens.h"
#include "adapters/net/http.h"
#include "protocol/routing/control_link.h"

namespace convoy {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kRetryInterval = 250ms;
constexpr int kConflict = 409;
constexpr int kNotElected = 503;

}  // namespace

std::vector<Address> admin_addresses(const Config& config, std::string_view role,
                                     const std::vector<Address>& listed) {
  std::vector<Address> addresses;
  for (const std::string& name : nodes_with_role(config, role)) {
    addresses.push_back(admin_address(config.nodes.at(name)));
  }
  if (!addresses.empty()) return addresses;
  for (const Address& address : listed) {
    addresses.push_back(admin_address(with_defaults({.listen = address})));
  }
  return addresses;
}

std::vector<Address> configured_directors(const Config& config) {
  return admin_addresses(config, "director", config.cluster.directors);
}

AdminClient::AdminClient(const Config& config, std::vector<Address> directors)
    : token_keys_(auth::KeyFolder{config.keys.folder}.token_keys()),
      tls_(net::make_client_tls_trusting(
          auth::KeyFolder{config.keys.folder}.authority().certificate())),
      directors_(directors.empty() ? configured_directors(config) : std::move(directors)) {
  if (directors_.empty()) throw std::runtime_error("the config names no director");
}

nlohmann::json AdminClient::call(const std::string& method, const std::string& path) {
  const std::string token =
      auth::TokenKeys::load(token_keys_)
          .issue_admin("operator", std::chrono::system_clock::now() + 10min, auth::Scope::kOperate);
  const auto deadline = std::chrono::steady_clock::now() + 2 * control::kTimeToFindDirector;
  while (true) {
    const Address director = directors_.front();
    const net::HttpResult result =
        net::fetch_blocking({.method = method,
                             .url = fmt::format("https://{}{}", director, path),
                             .headers = {{"Authorization", "Bearer " + token}},
                             .timeout = kCallTimeout,
                             .tls = tls_});
    std::string problem = result.error;
    if (result.response) {
      auto body = nlohmann::json::parse(result.response->body, nullptr, false);
      if (result.response->status == 200 && !body.is_discarded()) return body;
      problem =
          body.is_object()
              ? body.value("error", "")
              : fmt::format("HTTP status {}: {}", result.response->status,
                            result.response->body.substr(0, result.response->body.find('\n')));
      if (result.response->status == kConflict) throw AdminConflict(problem);
      if (result.response->status != kNotElected) throw std::runtime_error(problem);
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error(
          fmt::format("no elected director answers ({}: {})", director, problem));
    }
    std::ranges::rotate(directors_, directors_.begin() + 1);
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace convoy
