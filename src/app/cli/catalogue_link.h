#pragma once

#include "base/config/config.h"

namespace convoy {

// It signs in once.
inline std::string catalogue_link(const Config& config, const std::string& token) {
  if (!config.proxy.url.empty()) return "https://" + proxy_address(config) + "/#token=" + token;
  if (config.cluster.edges.empty())
    throw std::runtime_error("a link needs proxy.url or cluster.edges");
  return (config.tls.certificate.empty() ? "http://" : "https://") + config.cluster.edges.front() +
         "/#token=" + token;
}

}  // namespace convoy
