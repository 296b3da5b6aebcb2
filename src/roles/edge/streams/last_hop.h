#pragma once

#include <span>

#include "roles/edge/viewers/sender.h"

namespace convoy {

// Carries a stream's frames to its audience. Every frame that leaves an edge goes through here.
class LastHop {
 public:
  virtual ~LastHop() = default;
  // The stream's next frames, for all of its members who are in step with it. Each frame of a
  // stream comes here once at most, in order.
  virtual void send_in_step(Time now, const wire::OutgoingFrames& frames,
                            std::span<Viewer* const> viewers) = 0;
  // A lead-in, or frames that the others have had already.
  virtual void send_apart(Time now, const wire::OutgoingFrames& frames,
                          std::span<Viewer* const> viewers) = 0;
  // Its listeners would take a message that waits for lost.
  virtual bool multicasts(StreamId /*stream*/) const { return false; }
  // The viewer is owed the frames before `next`, and no more for now.
  virtual void leave(Viewer& /*viewer*/, Frame /*next*/) {}
  virtual void on_listen(Time /*now*/, Viewer& /*viewer*/, const wire::Listen& /*listen*/) {}
  virtual void on_repair(Time /*now*/, Viewer& /*viewer*/, const wire::Repair& /*request*/) {}
};

// One copy on each viewer's own connection.
class UnicastLastHop : public LastHop {
 public:
  explicit UnicastLastHop(Sender& sender) : sender_(sender) {}

  void send_in_step(Time now, const wire::OutgoingFrames& frames,
                    std::span<Viewer* const> viewers) override {
    send_apart(now, frames, viewers);
  }
  void send_apart(Time now, const wire::OutgoingFrames& frames,
                  std::span<Viewer* const> viewers) override;

 private:
  Sender& sender_;
};

// By multicast wherever that reaches, unless `multicast` is null.
std::unique_ptr<LastHop> make_last_hop(Sender& sender, MulticastSender* multicast);

}  // namespace convoy
