#pragma once

#include <memory>
#include <vector>

#include "tools/player/edge_link.h"

namespace convoy::player {

// Joins two edges' streams at a handover's frame. First it checks that their schedules agree. Then
// it keeps the old edge's link, and holds back what the new edge sends, until that frame.
class Splice {
 public:
  using Early = std::variant<std::string, wire::EdgeMessage>;  // Frames, or news of their stream.

  explicit Splice(Context& context) : context_(context) {}

  void on_offer(Time now, const wire::Handover& offer);
  // The new edge's link is open. Returns when to ask for the frame.
  Duration on_open(Time now);
  bool schedules_agree(Time now, const wire::Admitted& admitted);
  // After they did not agree: there is time to ask the new edge again.
  bool may_ask_again(Time now) const;

  void begin(Time now, std::unique_ptr<EdgeLink> old_link, Frame boundary);
  // Null unless it has begun.
  EdgeLink* old_link() const { return old_link_.get(); }
  Frame boundary() const { return boundary_; }
  // Drops those of the old edge's frames that the new edge sends.
  void trim(wire::Frames& frames) const;
  // False if too many are waiting.
  bool hold_back(Early message);
  // Closes the old link, and returns what was held back.
  std::vector<Early> end();

 private:
  Context& context_;
  Time due_;  // When the old edge would deliver the offer's frame.
  Duration offers_delay_{};
  Time opened_at_;
  std::unique_ptr<EdgeLink> old_link_;
  Frame boundary_ = 0;
  int tries_ = 0;
  std::vector<Early> early_;
};

}  // namespace convoy::player
