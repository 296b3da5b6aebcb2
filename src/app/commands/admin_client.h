#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "adapters/net/tls.h"
#include "base/config/config.h"

namespace convoy {

// The director refuses an order, as the cluster stands.
struct AdminConflict : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Of the config's nodes with that role. If it has none, of those that listen at `listed`.
std::vector<Address> admin_addresses(const Config& config, std::string_view role,
                                     const std::vector<Address>& listed);
// The admin addresses of the config's directors.
std::vector<Address> configured_directors(const Config& config);

// Calls the elected director's admin port, with tokens signed by the cluster's own keys.
class AdminClient {
 public:
  // `directors` are admin addresses. With none, it takes the config's.
  AdminClient(const Config& config, std::vector<Address> directors = {});

  // Waits out an election. Throws std::runtime_error if the director refuses, or none answers.
  nlohmann::json call(const std::string& method, const std::string& path);

 private:
  std::filesystem::path token_keys_;
  net::Tls tls_;
  std::vector<Address> directors_;  // The last one to answer comes first.
};

}  // namespace convoy
