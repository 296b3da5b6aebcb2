#pragma once

#include <memory>
#include <vector>

#include "tools/player/edge_link.h"

namespace convoy::player {

// The connections on which a request was refused. They stay open, so that asking again costs a
// full edge no handshake, and silent, as the beats of thousands would fill its link.
class KeptLinks {
 public:
  EdgeLink* find(LinkId link) const;
  EdgeLink* newest() const { return links_.empty() ? nullptr : links_.back().get(); }

  void keep(std::unique_ptr<EdgeLink> link) { links_.push_back(std::move(link)); }
  // Null if none leads to that edge.
  std::unique_ptr<EdgeLink> take(const Address& edge);
  void close(LinkId link);
  void close_all() { links_.clear(); }

 private:
  std::vector<std::unique_ptr<EdgeLink>> links_;
};

}  // namespace convoy::player
