#pragma once

#include "adapters/etcd/etcd_gateway.h"
#include "base/config/config.h"

namespace convoy {

// Null if etcd speaks plain HTTP.
net::Tls make_etcd_tls(const Config::Etcd& etcd);

// Throws if a member answers a client with no certificate, unless the config allows that.
void require_closed_etcd(const Config& config);

// For commands. Each call waits, and throws std::runtime_error if no member answers in 10 s.
class EtcdClient {
 public:
  // The config must name a member.
  explicit EtcdClient(const Config& config);

  // The keys that begin with the folder's name and a slash, and their values.
  std::map<std::string, std::string> list(const std::string& folder);
  void put(const std::string& key, const std::string& value);

 private:
  template <typename Value>
  Value await(const std::function<void(Etcd::Reply<Value>)>& call);

  net::EventLoop loop_;
  EtcdGateway gateway_;
  std::size_t members_;
};

}  // namespace convoy
