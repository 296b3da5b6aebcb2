#include "net/http_codec.h"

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

template <bool kIsRequest>
struct LimitedParser : http::parser<kIsRequest, http::string_body> {
  LimitedParser() {
    this->header_limit(kMaxHttpHeaderBytes);
    this->body_limit(kIsRequest ? kMaxHttpRequestBodyBytes : kMaxHttpResponseBodyBytes);
  }

  std::size_t feed(std::span<const char> bytes, ParseState& state) {
    boost::beast::error_code error;
    const std::size_t used = this->put(boost::asio::buffer(bytes.data(), bytes.size()), error);
    // Beast has no limit for the lines between the chunks of a body.
    const bool endless_line =
        error == http::error::need_more && bytes.size() - used > kMaxHttpHeaderBytes;
    if (error == http::error::header_limit || error == http::error::body_limit || endless_line) {
      state = ParseState::kTooLarge;
    } else if (error && error != http::error::need_more) {
      state = ParseState::kMalformed;
    } else if (this->is_done()) {
      state = ParseState::kDone;
    }
    return used;
  }

  HttpFields lower_case_headers() const {
    HttpFields headers;
    for (const auto& field : this->get()) {
      std::string& value = headers[boost::to_lower_copy(std::string(field.name_string()))];
      value.append(value.empty() ? "" : ", ").append(field.value());
    }
    return headers;
  }
};

bool is_safe_path(const std::string& path) {
  return (path + "/").find("/../") == std::string::npos &&
         std::ranges::none_of(path, [](unsigned char letter) { return std::iscntrl(letter); });
}

void append_header(std::string& head, std::string_view name, std::string_view value) {
  const std::string line = fmt::format("{}: {}", name, value);
  if (line.find_first_of("\r\n") == std::string::npos) head.append(line).append("\r\n");
}

}  // namespace

struct RequestParser::Beast : LimitedParser<true> {};

RequestParser::RequestParser() : beast_(std::make_unique<Beast>()) {}
RequestParser::~RequestParser() = default;

std::size_t RequestParser::put(std::span<const char> bytes) { return beast_->feed(bytes, state_); }

bool RequestParser::keep_alive() const { return beast_->keep_alive(); }

std::optional<HttpRequest> RequestParser::take_request() {
  auto& message = beast_->get();
  const auto target = urls::parse_origin_form(message.target());
  if (!target || !is_safe_path(target->path())) return std::nullopt;
  HttpRequest request{.method = message.method_string(),
                      .path = target->path(),
                      .headers = beast_->lower_case_headers(),
                      .body = std::move(message.body())};
  for (const auto& parameter : target->params()) request.query[parameter.key] = parameter.value;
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
          .headers = beast_->lower_case_headers()};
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
  append_header(head, "Content-Type", response.content_type);
  append_header(head, "Content-Length", std::to_string(response.body.size()));
  append_header(head, "Connection", keep_alive ? "keep-alive" : "close");
  append_header(head, "X-Content-Type-Options", "nosniff");
  if (response.allow_any_origin) append_header(head, "Access-Control-Allow-Origin", "*");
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
  const auto parsed = urls::parse_uri(url);
  if (!parsed) return std::nullopt;
  const bool secure = parsed->scheme_id() == urls::scheme::https;
  if (!secure && parsed->scheme_id() != urls::scheme::http) return std::nullopt;
  HttpUrl result{secure, std::string(parsed->encoded_host_and_port()),
                 std::string(parsed->encoded_target())};
  if (!parsed->has_port()) result.address += secure ? ":443" : ":80";
  if (!result.target.starts_with('/')) result.target.insert(result.target.begin(), '/');
  return result;
}

std::string percent_encode(std::string_view text) {
  return urls::encode(text, urls::unreserved_chars);
}

}  // namespace convoy::net
