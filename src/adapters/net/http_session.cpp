#include "adapters/net/http_session.h"

#include <utility>

#include "adapters/net/http_codec.h"

namespace convoy::net {
namespace {

// No answer depends on cookies, so asking is harmless: the answer itself says who may read it.
HttpResponse preflight_response() {
  return {.headers = {{"Access-Control-Allow-Methods", "GET"},
                      {"Access-Control-Allow-Headers", "Authorization, Range"},
                      {"Access-Control-Max-Age", "7200"}},
          .allow_any_origin = true};
}

class ServerSession final : public Protocol {
 public:
  explicit ServerSession(HttpServerContext& context) : context_(context) {}

  std::size_t on_bytes(Time /*now*/, std::span<char> bytes) override {
    // A client that asks before it has the last answer gets that one, and must connect again.
    if (owes_answer()) {
      keep_alive_ = false;
      if (!awaited_) connection().finish(kExchangeTimeout, FirstToClose::kThisEnd);
      return bytes.size();
    }
    if (!parser_) parser_.emplace();
    const std::size_t used = parser_->put(bytes);
    const ParseState state = parser_->state();
    if (state == ParseState::kIncomplete) return used;
    auto request = state == ParseState::kDone ? parser_->take_request() : std::nullopt;
    keep_alive_ = request && parser_->keep_alive();
    head_only_ = request && request->method == "HEAD";
    parser_.reset();
    if (request) {
      serve(*request);
    } else if (state == ParseState::kTooLarge) {
      respond(text_response(413, "A request may have 16 KiB of headers and 64 KiB of body."));
    } else {
      respond(text_response(400, "This is not a valid HTTP request."));
    }
    return used;
  }

  bool owes_answer() const override { return awaited_ || connection().backlog_bytes() > 0; }

  void on_written() override {
    if (std::exchange(part_unwritten_, false)) ask_for_part();
  }

 private:
  void serve(HttpRequest& request) {
    if (context_.viewers && context_.viewers->find_zone)
      request.zone = context_.viewers->find_zone(request, connection().peer());
    if (context_.viewers && request.path == kWatchPath) return upgrade(request, *context_.viewers);
    if (context_.accept_node && request.path == kNodeLinkPath)
      return context_.accept_node(connection());
    if (request.method == "OPTIONS" && request.headers.contains("access-control-request-method")) {
      return respond(preflight_response());
    }
    if (!context_.handler) return respond(text_response(404, "Not found."));
    if (head_only_) request.method = "GET";
    request.is_confidential = connection().is_confidential();
    connection().set_timeout(kExchangeTimeout);
    awaited_ = std::make_shared<ServerSession*>(this);
    const HttpReply reply = [awaited = std::weak_ptr(awaited_)](HttpResponse response) {
      if (const auto session = awaited.lock()) (*session)->respond(std::move(response));
    };
    answer(context_.handler, request, reply, context_.log);
  }

  void upgrade(const HttpRequest& request, const ViewerLinkContext& viewers) {
    auto outcome = accept_viewer_link(request, viewers);
    if (auto* refusal = std::get_if<HttpResponse>(&outcome)) return respond(std::move(*refusal));
    connection().switch_to(std::get<0>(std::move(outcome)), viewers.counters.viewers);
  }

  void respond(HttpResponse response) {
    awaited_.reset();
    connection().write(format_response_head(response, keep_alive_));
    auto body = std::make_shared<Parcel>(std::move(response.body));
    if (response.shared_body) body->append(Slice(response.shared_body, *response.shared_body));
    if (!head_only_) connection().write({}, std::move(body));
    if (head_only_ || !response.stream || response.stream->size() == 0) return end_exchange();
    stream_ = std::move(response.stream);
    stream_bytes_left_ = stream_->size();
    awaited_ = std::make_shared<ServerSession*>(this);
    ask_for_part();
  }

