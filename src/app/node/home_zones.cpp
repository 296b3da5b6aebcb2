#include "app/node/home_zones.h"

namespace convoy::node {
namespace {

// The proxy wrote the last entry. Any before it are the student's own word.
std::string forwarded_host(const net::HttpRequest& request) {
  const std::string_view hosts = request.header("x-forwarded-for");
  return std::string(hosts.substr(hosts.find_last_of(", ") + 1));
}

}  // namespace

net::ZoneFinder make_zone_finder(const Config& config) {
  auto networks = std::make_shared<const NetworkBlocks>(zone_networks(config));
  if (networks->empty()) return nullptr;
  // Behind a proxy every peer is the proxy, whose address says nothing about the student.
  return [networks, proxied = !config.proxy.url.empty()](const net::HttpRequest& request,
                                                         const std::string& peer) {
    return networks->name_of(proxied ? forwarded_host(request) : peer);
  };
}

}  // namespace convoy::node
