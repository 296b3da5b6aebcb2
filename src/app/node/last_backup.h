#pragma once

#include "base/core/etcd.h"
#include "base/core/network.h"

namespace convoy::node {

// When the positions were last backed up. Directors share it through etcd. If that loses it, the
// worst is an alert too many. It must outlive etcd's pending replies.
class LastBackup final : public Actor {
 public:
  explicit LastBackup(Etcd& etcd) : etcd_(etcd) {}

  void note(std::int64_t unix_seconds);
  // 0 if none is known.
  std::int64_t unix_seconds() const { return known_; }
  Time poll(Time now) override;

 private:
  Etcd& etcd_;
  std::int64_t known_ = 0;
  std::int64_t stored_ = 0;
  Time next_call_{};
};

}  // namespace convoy::node
