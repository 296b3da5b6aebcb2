#pragma once

#include <vector>

#include "base/core/network.h"
#include "protocol/routing/cluster_map.h"

namespace convoy {

// Without etcd, a director that was replaced while it was frozen or cut off would never learn it.
// So it calls the directors, and hears how many members each elected one has.
class RivalWatch : public LinkHandler {
 public:
  RivalWatch(Network& network, std::vector<Address> directors, NodeName self)
      : network_(network), directors_(std::move(directors)), self_(std::move(self)) {}

  // Returns the most members that another elected director has stated since the last call.
  std::size_t poll(Time now, bool watching);

  void on_open(Time /*now*/, LinkId /*link*/) override {}
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time now, LinkId link) override;

 private:
  Network& network_;
  std::vector<Address> directors_;
  NodeName self_;
  std::vector<LinkId> calls_;
  Time next_round_{};
  std::size_t most_members_ = 0;
};

}  // namespace convoy
