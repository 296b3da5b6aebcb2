#pragma once

#include <optional>
#include <string>

#include "base/core/etcd.h"
#include "roles/director/roster.h"

namespace convoy {

// Keeps the roster's copy in etcd, for the next director: which nodes exist, which an operator
// has drained, and which have been sick. Live nodes tell the first two themselves, and show the
// third again, so a lost or old copy matters little.
class MemberRecord {
 public:
  static constexpr const char* kKey = "/convoy/v1/members";

  explicit MemberRecord(Etcd& etcd) : etcd_(etcd) {}

  // A new term has begun: the next copy read is merged into the roster, before any is written.
  void reset();
  void poll(Time now, Roster& roster);
  bool holds_order(const Roster::Entry& node) const;
  bool lacks(const NodeName& name) const;

 private:
  Etcd& etcd_;
  std::optional<std::string> stored_;  // What etcd holds, if known.
  Time next_call_{};
  Time next_check_{};
  bool merged_ = false;
  bool busy_ = false;
};

}  // namespace convoy
