#pragma once

#include <memory>

#include "adapters/net/http.h"
#include "base/core/types.h"

namespace convoy::studio {

// A request's body, which is read only as far as its handler asks.
class Body {
 public:
  virtual ~Body() = default;
  // Nothing if the client does not state it.
  virtual std::optional<std::uint64_t> length() const = 0;
  // Fewer bytes only where the body ends, or its connection breaks or falls silent.
  virtual std::string read(std::size_t most) = 0;
  // All of it has been read.
  virtual bool done() const = 0;
};

// HTTP for bodies of any length and handlers that block, with a thread for each connection. Pages
// of any origin may call it, as tokens travel in a header and never in a cookie.
class HttpServer {
 public:
  // It must not throw.
  using Handler = std::function<net::HttpResponse(const net::HttpRequest&, Body&)>;

  HttpServer(const Address& address, net::Tls tls, Handler handler);
  // Breaks the connections, and waits for their handlers.
  ~HttpServer();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace convoy::studio
