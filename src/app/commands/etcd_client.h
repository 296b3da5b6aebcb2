#pragma once

#include "adapters/etcd/etcd_gateway.h"
#include "base/config/config.h"

namespace convoy {

// Null if etcd speaks plain HTTP.
net::Tls make_etcd_tls(const Config::Etcd& etcd);

// For commands. Each call waits, and throws std::runtime_error if no member answers.
class EtcdClient {
 public:
  // The config must name a member.
  explicit EtcdClient(const Config& config);

  std::string get(const std::string& key);
  void put(const std::string& key, const std::string& value);

 private:
  template <typename Value>
  Value await(const std::function<void(Etcd::Reply<Value>)>& call);

  net::EventLoop loop_;
  EtcdGateway gateway_;
  std::size_t members_;
};

}  // namespace convoy
