#pragma once

#include "adapters/net/connection.h"
#include "adapters/net/http.h"
#include "adapters/net/throttled_log.h"
#include "adapters/net/viewer_link.h"

namespace convoy::net {

// Shared by the sessions of one port.
struct HttpServerContext {
  HttpHandler handler;
  std::optional<ViewerLinkContext> viewers;
  // Makes a link between nodes of a connection that asks for one. May be empty.
  std::function<void(Connection&)> accept_node;
  ThrottledLog log;
  // As EventLoop::post_errand, for the loop that serves the sessions.
  std::function<void(std::function<void()>)> post_errand;
};

// Calls the handler, and answers an exception with status 500.
void answer(const HttpHandler& handler, const HttpRequest& request, const HttpReply& reply,
            ThrottledLog& log);

std::unique_ptr<Protocol> make_http_server_session(HttpServerContext& context);

struct HttpExchange {
  std::string request;
  bool is_head = false;
  bool keeps_connection = false;  // After the answer, for one more `timeout`.
  Duration timeout{};
  std::function<void(HttpResult)> done;  // Is called once.
};

std::unique_ptr<Protocol> make_http_client_session(HttpExchange exchange);
// Takes the exchange only if that is a client's session whose connection is kept and idle.
bool ask_again(Protocol& session, HttpExchange& exchange);

}  // namespace convoy::net
