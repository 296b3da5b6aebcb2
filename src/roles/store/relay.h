#pragma once

#include <functional>
#include <map>

#include "base/core/network.h"

namespace convoy::store {

// A link's first message, which asks a relay to join it to that replica, and the relay's answer
// once it has. No protocol buffer begins with a zero.
Bytes relay_request(const Address& replica);
bool is_relay_opened(std::string_view message);

// Passes messages between an edge and a replica that the edge cannot reach. It understands none of
// them, so to the store it is only a longer path. Listen for nodes with it, and add it as an actor.
class Relay final : public LinkHandler, public Actor {
 public:
  // `owner` gets every link, until one asks for a replica. `disown` must then make it forget that.
  Relay(Network& network, LinkHandler& owner, std::function<void(LinkId)> disown = nullptr)
      : network_(network), owner_(owner), disown_(std::move(disown)) {}

  void on_open(Time now, LinkId link) override;
  void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) override;
  void on_close(Time now, LinkId link) override;
  Time poll(Time now) override;

 private:
  struct End {
    LinkId other = 0;
    Time heard;
  };

  void close_both(LinkId link);

  Network& network_;
  LinkHandler& owner_;
  std::function<void(LinkId)> disown_;
  std::map<LinkId, End> ends_;
  Time next_check_{};
};

}  // namespace convoy::store
