#pragma once

#include <map>

#include "protocol/routing/edge_directory.h"
#include "roles/edge/viewers/sender.h"

namespace convoy {

// Keeps viewers' routes fresh. A small route is announced in the next sweep over the viewers, which
// takes a second. A rushed lecture's route is large and changes often, so its streams take turns:
// the larger it is, the more sweeps it is spread over. A stream's viewers hear at once, as
// they must choose the same successor.
class RouteNotices {
 public:
  RouteNotices(const EdgeDirectory& directory, Sender& sender)
      : directory_(directory), sender_(sender) {}

  // For an admitted viewer. Call it at admission, and once in each sweep.
  void send_if_owed(Time now, Viewer& viewer);
  void begin_sweep();

 private:
  struct Notice {
    std::uint64_t last_sweep = 0;
    std::uint64_t revision_at_sweep = 0;  // When that sweep first came to this group.
    Bytes text;
    std::uint64_t revision = 0;
    Time text_expires;
    std::uint64_t sweeps = 1;  // Fixed for a revision, though its text varies with the clock.
  };

  void write(Time now, const Viewer& viewer, Notice& notice) const;
  bool is_due(const Viewer& viewer, std::uint64_t known, const Notice& notice) const;

  const EdgeDirectory& directory_;
  Sender& sender_;
  std::map<RouteKey, Notice> notices_;
  std::uint64_t sweep_ = 1;
};

}  // namespace convoy
