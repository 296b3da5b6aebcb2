#include "app/site/studio_pages.h"

#include <nlohmann/json.hpp>

#include "app/site/web_file.h"

namespace convoy {

std::span<const WebFile> student_web_files();

namespace {

std::vector<std::string> studio_urls(const Config& config) {
  std::vector<Address> addresses = config.cluster.studios;
  if (addresses.empty()) {
    for (const std::string& name : nodes_with_role(config, "studio")) {
      const NodeConfig& node = config.nodes.at(name);
      addresses.push_back(node.advertise.empty() ? node.listen : node.advertise);
    }
  }
  if (!addresses.empty() && !config.proxy.url.empty()) return {"https://" + proxy_address(config)};
  for (Address& address : addresses)
    address.insert(0, config.tls.certificate.empty() ? "http://" : "https://");
  return addresses;
}

}  // namespace

StudioPages::StudioPages(const Config& config)
    : studios_(nlohmann::json(studio_urls(config)).dump()) {}

bool StudioPages::handle(const net::HttpRequest& request, const net::HttpReply& reply) const {
  if (request.method != "GET") return false;
  if (request.path == "/v1/studios") {
    reply({.body = studios_});
    return true;
  }
  if (request.path != "/studio.html") return false;
  net::HttpResponse page = serve_web_file(student_web_files(), request).value();
  // It may post a form, as Deep Linking ends with one.
  page.headers.emplace("Content-Security-Policy", kPagePolicy);
  reply(std::move(page));
  return true;
}

}  // namespace convoy
