#pragma once

#include <memory>
#include <vector>

#include "tools/player/edge_link.h"

namespace convoy::player {

// The connections on which nothing is being asked, so that asking will cost no handshake: those on
// which a request was refused, and a standby. They are silent, as the beats of thousands would fill
// an edge's link.
class KeptLinks {
 public:
  EdgeLink* find(LinkId link) const;
  bool leads_to(const Address& edge) const;
  EdgeLink* newest_refuser() const { return refusers_.empty() ? nullptr : refusers_.back().get(); }

  void keep(std::unique_ptr<EdgeLink> refuser) { refusers_.push_back(std::move(refuser)); }
  // Has the standby lead to that edge, or beats on it if it does. An edge that has closed one is
  // left alone until `on_admitted`.
  void stand_by(Context& context, Time now, const Address& edge, LectureId lecture);
  void on_admitted();
  // Null if none leads to that edge. A standby that is still being dialled then makes way.
  std::unique_ptr<EdgeLink> take(const Address& edge);
  void close(LinkId link);
  void close_refusers() { refusers_.clear(); }
  // Returns it, or null if the standby leads elsewhere.
  EdgeLink* keep_only_standby_to(const Address& edge);

 private:
  std::vector<std::unique_ptr<EdgeLink>> refusers_;
  std::unique_ptr<EdgeLink> standby_;
  Address closed_standby_;
};

}  // namespace convoy::player
