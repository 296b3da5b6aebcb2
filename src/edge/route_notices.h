#pragma once

#include <map>

#include "edge/viewer.h"
#include "routing/edge_directory.h"

namespace convoy {

// Keeps viewers' routes fresh. A rushed lecture's route is large and changes often, so changes are
// announced seldom, and to a few streams at a time. A stream's viewers hear together, as they must
// choose the same successor.
class RouteNotices {
 public:
  RouteNotices(const EdgeDirectory& directory, Outbox& outbox)
      : directory_(directory), outbox_(outbox) {}

  // For an admitted viewer. Call it at admission, and once a second.
  void send_if_owed(Time now, Viewer& viewer);
  void forget_unused(Time now);

 private:
  struct Notice {
    Time used;
    Bytes text;
    std::uint64_t text_revision = 0;
    Time text_expires;
  };

  const EdgeDirectory& directory_;
  Outbox& outbox_;
  std::map<GroupKey, Notice> notices_;
};

}  // namespace convoy
