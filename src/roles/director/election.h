#pragma once

#include <optional>
#include <string>

#include "base/core/etcd.h"

namespace convoy {

// Holds one key in etcd under a lease. The holder stays elected until etcd names somebody else: a
// lost lease or a silent etcd only makes it claim the key again.
class Election {
 public:
  static constexpr const char* kKey = "/convoy/v1/director";

  // No other process may stand under `name`.
  Election(Etcd& etcd, std::string name) : etcd_(etcd), name_(std::move(name)) {}

  // `standing` says whether to seek the key and keep it. Call it every 100 ms or so.
  void poll(Time now, bool standing);

  // Until etcd names it again.
  void resign() { elected_ = false; }

  bool elected() const { return elected_; }
  // Whether the last call to etcd was answered.
  bool etcd_answers() const { return etcd_answers_; }

 private:
  void grant();
  void renew(Etcd::Lease lease);
  void claim(Etcd::Lease lease);
  void finish(bool answered);

  Etcd& etcd_;
  std::string name_;
  std::optional<Etcd::Lease> lease_;
  Time next_round_{};
  bool busy_ = false;
  bool elected_ = false;
  bool etcd_answers_ = true;
};

}  // namespace convoy
