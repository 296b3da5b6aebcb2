#include "app/commands/etcd_client.h"

#include <thread>

#include "adapters/auth/key_folder.h"
#include "adapters/net/http.h"

namespace convoy {

net::Tls make_etcd_tls(const Config::Etcd& etcd) {
  if (const std::string problem = check_etcd(etcd); !problem.empty())
    throw std::runtime_error(problem);
  if (etcd.authority.empty()) return nullptr;
  if (etcd.certificate.empty()) return net::make_client_tls(etcd.authority);
  return net::make_identified_client_tls(etcd.authority,
                                         net::identity_in(etcd.certificate, etcd.private_key));
}

void require_closed_etcd(const Config& config) {
  if (config.etcd.allow_open) return;
  const net::Tls stranger = net::make_client_tls(config.etcd.authority);
  for (const Address& member : config.cluster.etcd) {
    const net::HttpResult result = net::fetch_blocking({.method = "POST",
                                                        .url = "https://" + member + "/v3/kv/range",
                                                        .body = R"({"key": "AA=="})",
                                                        .timeout = 1s,
                                                        .tls = stranger});
    if (!result.response || result.response->status != 200) continue;
    throw std::runtime_error(
        "etcd at " + member +
        " lets in a client that has no certificate: start it with --client-cert-auth and "
        "--trusted-ca-file, or else set etcd.allow_open = true");
  }
}

EtcdClient::EtcdClient(const Config& config)
    : gateway_(loop_, config.cluster.etcd,
               auth::read_cluster_secret(auth::KeyFolder{config.keys.folder}.cluster_secret()),
               make_etcd_tls(config.etcd)),
      members_(config.cluster.etcd.size()) {
  require_closed_etcd(config);
}

template <typename Value>
Value EtcdClient::await(const std::function<void(Etcd::Reply<Value>)>& call) {
  const Time deadline = net::EventLoop::now() + 10s;
  for (std::size_t tried = 0; tried < members_ || net::EventLoop::now() < deadline; ++tried) {
    if (tried >= members_) std::this_thread::sleep_for(200ms);
    std::optional<Value> answer;
    loop_.post([&] {
      call([&](std::optional<Value> value) {
        answer = std::move(value);
        loop_.stop();
      });
    });
    loop_.run();
    if (answer) return *answer;
  }
  throw std::runtime_error(gateway_.trouble());
}

std::map<std::string, std::string> EtcdClient::list(const std::string& folder) {
  const std::string end = folder + static_cast<char>('/' + 1);
  EtcdGateway::Page all;
  for (;;) {
    const std::string first = all.empty() ? folder + '/' : all.rbegin()->first + '\0';
    auto page = await<EtcdGateway::Page>([&](auto reply) { gateway_.list(first, end, reply); });
    if (page.empty()) return all;
    all.merge(page);
  }
}

void EtcdClient::put(const std::string& key, const std::string& value) {
  await<bool>([&](auto reply) { gateway_.put(key, value, reply); });
}

}  // namespace convoy
