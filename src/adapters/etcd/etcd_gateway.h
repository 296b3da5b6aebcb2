#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "adapters/net/event_loop.h"
#include "base/core/etcd.h"

namespace convoy {

// Speaks to etcd's JSON gateway. After a failed call, the next goes to the next endpoint.
//
// Members of different clusters would each elect a director. So it asks every endpoint now and then
// whose member it is, passes over one that runs apart, and stops if it cannot tell which is right.
//
// It seals every value with the cluster secret. One without a good seal reads as absent.
class EtcdGateway : public Etcd {
 public:
  // Endpoints are "host:port". There is at least one. With `tls` it speaks HTTPS.
  EtcdGateway(net::EventLoop& loop, const std::vector<Address>& endpoints, std::string_view secret,
              net::Tls tls = nullptr);

  // What is wrong with the set-up of etcd, or why the last call failed, or nothing.
  std::string trouble() const;

  void grant(Duration lifetime, Reply<Lease> reply) override;
  void keep_alive(Lease lease, Reply<bool> reply) override;
  void claim(const std::string& key, const std::string& value, Lease lease,
             Reply<std::string> reply) override;
  void get(const std::string& key, Reply<std::string> reply) override;
  void put(const std::string& key, const std::string& value, Reply<bool> reply) override;
  std::vector<std::string> silent_members() const override;

  // Some of the keys from `first` until before `end`, with their values. Empty if none is left.
  using Page = std::map<std::string, std::string>;
  void list(const std::string& first, const std::string& end, Reply<Page> reply);

 private:
  struct Endpoint {
    Address address;
    std::string cluster;  // Its cluster's id. Empty while that is not known.
    std::size_t members = 0;
    Time silent_since =
        kNever;             // When the first of the surveys failed that it has missed in a row,
    Duration silent_for{};  // and how long after that the last one did.
  };

  void post(std::size_t endpoint, const char* path, std::string body,
            std::function<void(const nlohmann::json&)> read, std::function<void(bool)> done);
  void survey(std::size_t endpoint, std::function<void()> done);
  bool runs_apart(const Endpoint& endpoint) const;
  bool clusters_differ() const;
  std::string misconfiguration() const;
  template <typename Value>
  void call(const char* path, const nlohmann::json& request,
            std::function<Value(const nlohmann::json&)> read, Reply<Value> reply);

  net::EventLoop& loop_;
  std::vector<Endpoint> endpoints_;
  std::string seal_key_;
  net::Tls tls_;
  Time next_survey_{};
  std::string last_failure_;
  std::string logged_;
  std::size_t current_ = 0;
};

}  // namespace convoy
