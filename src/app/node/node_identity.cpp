#include "app/node/node_identity.h"

#include <boost/algorithm/string/trim.hpp>

#include "adapters/auth/certificate.h"
#include "adapters/auth/key_folder.h"

namespace convoy::node {
namespace {

constexpr std::chrono::days kRenewEvery{30};

std::vector<std::string> hosts_of(const NodeConfig& addresses) {
  std::vector<std::string> hosts = auth::kLoopbackHosts;
  for (const Address& address : {addresses.listen, addresses.advertise, addresses.admin_listen}) {
    if (is_wildcard(address)) continue;
    hosts.push_back(boost::trim_copy_if(host_of(address), boost::is_any_of("[]")));
  }
  return hosts;
}

}  // namespace

net::Tls make_node_tls(const Config& config, const NodeConfig& addresses) {
  using Clock = std::chrono::system_clock;
  return net::make_server_tls([authority = auth::KeyFolder{config.keys.folder}.authority(),
                               hosts = hosts_of(addresses), issued = Clock::time_point(),
                               made = auth::Certificate()]() mutable {
    // A clock that was wrong at the start may have been set either way since.
    if (Clock::now() > issued + kRenewEvery || Clock::now() < issued) {
      made = authority.issue(hosts);
      issued = Clock::now();
    }
    return net::TlsIdentity{"the node's memory", made.certificate, made.private_key};
  });
}

net::Tls make_viewer_tls(const Config& config, const NodeConfig& addresses) {
  if (!config.tls.certificate.empty()) {
    return net::make_server_tls(config.tls.certificate, config.tls.private_key);
  }
  return !config.proxy.url.empty() && config.cluster.encrypt ? make_node_tls(config, addresses)
                                                             : nullptr;
}

}  // namespace convoy::node
