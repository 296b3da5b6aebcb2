#pragma once

#include <map>

#include "base/core/etcd.h"
#include "support/world/world.h"

namespace convoy::testing {

// An etcd cluster in virtual time. Its calls do not cross the world's links, so cut a client off
// with Client::set_reachable.
class SimulatedEtcd {
 public:
  struct Data {
    struct Value {
      std::string content;
      Etcd::Lease lease = 0;
    };
    struct Grant {
      Duration lifetime{};
      Time expiry{};
    };
    std::map<std::string, Value> keys;
    std::map<Etcd::Lease, Grant> leases;
  };

  // One process's way to it. Replies come inside `host`, and are lost if that is killed.
  class Client : public Etcd {
   public:
    Client(SimulatedEtcd& etcd, Host& host) : etcd_(etcd), host_(host) {}
    void set_reachable(bool reachable) { reachable_ = reachable; }

    void grant(Duration lifetime, Reply<Lease> reply) override;
    void keep_alive(Lease lease, Reply<bool> reply) override;
    void claim(const std::string& key, const std::string& value, Lease lease,
               Reply<std::string> reply) override;
    void get(const std::string& key, Reply<std::string> reply) override;
    void put(const std::string& key, const std::string& value, Reply<bool> reply) override;
    std::vector<std::string> silent_members() const override { return etcd_.silent_members; }

   private:
    template <typename Value>
    void call(std::function<std::optional<Value>(Data&)> operation, Reply<Value> reply);

    SimulatedEtcd& etcd_;
    Host& host_;
    bool reachable_ = true;
  };

  explicit SimulatedEtcd(World& world) : world_(world) {}

  void stop() { running_ = false; }
  // Like the real one, it gives every lease a full lifetime again. Pass an earlier data() for an
  // old disk, or {} for an empty one.
  void start(Data data);
  void start() { start(data_); }
  void revoke_leases();
  const Data& data() const { return data_; }

  std::vector<std::string> silent_members;  // Too few to matter.

 private:
  void expire_leases();

  World& world_;
  Data data_;
  Etcd::Lease last_lease_ = 0;
  bool running_ = true;
};

}  // namespace convoy::testing