  void ask_for_part() {
    stream_->next([&post = context_.post_errand, awaited = std::weak_ptr(awaited_)](Slice part) {
      post([awaited, part = std::move(part)] {
        if (const auto session = awaited.lock()) (*session)->write_part(part);
      });
    });
  }

  void write_part(const Slice& part) {
    if (part.size() == 0) return connection().abort("its answer broke off");
    stream_bytes_left_ -= part.size();
    part_unwritten_ = stream_bytes_left_ > 0;
    auto bytes = std::make_shared<Parcel>();
    bytes->append(part);
    connection().write({}, std::move(bytes));
    stream_bytes_left_ > 0 ? connection().set_timeout(kExchangeTimeout) : end_exchange();
  }

  void end_exchange() {
    awaited_.reset();
    stream_.reset();
    if (keep_alive_) {
      connection().set_timeout(kExchangeTimeout);
    } else {
      connection().finish(kExchangeTimeout, FirstToClose::kThisEnd);
    }
  }

  HttpServerContext& context_;
  std::optional<RequestParser> parser_;
  std::shared_ptr<ServerSession*> awaited_;  // Lives while a handler or a stream owes bytes.
  std::shared_ptr<HttpStream> stream_;
  std::uint64_t stream_bytes_left_ = 0;
  bool part_unwritten_ = false;
  bool keep_alive_ = false;
  bool head_only_ = false;
};

class ClientSession final : public Protocol {
 public:
  explicit ClientSession(HttpExchange exchange) { prepare(std::move(exchange)); }

  bool idle() const { return exchange_.keeps_connection && !exchange_.done; }

  void ask_again(HttpExchange exchange) {
    prepare(std::move(exchange));
    connection().set_timeout(exchange_.timeout);
    connection().write(std::move(exchange_.request));
  }

  void on_start(Time /*now*/) override { connection().write(std::move(exchange_.request)); }

  std::size_t on_bytes(Time /*now*/, std::span<char> bytes) override {
    const std::size_t used = idle() ? 0 : parser_->put(bytes);
    if (!idle() && parser_->state() == ParseState::kDone) {
      exchange_.keeps_connection ? connection().set_timeout(exchange_.timeout)
                                 : connection().finish(1s, FirstToClose::kPeer);
      std::exchange(exchange_.done, nullptr)({parser_->take_response()});
    } else if (parser_->state() != ParseState::kIncomplete) {
      connection().abort("the answer is not valid HTTP, or is too large");
    }
    return used;
  }

  void on_end(Time /*now*/, std::string_view failure) override {
    exchange_.keeps_connection = false;
    if (!exchange_.done) return;
    if (failure.empty()) parser_->put_end_of_stream();
    if (parser_->state() == ParseState::kDone) return exchange_.done({parser_->take_response()});
    exchange_.done(
        {.error = connection().peer() + ": " +
                  std::string(failure.empty() ? "closed before it had answered" : failure)});
  }

 private:
  void prepare(HttpExchange exchange) {
    exchange_ = std::move(exchange);
    parser_.emplace(exchange_.is_head);
  }

  HttpExchange exchange_;
  std::optional<ResponseParser> parser_;
};

}  // namespace

void answer(const HttpHandler& handler, const HttpRequest& request, const HttpReply& reply,
            ThrottledLog& log) {
  try {
    handler(request, reply);
  } catch (const std::exception& error) {
    log.warn(EventLoop::now(), "could not answer " + request.path + ": " + error.what());
    reply(text_response(500, "The server failed. Its log says why."));
  }
}

std::unique_ptr<Protocol> make_http_server_session(HttpServerContext& context) {
  return std::make_unique<ServerSession>(context);
}

std::unique_ptr<Protocol> make_http_client_session(HttpExchange exchange) {
  return std::make_unique<ClientSession>(std::move(exchange));
}

bool ask_again(Protocol& session, HttpExchange& exchange) {
  auto* client = dynamic_cast<ClientSession*>(&session);
  if (client == nullptr || !client->idle()) return false;
  client->ask_again(std::move(exchange));
  return true;
}

}  // namespace convoy::net
