#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace convoy {

// What directors need of etcd. Each call answers exactly once, later, on the caller's thread and
// within a few seconds. No value means that etcd gave no answer, and the call may have taken
// effect.
class Etcd {
 public:
  using Lease = std::int64_t;
  template <typename Value>
  using Reply = std::function<void(std::optional<Value>)>;

  virtual ~Etcd() = default;
  virtual void grant(Duration lifetime, Reply<Lease> reply) = 0;
  // Answers whether the lease still exists.
  virtual void keep_alive(Lease lease, Reply<bool> reply) = 0;
  // Binds the key to `value` under the lease, unless it holds another value. Answers with what it
  // holds afterwards.
  virtual void claim(const std::string& key, const std::string& value, Lease lease,
                     Reply<std::string> reply) = 0;
  // An absent key reads as empty.
  virtual void get(const std::string& key, Reply<std::string> reply) = 0;
  virtual void put(const std::string& key, const std::string& value, Reply<bool> reply) = 0;
  // The addresses of members that have not answered for some seconds, as far as calls have shown.
  virtual std::vector<std::string> silent_members() const { return {}; }
};

}  // namespace convoy
