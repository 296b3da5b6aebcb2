#pragma once

#include <map>

#include "roles/edge/admission.h"
#include "roles/edge/entitlements.h"
#include "roles/edge/handovers.h"

namespace convoy {

// Gives up viewers whom this edge can no longer serve, the newest first, so that the rest play on.
class Shedding {
 public:
  using Viewers = std::map<LinkId, Viewer>;

  Shedding(const Network& network, Viewers& viewers, Admission& admission,
           Entitlements& entitlements, StreamTable& table, Plays& plays, Handovers& handovers,
           Random& random)
      : network_(network),
        viewers_(viewers),
        admission_(admission),
        entitlements_(entitlements),
        table_(table),
        plays_(plays),
        handovers_(handovers),
        random_(random) {}

  Time poll(Time now);

 private:
  std::vector<Viewer*> choose_newest(const Room::Load& overload);
  void shed(Time now);
  void let_go(Time now, Viewer& viewer, Shortage short_of);
  void free_slots_of_unreachable(Time now);

  const Network& network_;
  Viewers& viewers_;
  Admission& admission_;
  Entitlements& entitlements_;
  StreamTable& table_;
  Plays& plays_;
  Handovers& handovers_;
  Random& random_;
  Time began_ = kNever;  // The present shedding.
  Time next_shed_ = kNever;
  Time next_look_;
  Time next_sweep_;
};

}  // namespace convoy
