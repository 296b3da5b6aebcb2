#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/grant.h"
#include "base/core/time.h"
#include "base/core/types.h"

// The boundary between decisions and the world. Real sockets (src/adapters/net) and the simulated
// network (tests/support/world) both implement it, so both run the same decision code. All calls on
// one Network and its handlers happen on one thread, and a Network never calls a handler from
// inside one of its own methods.

namespace convoy {

// An ordered, reliable, two-way channel of whole messages. Never 0 and never reused.
using LinkId = std::uint64_t;

// Viewer links (WebSocket) carry both kinds. Links between nodes carry binary alone.
enum class Encoding : std::uint8_t { kBinary, kText };

// After the address of an HTTP port, it makes an address for Network::dial_node.
inline constexpr std::string_view kNodeLinkPath = "/v1/link";

// What TCP knows about one link's path. Counts rise from the link's start.
struct PathState {
  // Passed to send and not yet acknowledged, with their framing. 0 means that all has arrived.
  std::size_t undelivered_bytes = 0;
  Duration since_last_acknowledgement{};  // As coarse as the kernel's tick: 1 to 10 ms.
  Duration round_trip{};                  // Smoothed.
  Duration least_round_trip{};
  std::uint64_t acknowledged_bytes = 0;
  std::uint64_t packets_sent = 0;
  std::uint64_t packets_resent = 0;
  // Time with data that the peer's window had no room for. That is its reader, not the path.
  Duration held_by_peer{};
};

class LinkHandler {
 public:
  virtual ~LinkHandler() = default;
  // A dialled link is established, or an authenticated node's link is accepted.
  virtual void on_open(Time /*now*/, LinkId /*link*/) {}
  virtual void on_message(Time now, LinkId link, Encoding encoding, std::string_view message) = 0;
  // The dial failed, the other side closed, or the backlog passed its limit. Not called after
  // Network::close. A silent peer raises no event: handlers keep their own deadlines.
  virtual void on_close(Time now, LinkId link) = 0;
};

class ViewerLinkHandler : public LinkHandler {
 public:
  // Takes the place of on_open. A request that rode on the handshake follows as a text message.
  virtual void on_viewer(Time now, LinkId link, const Grant& grant) = 0;
};

// For a link that brings video. It may keep any part of a message.
class VideoLinkHandler : public LinkHandler {
 public:
  virtual void on_video(Time now, LinkId link, const Slice& message) = 0;
  void on_message(Time now, LinkId link, Encoding /*encoding*/, std::string_view message) final {
    on_video(now, link, Slice(std::string(message)));
  }
};

class Network {
 public:
  virtual ~Network() = default;
  virtual LinkId dial_node(const Address& address, LinkHandler& handler) = 0;
  // The same, but nothing that arrives need be copied.
  virtual LinkId dial_for_video(const Address& address, VideoLinkHandler& handler) {
    return dial_node(address, handler);
  }
  // `first_message` rides on the WebSocket handshake.
  virtual LinkId dial_edge(const Address& address, const std::string& token,
                           const std::string& first_message, LinkHandler& handler) = 0;
  // Never blocks. Queues on a link that is still opening, and ignores one that is gone.
  virtual void send(LinkId link, Encoding encoding, Bytes message) = 0;
  // Only a hint that these are about to be sent something, so that their memory is fetched
  // together.
  virtual void expect_sends(std::span<const LinkId> /*links*/) const {}
  // Only a hint that somebody waits for what will arrive next, so it should not be gathered long.
  virtual void hurry() {}
  // Bytes passed to send that the operating system has not taken yet.
  virtual std::size_t backlog_bytes(LinkId link) const = 0;
  // Delivers what is queued if the other side reads it soon, then closes.
  virtual void close(LinkId link) = 0;
  // Closes at once, and may lose what is queued. A peer whose acknowledgements no longer arrive
  // still learns of it, where a close would wait behind the unacknowledged bytes.
  virtual void reset(LinkId link) { close(link); }
  // What had arrived by this time has been delivered. It lags `now` in a process that is behind
  // with its reading or has just been paused, so a peer's silence is counted up to it.
  virtual Time read_until(Time now) const { return now; }
  // Costs a system call. Nothing for a link that is not open, or on a network that cannot tell.
  virtual std::optional<PathState> path(LinkId /*link*/) const { return std::nullopt; }
  // The peer's IP address as text, under the same terms.
  virtual std::string peer_host(LinkId /*link*/) const { return {}; }
};

// Anything with deadlines.
class Actor {
 public:
  virtual ~Actor() = default;
  // Does what is due and returns when it next has work. Also called after every batch of link
  // events, so it must be cheap when nothing is due.
  virtual Time poll(Time now) = 0;
};

}  // namespace convoy
