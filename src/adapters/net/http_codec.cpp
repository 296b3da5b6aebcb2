#include "adapters/net/http_codec.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/url.hpp>
#include <boost/url/src.hpp>

namespace convoy::net {
namespace {

namespace http = boost::beast::http;
namespace urls = boost::urls;

constexpr std::string_view kLastChunk = "0\r\n\r\n";

// Beast's own reserves whatever length the sender states.
struct GrowingBody : http::string_body {
  // NOLINTNEXTLINE(readability-identifier-naming): Beast asks for this name.
  struct reader : http::string_body::reader {
    using http::string_body::reader::reader;
    static void init(const boost::optional<std::uint64_t>& /*length*/,
                     boost::beast::error_code& error) {
      error = {};
    }
  };
};

// Beast's limit on a head covers only what one call leaves unparsed. It has none for a trailer or
// for the lines between chunks, and throws on a long field. So it never sees more than may come.
template <bool kIsRequest>
struct LimitedParser : http::parser<kIsRequest, GrowingBody> {
  static constexpr std::size_t kMaxBodyBytes =
      kIsRequest ? kMaxHttpRequestBodyBytes : kMaxHttpResponseBodyBytes;

  LimitedParser() {
    this->header_limit(kMaxHttpHeaderBytes);
    this->body_limit(kMaxBodyBytes);
  }

  std::size_t feed(std::span<const char> bytes, ParseState& state) {
    const bool in_head = !this->is_header_done();
    // With less, Beast can fail an assertion. At least the last chunk is still to come.
    if (!in_head && this->chunked() && bytes.size() < kLastChunk.size()) return 0;
    const std::size_t allowed = kMaxHttpHeaderBytes - (in_head ? used_bytes : 0);
    boost::beast::error_code error;
    const std::size_t used =
        this->put(boost::asio::buffer(bytes.data(), std::min(bytes.size(), allowed)), error);
    used_bytes += used;
    const bool overlong = error == http::error::need_more && bytes.size() >= allowed;
    const std::size_t framing_bytes = used_bytes - taken_bytes - this->get().body().size();
    if (error == http::error::header_limit || error == http::error::body_limit || overlong ||
        framing_bytes > kMaxHttpHeaderBytes + kMaxBodyBytes + taken_bytes) {
      state = ParseState::kTooLarge;
    } else if (error && error != http::error::need_more) {
      state = ParseState::kMalformed;
    } else if (this->is_done()) {
      state = ParseState::kDone;
    }
    if (in_head && this->is_header_done()) keep_headers();
    return used;
  }

  // Before Beast adds a trailer's fields to them.
  void keep_headers() {
    for (const auto& field : this->get()) {
      std::string& value = headers[boost::to_lower_copy(std::string(field.name_string()))];
      value.append(value.empty() ? "" : ", ").append(field.value());
    }
  }

