#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "adapters/net/http.h"

// HTTP/1.1 messages and URLs, to and from bytes. The one place that includes Beast and Boost.URL.

namespace convoy::net {

// For a handler to reply, and again for the client to read the reply and finish its next request.
// A stream has as long for each part.
inline constexpr Duration kExchangeTimeout = 30s;

enum class ParseState : std::uint8_t { kIncomplete, kDone, kMalformed, kTooLarge };

// Each parser reads one message. `put` returns how many bytes it used.
class RequestParser {
 public:
  // A body that is taken in parts may have any length.
  enum class Body : std::uint8_t { kWhole, kInParts };

  explicit RequestParser(Body body = Body::kWhole);
  ~RequestParser();
  std::size_t put(std::span<const char> bytes);
  ParseState state() const { return state_; }
  bool has_head() const;
  // The rest need the head.
  bool keep_alive() const;
  std::optional<std::uint64_t> stated_length() const;
  // Nothing if the target is not one that HttpRequest allows.
  std::optional<HttpRequest> take_request();
  // What has come since the last call.
  std::string take_body_part();

 private:
  struct Beast;
  std::unique_ptr<Beast> beast_;
  ParseState state_ = ParseState::kIncomplete;
};

class ResponseParser {
 public:
  explicit ResponseParser(bool answers_head = false);
  ~ResponseParser();
  std::size_t put(std::span<const char> bytes);
  void put_end_of_stream();
  ParseState state() const { return state_; }
  HttpResponse take_response();

 private:
  struct Beast;
  std::unique_ptr<Beast> beast_;
  ParseState state_ = ParseState::kIncomplete;
};

// Both leave out a header that has a line break in it.
std::string format_request(std::string_view method, std::string_view target,
                           const HttpFields& headers, std::string_view body);
std::string format_response_head(const HttpResponse& response, bool keep_alive);

// For headers that are lists, such as "keep-alive, Upgrade".
std::vector<std::string_view> split_tokens(std::string_view list);
bool lists_token(std::string_view list, std::string_view token);

struct HostAndPort {
  std::string host;  // An IPv6 address has no brackets here.
  std::uint16_t port = 0;
};

struct HttpUrl {
  bool secure = false;
  std::string address;
  std::string target;
};

std::optional<HostAndPort> parse_address(std::string_view address);
std::optional<HttpUrl> parse_http_url(std::string_view url);

}  // namespace convoy::net
