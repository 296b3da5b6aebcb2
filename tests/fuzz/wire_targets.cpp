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
  constexpr std::size_t kLongestHeader = 14;
  using Outcome = net::FrameReader::Outcome;
  for (const auto side : {net::WebSocketSide::kClient, net::WebSocketSide::kServer}) {
    net::FrameReader reader(side, kLimit);
    std::string unused;
    for (const std::string_view piece : split_messages(input)) {
      unused += piece;
      auto result = reader.read(unused);
      while (result.outcome == Outcome::kMessage || result.outcome == Outcome::kFragment) {
        invariant(result.used > 0 && result.used <= unused.size(), "a frame lies within the input");
        invariant(std::string(result.payload).size() <= kLimit, "a message keeps to the limit");
        result = reader.read(unused.erase(0, result.used));
      }
      if (result.outcome == Outcome::kMalformed || result.outcome == Outcome::kTooLarge) break;
      invariant(unused.size() < kLongestHeader + kLimit, "little input waits for more");
    }
  }
}

// The fuzzer's inputs are short, so "~*" repeats what precedes it in its piece, often enough for a
// few bytes to pass any limit.
std::string stretched(std::string_view piece) {
  constexpr std::size_t kStretchedBytes = 12'000;
  std::string bytes;
  for (std::size_t mark = 0; (mark = piece.find("~*")) != piece.npos;) {
    const std::string_view part = piece.substr(0, mark);
    const std::size_t end = bytes.size() + kStretchedBytes;
    while (!part.empty() && bytes.size() < end) bytes += part;
    piece.remove_prefix(mark + 2);
  }
  return bytes.append(piece);
}

// As a socket would, in pieces, keeping what the parser has not used yet.
template <typename Parser>
bool parse_in_pieces(Parser& parser, std::string_view input) {
  std::string unused;
  for (const std::string_view piece : split_messages(input)) {
    unused += stretched(piece);
    for (std::size_t used = 1; used > 0 && !unused.empty(); unused.erase(0, used)) {
      used = parser.put(unused);
      if (parser.state() != net::ParseState::kIncomplete) {
        return parser.state() == net::ParseState::kDone;
      }
    }
    invariant(unused.size() <= net::kMaxHttpHeaderBytes, "little input waits for more");
  }
  return false;
}

void check_limit(const net::HttpFields& headers) {
  std::size_t bytes = 0;
  for (const auto& [name, value] : headers) bytes += name.size() + value.size();
  invariant(bytes <= net::kMaxHttpHeaderBytes, "headers keep to their limit");
}

void http(std::string_view input) {
  if (net::RequestParser parser; parse_in_pieces(parser, input)) {
    if (const auto request = parser.take_request()) {
      invariant(request->path.starts_with('/') && (request->path + '/').find("/../") == input.npos,
                "a path cannot climb");
      check_limit(request->headers);
      invariant(request->body.size() <= net::kMaxHttpRequestBodyBytes, "a body keeps to its limit");
      request->bearer_token();
      net::split_tokens(request->header("sec-websocket-protocol"));
    }
  }
  if (net::RequestParser parser(net::RequestParser::Body::kInParts);
      parse_in_pieces(parser, input)) {
    const std::size_t bytes = parser.take_body_part().size();
    invariant(bytes == parser.stated_length().value_or(bytes), "a body has its stated length");
  }
  if (net::ResponseParser parser; parse_in_pieces(parser, input)) {
    check_limit(parser.take_response().headers);
  }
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
