#include "app/commands/etcd_client.h"

#include "adapters/auth/key_folder.h"

namespace convoy {

net::Tls make_etcd_tls(const Config::Etcd& etcd) {
  if (etcd.authority.empty()) return nullptr;
  if (etcd.certificate.empty()) return net::make_client_tls(etcd.authority);
  return net::make_identified_client_tls(etcd.authority,
                                         net::identity_in(etcd.certificate, etcd.private_key));
}

EtcdClient::EtcdClient(const Config& config)
    : gateway_(loop_, config.cluster.etcd,
               auth::read_cluster_secret(auth::KeyFolder{config.keys.folder}.cluster_secret()),
               make_etcd_tls(config.etcd)),
      members_(config.cluster.etcd.size()) {}

template <typename Value>
Value EtcdClient::await(const std::function<void(Etcd::Reply<Value>)>& call) {
  for (std::size_t tried = 0; tried < members_; ++tried) {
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

std::string EtcdClient::get(const std::string& key) {
  return await<std::string>([&](auto reply) { gateway_.get(key, reply); });
}

void EtcdClient::put(const std::string& key, const std::string& value) {
  await<bool>([&](auto reply) { gateway_.put(key, value, reply); });
}

}  // namespace convoy
