#pragma once

#include <variant>

#include "adapters/net/connection.h"
#include "adapters/net/http.h"

// Both ends of the WebSocket between a player and an edge. See docs/protocol.md.

namespace convoy::net {

inline constexpr std::string_view kWatchPath = "/v1/watch";

// Shared by the links of one port.
struct ViewerLinkContext {
  TokenCheck check_token;
  ViewerLinkHandler& handler;
  LoopCounters& counters;
  ZoneFinder find_zone;
};

// The HTTP answer that opens a WebSocket.
std::string accept_handshake(std::string_view client_key);

// The protocol that takes the connection over, or the answer to a request that is no handshake.
std::variant<std::unique_ptr<Protocol>, HttpResponse> accept_viewer_link(
    const HttpRequest& request, const ViewerLinkContext& context);

std::unique_ptr<Protocol> dial_viewer_link(const Address& edge, const std::string& token,
                                           const std::string& first_message, LinkHandler& handler);

}  // namespace convoy::net
