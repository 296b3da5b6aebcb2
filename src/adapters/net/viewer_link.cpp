#include "adapters/net/viewer_link.h"

#include <fmt/format.h>

#include <utility>

#include "adapters/crypto/crypto.h"
#include "adapters/net/http_codec.h"
#include "adapters/net/link.h"
#include "adapters/net/websocket_frames.h"
#include "base/core/prefetch.h"
#include "base/core/prefetching_handler.h"

namespace convoy::net {
namespace {

constexpr std::string_view kSubprotocol = "convoy.v1";
constexpr std::string_view kTokenPrefix = "token.";
constexpr int kSwitchingProtocols = 101;
// Handlers limit the rate of messages, but never see pings and fragments.
constexpr int kMaxUnseenFramesPerSecond = 200;
constexpr std::size_t kMaxBacklogForPongBytes = 64 << 10;

constexpr std::uint16_t kNormalClosure = 1000;
constexpr std::uint16_t kTryAgainLater = 1013;

struct Offence {
  std::string_view code;
  std::string_view message;
  std::uint16_t close_status;
  std::string_view reason;  // Of a refused token.
};

constexpr Offence kMalformed{"malformed", "This is not a valid WebSocket frame.", 1002};
constexpr Offence kTooLarge{"too_large", "A message may have 2048 bytes.", 1009};
constexpr Offence kFlooding{"flooding", "Too many pings or fragments.", 1008};

std::string accept_key(std::string_view client_key) {
  return crypto::base64(
      crypto::sha1(std::string(client_key) + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"));
}

class WebSocket : public Link {
 public:
  std::size_t on_bytes(Time now, std::span<char> bytes) override {
    using Outcome = FrameReader::Outcome;
    const FrameReader::Result frame = reader_.read(bytes);
    if (frame.outcome == Outcome::kMalformed) fail(now, kMalformed);
    if (frame.outcome == Outcome::kTooLarge) fail(now, kTooLarge);
    if (frame.used == 0) return 0;
    if (frame.opcode == Opcode::kText || frame.opcode == Opcode::kBinary) {
      const auto encoding = frame.opcode == Opcode::kText ? Encoding::kText : Encoding::kBinary;
      handler()->on_message(now, connection().id(), encoding, frame.payload);
    } else if (frame.opcode == Opcode::kClose) {
      finish();
      report_close(now);
    } else if (is_flooding(now)) {
      fail(now, kFlooding);
    } else if (frame.opcode == Opcode::kPing &&
               connection().backlog_bytes() < kMaxBacklogForPongBytes) {
      write_frame(Opcode::kPong, make_bytes(std::string(frame.payload)));
    }
    return frame.used;
  }

 protected:
  WebSocket(WebSocketSide side, std::size_t max_message_bytes, LinkHandler& handler)
      : Link(handler, kMaxViewerBacklogBytes), side_(side), reader_(side, max_message_bytes) {}

  void fail(Time now, const Offence& offence) {
    if (side_ == WebSocketSide::kServer) {
      const std::string reason =
          offence.reason.empty() ? "" : fmt::format(R"(,"reason":"{}")", offence.reason);
      write_frame(Opcode::kText,
                  make_bytes(fmt::format(R"({{"type":"error","code":"{}","message":"{}"{}}})",
                                         offence.code, offence.message, reason)));
    }
    finish_with(offence.close_status);
    report_close(now);
  }

  // The server closes first, so that a load generator's ports are free again at once.
  void finish_with(std::uint16_t status) {
    Prefix payload;
    payload.push_big_endian(status, 2);
    write_frame(Opcode::kClose, make_bytes(std::string(payload.view())));
    connection().finish(kCloseGrace, side_ == WebSocketSide::kServer ? FirstToClose::kThisEnd
                                                                     : FirstToClose::kPeer);
  }

 private:
  bool is_flooding(Time now) {
    if (now - second_start_ >= 1s) {
      second_start_ = now;
      unseen_frames_ = 0;
    }
    return ++unseen_frames_ > kMaxUnseenFramesPerSecond && side_ == WebSocketSide::kServer;
  }

  void write_frame(Opcode opcode, Bytes payload) {
    if (side_ == WebSocketSide::kClient) {
      connection().write(masked_frame(opcode, payload->joined(), crypto::random_bytes(4)));
      return;
    }
    // A slice keeps far more memory than its own bytes, and this viewer may never read again.
    if (connection().backlog_bytes() >= kLeastBytesUncopied)
      payload = make_bytes(payload->joined());
    const Prefix header = frame_header(opcode, payload->size());
    connection().write(header, std::move(payload));
  }

  void write_message(Encoding encoding, Bytes message) override {
    write_frame(encoding == Encoding::kText ? Opcode::kText : Opcode::kBinary, std::move(message));
  }

  void finish() override { finish_with(kNormalClosure); }

  WebSocketSide side_;
  int unseen_frames_ = 0;
  Time second_start_{};
  FrameReader reader_;
};

class AcceptedWebSocket final : public WebSocket {
 public:
  struct Handshake {
    std::string key;
    std::string token;
    std::string first_message;
    std::string zone;
  };

  AcceptedWebSocket(Handshake handshake, const ViewerLinkContext& context)
      : WebSocket(WebSocketSide::kServer, kMaxViewerMessageBytes, context.handler),
        handshake_(std::make_unique<Handshake>(std::move(handshake))),
        context_(context) {
    set_handler(nullptr);
  }

  // A browser hides the status of a failed handshake from the page, so even a bad token gets its
  // answer over the WebSocket.
  void on_start(Time now) override {
    const auto handshake = std::move(handshake_);
    connection().write(accept_handshake(handshake->key));
    open();
    TokenVerdict verdict = context_.check_token(handshake->token);
    if (const auto* fault = std::get_if<TokenFault>(&verdict)) {
      if (*fault == kCannotJudge) return finish_with(kTryAgainLater);
      ++context_.counters.rejected_peers;
      return fail(now, {"unauthorized", fault->message, 1008, fault->code});
    }
    if (handshake->first_message.size() > kMaxViewerMessageBytes) return fail(now, kTooLarge);
    connection().trust();
    set_handler(&context_.handler);
    std::get<Grant>(verdict).zone = handshake->zone;
    context_.handler.on_viewer(now, connection().id(), std::get<Grant>(verdict));
    if (handler() != nullptr && !handshake->first_message.empty()) {
      handler()->on_message(now, connection().id(), Encoding::kText, handshake->first_message);
    }
  }

 private:
  std::unique_ptr<Handshake> handshake_;
  const ViewerLinkContext& context_;
};

class DialledWebSocket final : public WebSocket {
 public:
  DialledWebSocket(const Address& edge, const std::string& token, const std::string& first_message,
                   LinkHandler& handler)
      : WebSocket(WebSocketSide::kClient, kMaxViewerBacklogBytes, handler),
        prefetching_(dynamic_cast<const PrefetchingHandler*>(&handler)) {
    const std::string key = crypto::base64(crypto::random_bytes(16));
    expected_accept_key_ = accept_key(key);
    const std::string query =
        first_message.empty() ? "" : "?first=" + percent_encode(first_message);
    // Behind a proxy, an edge's address ends in a path.
    const std::string host = edge.substr(0, edge.find('/'));
    request_ = format_request(
        "GET", edge.substr(host.size()).append(kWatchPath) + query,
        {{"Host", host},
         {"Upgrade", "websocket"},
         {"Connection", "Upgrade"},
         {"Sec-WebSocket-Version", "13"},
         {"Sec-WebSocket-Key", key},
         {"Sec-WebSocket-Protocol", fmt::format("{}, {}{}", kSubprotocol, kTokenPrefix, token)}},
        {});
  }

  void on_start(Time /*now*/) override { connection().write(std::move(request_)); }

  std::size_t on_bytes(Time now, std::span<char> bytes) override {
    if (is_open()) return WebSocket::on_bytes(now, bytes);
    const std::size_t used = parser_->put(bytes);
    if (parser_->state() == ParseState::kIncomplete) return used;
    if (parser_->state() != ParseState::kDone || !accepts(parser_->take_response())) {
      connection().abort("the WebSocket handshake was refused");
      return 0;
    }
    parser_.reset();
    open();
    if (handler() != nullptr) handler()->on_open(now, connection().id());
    return used;
  }

  bool prefetch(int depth) const override {
    if (handler() == nullptr || prefetching_ == nullptr) return false;
    depth == 0 ? fetch_early(prefetching_, kHandlersFirstBytes) : prefetching_->prefetch(depth - 1);
    return depth < PrefetchingHandler::kDepths;
  }

 private:
  static constexpr std::size_t kHandlersFirstBytes = 48;

  bool accepts(HttpResponse response) const {
    return response.status == kSwitchingProtocols &&
           response.headers["sec-websocket-accept"] == expected_accept_key_;
  }

  const PrefetchingHandler* prefetching_;  // The handler, if it is one.
  std::string request_;
  std::string expected_accept_key_;
  std::unique_ptr<ResponseParser> parser_ = std::make_unique<ResponseParser>();
};

}  // namespace

std::string accept_handshake(std::string_view client_key) {
  return fmt::format(
      "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
      "Sec-WebSocket-Accept: {}\r\nSec-WebSocket-Protocol: {}\r\n\r\n",
      accept_key(client_key), kSubprotocol);
}

std::variant<std::unique_ptr<Protocol>, HttpResponse> accept_viewer_link(
    const HttpRequest& request, const ViewerLinkContext& context) {
  AcceptedWebSocket::Handshake handshake{.key = std::string(request.header("sec-websocket-key")),
                                         .zone = request.zone};
  if (request.method != "GET" || !lists_token(request.header("upgrade"), "websocket") ||
      request.header("sec-websocket-version") != "13" || handshake.key.empty()) {
    HttpResponse refusal = text_response(426, "This path takes a WebSocket, version 13.");
    refusal.headers = {{"Upgrade", "websocket"}, {"Sec-WebSocket-Version", "13"}};
    return refusal;
  }
  const std::string_view offered = request.header("sec-websocket-protocol");
  if (!lists_token(offered, kSubprotocol)) {
    return text_response(400, "Offer the subprotocols convoy.v1 and token.JWT.");
  }
  for (const std::string_view name : split_tokens(offered)) {
    if (name.starts_with(kTokenPrefix)) handshake.token = name.substr(kTokenPrefix.size());
  }
  if (const auto first = request.query.find("first"); first != request.query.end()) {
    handshake.first_message = first->second;
  }
  return std::make_unique<AcceptedWebSocket>(std::move(handshake), context);
}

std::unique_ptr<Protocol> dial_viewer_link(const Address& edge, const std::string& token,
                                           const std::string& first_message, LinkHandler& handler) {
  return std::make_unique<DialledWebSocket>(edge, token, first_message, handler);
}

}  // namespace convoy::net
