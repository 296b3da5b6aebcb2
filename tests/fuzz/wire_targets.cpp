#include "adapters/auth/tokens.h"
#include "adapters/net/http_codec.h"
#include "adapters/net/websocket_frames.h"
#include "base/core/invariant.h"
#include "base/core/synthetic_library.h"
#include "fuzz/target.h"
#include "protocol/routing/control_link.h"
#include "protocol/routing/router.h"
#include "protocol/wire/viewer_messages.h"

// Parsers of what arrives over the network, one message at a time.

namespace convoy::fuzz {
namespace {

void viewer_messages(std::string_view input) {
  const auto decoded = wire::decode_player_message(input);
  if (const auto* message = std::get_if<wire::PlayerMessage>(&decoded)) {
    const std::string text = wire::encode(*message);
    const auto again = std::get<wire::PlayerMessage>(wire::decode_player_message(text));
    invariant(wire::encode(again) == text, "a player's message survives a round trip");
  } else {
    const wire::EdgeMessage answer = std::get<wire::Error>(decoded);
    invariant(wire::decode_edge_message(wire::encode(answer)).has_value(), "an error can be sent");
  }
  if (const auto message = wire::decode_edge_message(input)) {
    const std::string text = wire::encode(*message);
    const auto again = wire::decode_edge_message(text);
    invariant(again && wire::encode(*again) == text, "an edge's message survives a round trip");
    if (const auto* route = std::get_if<wire::Route>(&*message)) route->edges_for(12'345, 7s);
  }
  if (wire::Frames frames; wire::decode_frames(input, frames)) {
    wire::Frames again;
    const std::string binary = wire::encode(frames);
    invariant(wire::decode_frames(binary, again) && again.payloads == frames.payloads,
              "frames survive a round trip");
  }
}

void websocket(std::string_view input) {
  constexpr std::size_t kLimit = 200;
  using Outcome = net::FrameReader::Outcome;
  for (const auto side : {net::WebSocketSide::kClient, net::WebSocketSide::kServer}) {
    net::FrameReader reader(side, kLimit);
    std::vector<char> bytes(input.begin(), input.end());
    for (std::span<char> rest = bytes;;) {
      const auto result = reader.read(rest);
      if (result.outcome != Outcome::kMessage && result.outcome != Outcome::kFragment) break;
      invariant(result.used > 0 && result.used <= rest.size(), "a frame lies within the input");
      invariant(std::string(result.payload).size() <= kLimit, "a message keeps to the limit");
      rest = rest.subspan(result.used);
    }
  }
}

// As a socket would, in pieces, keeping what the parser has not used yet.
template <typename Parser>
bool parse_in_pieces(Parser& parser, std::string_view input) {
  std::string unused;
  for (const std::string_view piece : split_messages(input)) {
    if (parser.state() != net::ParseState::kIncomplete) break;
    unused.append(piece);
    unused.erase(0, parser.put(unused));
  }
  return parser.state() == net::ParseState::kDone;
}

void http(std::string_view input) {
  if (net::RequestParser parser; parse_in_pieces(parser, input)) {
    if (const auto request = parser.take_request()) {
      invariant(request->path.starts_with('/') && (request->path + '/').find("/../") == input.npos,
                "a path cannot climb");
      request->bearer_token();
      net::split_tokens(request->header("sec-websocket-protocol"));
    }
  }
  if (net::ResponseParser parser; parse_in_pieces(parser, input)) parser.take_response();
  net::parse_address(input);
  net::parse_http_url(input);
}

void token(std::string_view input) {
  static const auth::TokenKeys keys = auth::TokenKeys::generate();
  invariant(std::holds_alternative<TokenFault>(keys.verify_viewer(input, {})) &&
                std::holds_alternative<TokenFault>(keys.verify_admin(input, {})),
            "no token verifies without the key");
}

void use_map(const ClusterMap& map) {
  const Router router(map);
  for (const auto& [group, placement] : map.placements) {
    router.route_for_page("s", 100h, group, placement.frames, 0);
    router.route_for_edge({.name = "a", .address = "a:1"}, 100h, group, placement.frames);
    router.better_edge("a", 100h, group, placement.frames, 5000);
  }
  map_to_json(map, 1s);
}

void cluster_map(std::string_view input) {
  if (const auto published = map_from_json(input)) use_map(published->map);
  if (control::Map message; message.ParseFromString(std::string(input))) {
    if (const auto map = control::decode(message)) use_map(*map);
  }
  if (control::Report message; message.ParseFromString(std::string(input)))
    control::decode(message);
}

const Target targets[]{{"viewer_messages", viewer_messages},
                       {"websocket", websocket},
                       {"http", http},
                       {"token", token},
                       {"cluster_map", cluster_map}};

}  // namespace
}  // namespace convoy::fuzz
