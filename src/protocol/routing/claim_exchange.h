#pragma once

#include <map>
#include <vector>

#include "base/core/network.h"
#include "protocol/routing/cluster_map.h"
#include "protocol/routing/pass_claim.h"

namespace convoy {

namespace control {
class ToDirector;
class ToMember;
}  // namespace control

// An edge's claims on their way to the other edges, and theirs on their way here. The director
// passes them on. An edge that hears none tells each edge of its last map itself, and is told that
// edge's claims on the same link.
class ClaimExchange final : public LinkHandler {
 public:
  // `map` is the owner's, and must outlive this.
  ClaimExchange(Network& network, NodeName self, const ClusterMap& map)
      : network_(network), self_(std::move(self)), map_(map) {}

  // False if the next message is full.
  bool add(const PassClaim& claim, bool has_director);
  void add_to(control::ToDirector& message);
  void hear(Time now, const control::ToMember& message);
  std::vector<PassClaim> take(Time now);

  // For a link that another edge has opened. False if the message holds no claims.
  bool hear_caller(Time now, LinkId link, std::string_view message);
  Time poll(Time now, bool has_director);
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time now, LinkId link) override;

 private:
  bool read(Time now, std::string_view message);
  void dial_edges();
  Time hang_up_idle(Time now);

  Network& network_;
  NodeName self_;
  const ClusterMap& map_;
  std::size_t most_in_a_message_ = 0;
  std::vector<PassClaim> for_director_;
  std::vector<PassClaim> for_edges_;
  std::vector<PassClaim> heard_;
  std::map<Address, LinkId> dialled_;
  std::map<LinkId, Time> callers_;  // When each last spoke.
  Time told_edges_ = Time::min();
  Time wanted_until_ = Time::min();
};

}  // namespace convoy
