#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "adapters/net/tls.h"
#include "base/core/bytes.h"
#include "base/core/time.h"

namespace convoy::net {

inline constexpr std::size_t kMaxHttpHeaderBytes = 16 << 10;
inline constexpr std::size_t kMaxHttpRequestBodyBytes = 64 << 10;
inline constexpr std::size_t kMaxHttpResponseBodyBytes = 256 << 20;

// Received header names are in lower case.
using HttpFields = std::map<std::string, std::string, std::less<>>;

struct HttpRequest {
  std::string method;
  std::string path;  // Decoded. Starts with "/", and has no ".." segment or control character.
  HttpFields query;  // Decoded.
  HttpFields headers;
  std::string body;
  // It came over TLS, or from a loopback address.
  bool is_confidential = false;
  std::string zone;  // As its port's ZoneFinder says.

  // Empty if absent.
  std::string_view header(std::string_view lower_case_name) const;
  std::string_view bearer_token() const;
};

// The zone from which a request comes, given its peer's IP address, or an empty string.
using ZoneFinder = std::function<std::string(const HttpRequest&, const std::string& peer)>;

// A body that is made as the client takes it.
class HttpStream {
 public:
  // Any thread may call it. With no bytes it cuts the connection off.
  using Deliver = std::function<void(Slice)>;

  virtual ~HttpStream() = default;
  virtual std::uint64_t size() const = 0;
  // Called on the socket's thread, once all earlier bytes are written. It must not block.
  virtual void next(Deliver deliver) = 0;
};

struct HttpResponse {
  int status = 200;
  std::string content_type = "application/json";
  std::string body;
  HttpFields headers;
  // Lets scripts of other sites read this answer. The server itself answers their preflight
  // requests, for GET alone.
  bool allow_any_origin = false;
  // If set, it is sent in place of `body`, so that many slow clients hold one copy of a file.
  std::shared_ptr<const std::string> shared_body;
  std::shared_ptr<HttpStream> stream;  // Likewise, for a body too long to hold.

  const std::string& content() const { return shared_body ? *shared_body : body; }
};

HttpResponse text_response(int status, std::string text);

// Call it once, now or later, on the loop's thread. Harmless if the client has gone.
using HttpReply = std::function<void(HttpResponse)>;

// HEAD arrives as GET. An exception becomes status 500.
using HttpHandler = std::function<void(const HttpRequest&, HttpReply)>;

struct HttpCall {
  std::string method = "GET";
  std::string url;  // http://host[:port]/path?query or https://..., already encoded.
  HttpFields headers;
  std::string body;
  Duration timeout = 5s;  // For the whole exchange.
  Tls tls;                // For https. Null trusts the system's certificates.
};

struct HttpResult {
  std::optional<HttpResponse> response;  // Of any status. Absent if no whole answer came.
  std::string error;                     // Why it is absent.
};

// For commands and tests. Inside a loop use EventLoop::fetch.
HttpResult fetch_blocking(HttpCall call);

std::string percent_encode(std::string_view text);
// The fields of a query or of a posted form. None if it is malformed.
HttpFields parse_form(std::string_view text);

}  // namespace convoy::net
