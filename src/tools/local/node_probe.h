#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>

#include "base/config/config.h"

namespace convoy::local {

// Asks the nodes that a config lists about themselves. Every call blocks, for a second at most.
// Members of etcd count as nodes here: their role is "etcd", and they are named etcd-1, etcd-2...
class NodeProbe {
 public:
  // `config` must outlive it.
  explicit NodeProbe(const Config& config) : config_(config) {}

  std::vector<std::string> names() const;
  std::vector<std::string> names(std::string_view role) const;
  bool is_ready(const std::string& name) const;
  // It is drained, or its library is not the cluster's.
  bool awaits_operator(const std::string& name) const;
  // What a node that answers, and is not ready, gives as the reason.
  std::optional<std::string> obstacle(const std::string& name) const;
  // It is a replica whose disk an earlier release wrote.
  bool awaits_format(const std::string& name) const;
  // Absent if the node does not answer. Its `load` is viewers, streams or requests by role, and for
  // directors and etcd 1 for the leader.
  std::optional<nlohmann::json> stats(const std::string& name) const;
  // Throws std::runtime_error if no node of the role answers.
  std::string busiest(std::string_view role, const std::set<std::string>& except = {}) const;
  Address address_of(const std::string& name) const;

 private:
  const Config& config_;
};

// A read-only token for the admin ports that lasts for `lifetime`.
std::string issue_admin_token(const Config& config, std::chrono::seconds lifetime);

}  // namespace convoy::local