  std::size_t used_bytes = 0;
  std::size_t taken_bytes = 0;  // Of the body, in parts.
  HttpFields headers;
};

std::pair<std::string_view, std::string_view> split_once(std::string_view text, char separator) {
  const std::size_t at = text.find(separator);
  return {text.substr(0, at), at == std::string_view::npos ? "" : text.substr(at + 1)};
}

// Boost.URL 1.81 fails its own assertions on some malformed paths, so it gets no whole URL.
std::optional<std::string> percent_decode(std::string_view text, bool plus_is_space) {
  const auto checked = urls::make_pct_string_view(text);
  if (!checked) return std::nullopt;
  urls::encoding_opts options;
  options.space_as_plus = plus_is_space;
  return checked->decode(options);
}

std::optional<HttpFields> parse_query(std::string_view query) {
  HttpFields fields;
  for (std::string_view rest = query; !rest.empty();) {
    const auto [parameter, others] = split_once(rest, '&');
    const auto [encoded_name, encoded_value] = split_once(parameter, '=');
    const auto name = percent_decode(encoded_name, true);
    auto value = percent_decode(encoded_value, true);
    if (!name || !value) return std::nullopt;
    fields[*name] = std::move(*value);
    rest = others;
  }
  return fields;
}

bool is_safe_path(const std::string& path) {
  return path.starts_with('/') && (path + "/").find("/../") == std::string::npos &&
         std::ranges::none_of(path, [](unsigned char letter) { return std::iscntrl(letter); });
}

void append_header(std::string& head, std::string_view name, std::string_view value) {
  const std::string line = fmt::format("{}: {}", name, value);
  if (line.find_first_of("\r\n") == std::string::npos) head.append(line).append("\r\n");
}

}  // namespace

struct RequestParser::Beast : LimitedParser<true> {};

RequestParser::RequestParser(Body body) : beast_(std::make_unique<Beast>()) {
  if (body == Body::kInParts) beast_->body_limit(std::numeric_limits<std::uint64_t>::max());
}

RequestParser::~RequestParser() = default;

std::size_t RequestParser::put(std::span<const char> bytes) { return beast_->feed(bytes, state_); }

bool RequestParser::has_head() const { return beast_->is_header_done(); }

std::optional<std::uint64_t> RequestParser::stated_length() const {
  const auto stated = beast_->content_length();
  return stated ? std::optional(*stated) : std::nullopt;
}

std::string RequestParser::take_body_part() {
  beast_->taken_bytes += beast_->get().body().size();
  return std::exchange(beast_->get().body(), {});
}

bool RequestParser::keep_alive() const { return beast_->keep_alive(); }

std::optional<HttpRequest> RequestParser::take_request() {
  auto& message = beast_->get();
  const auto [encoded_path, query] = split_once(message.target(), '?');
  auto path = percent_decode(encoded_path, false);
  if (!path || !is_safe_path(*path)) return std::nullopt;
  HttpRequest request{.method = message.method_string(),
                      .path = std::move(*path),
                      .headers = std::move(beast_->headers),
                      .body = take_body_part()};
  auto fields = parse_query(query);
  if (!fields) return std::nullopt;
  request.query = std::move(*fields);
  return request;
}

struct ResponseParser::Beast : LimitedParser<false> {};

ResponseParser::ResponseParser(bool answers_head) : beast_(std::make_unique<Beast>()) {
  beast_->skip(answers_head);
}
ResponseParser::~ResponseParser() = default;

std::size_t ResponseParser::put(std::span<const char> bytes) { return beast_->feed(bytes, state_); }

void ResponseParser::put_end_of_stream() {
  if (!beast_->is_header_done()) return;
  boost::beast::error_code error;
  beast_->put_eof(error);
  if (!error) state_ = ParseState::kDone;
}

HttpResponse ResponseParser::take_response() {
  auto& message = beast_->get();
  return {.status = static_cast<int>(message.result_int()),
          .content_type = message[http::field::content_type],
          .body = std::move(message.body()),
          .headers = std::move(beast_->headers)};
}

std::string format_request(std::string_view method, std::string_view target,
                           const HttpFields& headers, std::string_view body) {
  std::string text = fmt::format("{} {} HTTP/1.1\r\n", method, target);
  for (const auto& [name, value] : headers) append_header(text, name, value);
  if (method != "GET" || !body.empty()) {
    append_header(text, "Content-Length", std::to_string(body.size()));
  }
  return text.append("\r\n").append(body);
}

std::string format_response_head(const HttpResponse& response, bool keep_alive) {
  const std::string_view reason = http::obsolete_reason(http::int_to_status(response.status));
  std::string head = fmt::format("HTTP/1.1 {} {}\r\n", response.status, reason);
  if (http::int_to_status(response.status) != http::status::no_content) {
    append_header(head, "Content-Type", response.content_type);
    append_header(
        head, "Content-Length",
        std::to_string(response.stream ? response.stream->size() : response.content().size()));
  }
  append_header(head, "Connection", keep_alive ? "keep-alive" : "close");
  append_header(head, "X-Content-Type-Options", "nosniff");
  if (response.allow_any_origin) {
    append_header(head, "Access-Control-Allow-Origin", "*");
    // An embedded player learns its link's speed from what it has downloaded.
    append_header(head, "Timing-Allow-Origin", "*");
  }
  for (const auto& [name, value] : response.headers) append_header(head, name, value);
  return head.append("\r\n");
}

std::vector<std::string_view> split_tokens(std::string_view list) {
  const http::token_list tokens(list);
  return {tokens.begin(), tokens.end()};
}

bool lists_token(std::string_view list, std::string_view token) {
  return http::token_list(list).exists(token);
}

std::optional<HostAndPort> parse_address(std::string_view address) {
  const auto parsed = urls::parse_authority(address);
  if (!parsed || parsed->has_userinfo() || parsed->host_address().empty() ||
      std::string_view(parsed->port()) != std::to_string(parsed->port_number())) {
    return std::nullopt;
  }
  return HostAndPort{parsed->host_address(), parsed->port_number()};
}

std::optional<HttpUrl> parse_http_url(std::string_view url) {
  const bool secure = url.starts_with("https://");
  if (!secure && !url.starts_with("http://")) return std::nullopt;
  if (!std::ranges::all_of(url, [](unsigned char letter) { return std::isgraph(letter); })) {
    return std::nullopt;
  }
  const auto [authority, target] = split_once(url.substr(url.find("//") + 2), '/');
  HttpUrl result{secure, std::string(authority), fmt::format("/{}", target)};
  if (!parse_address(result.address)) result.address += secure ? ":443" : ":80";
  return parse_address(result.address) ? std::optional(result) : std::nullopt;
}

HttpFields parse_form(std::string_view text) { return parse_query(text).value_or(HttpFields()); }

std::string percent_encode(std::string_view text) {
  return urls::encode(text, urls::unreserved_chars);
}

}  // namespace convoy::net
