#pragma once

#include "roles/edge/viewers/viewer.h"

namespace convoy {

// Hears how each viewing goes. It decides nothing, and no viewer waits for it.
class ViewingObserver {
 public:
  virtual void on_play(Time now, const Viewer& viewer, const wire::Play& play) = 0;
  virtual void on_told(Time now, const Viewer& viewer, const wire::EdgeMessage& message) = 0;
  // Requires that the viewer has been admitted.
  virtual void on_seen(Time now, const Viewer& viewer, const wire::Seen& seen) = 0;
  virtual void on_close(LinkId link) = 0;

 protected:
  ~ViewingObserver() = default;
};

}  // namespace convoy
