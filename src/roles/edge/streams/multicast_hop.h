#pragma once

#include <deque>
#include <unordered_map>

#include "base/core/multicast.h"
#include "roles/edge/streams/last_hop.h"

namespace convoy {

// Sends a shared stream once for all who hear its channel, and a copy each to the rest.
// docs/multicast.md has the exchange.
class MulticastLastHop final : public LastHop {
 public:
  MulticastLastHop(Sender& sender, MulticastSender& network)
      : sender_(sender), network_(network), unicast_(sender) {}

  void send_in_step(Time now, const wire::OutgoingFrames& frames,
                    std::span<Viewer* const> viewers) override;
  void send_apart(Time now, const wire::OutgoingFrames& frames,
                  std::span<Viewer* const> viewers) override;
  bool multicasts(StreamId stream) const override { return open_.contains(stream); }
  void leave(Viewer& viewer, Frame next) override;
  void on_listen(Time now, Viewer& viewer, const wire::Listen& listen) override;
  void on_repair(Time now, Viewer& viewer, const wire::Repair& request) override;

 private:
  struct Sent {
    Time at;
    Frame first;
    Frame end;
    std::size_t payload_bytes;
    std::string message;
    int requests = 0;
    Time repeated = Time::min();
  };
  // One stream's channel. It is closed when its last listener leaves, and never opened again.
  struct Outlet {
    Channel channel;
    StreamId stream = 0;
    std::size_t listeners = 0;  // Those who hear it, or have been offered it.
    std::deque<Sent> history;
  };

  Outlet* outlet_for(Time now, StreamId stream, std::span<Viewer* const> viewers);
  // Offers or withdraws the channel as needed. Returns whether it alone carries these frames.
  bool listens(Time now, Viewer& viewer, Outlet& outlet, const wire::OutgoingFrames& frames);
  void fall_back(Viewer& viewer, Frame next, Time until);
  void repair(Time now, Viewer& viewer, Outlet& outlet, Sent& sent);
  void send(const Outlet& outlet, const Sent& sent);
  void release(Outlet& outlet);
  void forget_closed(Time now);

  Sender& sender_;
  MulticastSender& network_;
  UnicastLastHop unicast_;
  std::unordered_map<std::uint64_t, Outlet> outlets_;  // By channel.
  std::unordered_map<StreamId, Outlet*> open_;
  std::deque<std::uint64_t> closed_;
  std::vector<Viewer*> deaf_;  // Reused, to keep its memory.
};

}  // namespace convoy
