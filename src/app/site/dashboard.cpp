#include "app/site/dashboard.h"

#include <absl/strings/escaping.h>

#include <utility>

#include "adapters/crypto/crypto.h"
#include "app/site/web_file.h"

namespace convoy {
namespace {

constexpr std::size_t kCodeBytes = 16;

}  // namespace

std::span<const WebFile> dashboard_files();

std::optional<net::HttpResponse> Dashboard::serve_public(const net::HttpRequest& request) {
  if (request.method == "POST" && request.path == "/v1/sign-in") {
    if (!link_ || !crypto::equal_secrets(link_->code, request.body))
      return net::text_response(401, "no such link");
    return net::HttpResponse{.content_type = "text/plain", .body = std::exchange(link_, {})->token};
  }
  auto response = serve_web_file(dashboard_files(), request);
  if (response) {
    response->headers["Content-Security-Policy"] =
        "default-src 'self'; img-src data:; frame-ancestors 'none'";
  }
  return response;
}

std::optional<net::HttpResponse> Dashboard::serve_operator(const net::HttpRequest& request) {
  if (request.method != "POST" || request.path != "/v1/admin/link") return std::nullopt;
  link_ = Link{absl::BytesToHexString(crypto::random_bytes(kCodeBytes)), request.body};
  return net::HttpResponse{.content_type = "text/plain", .body = link_->code};
}

}  // namespace convoy
