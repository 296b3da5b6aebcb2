#pragma once

#include "roles/edge/figures/viewing_observer.h"
#include "roles/edge/streams/pacer.h"
#include "roles/edge/viewers/rota.h"

namespace convoy {

// Sends to viewers, in order, and counts what is sent.
class Sender {
 public:
  Sender(Network& network, EdgeStats& stats, ViewingObserver* observer = nullptr)
      : network_(network), stats_(stats), observer_(observer), pacer_(network) {}

  EdgeStats& stats() { return stats_; }
  // Null if nobody listens.
  ViewingObserver* observer() const { return observer_; }
  Pacer& pacer() { return pacer_; }
  Rota& rota() { return rota_; }

  // Frames take their turn on the link. Text waits for nothing, and takes earlier frames along.
  void send(Time now, Viewer& viewer, Encoding encoding, const Bytes& message,
            Pacer::Priority priority = Pacer::Priority::kFrames);
  void tell(Time now, Viewer& viewer, const wire::EdgeMessage& message);
  // For news that can wait for a message of frames. On a crowded edge it shares the write of the
  // viewer's next frames, or of whatever else they are sent first.
  void tell_with_next(Time now, Viewer& viewer, const wire::EdgeMessage& message);
  void set_crowded(bool crowded) { crowded_ = crowded; }
  void tell_all(Time now, const std::vector<Viewer*>& viewers, const wire::EdgeMessage& message);

 private:
  Network& network_;
  EdgeStats& stats_;
  ViewingObserver* observer_;
  bool crowded_ = false;
  Pacer pacer_;
  Rota rota_;
};

}  // namespace convoy
