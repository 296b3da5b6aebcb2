#include "app/site/refusal_page.h"

#include <fmt/format.h>

#include "adapters/auth/token_faults.h"

namespace convoy {

net::HttpReply with_refusals_as_pages(const net::HttpRequest& request, net::HttpReply reply) {
  if (!request.header("accept").starts_with("text/html")) return reply;
  return [reply = std::move(reply)](net::HttpResponse response) {
    const auto* fault = std::ranges::find_if(auth::fault::kAll, [&](const TokenFault& each) {
      return response.body.starts_with(each.message);
    });
    if (fault != auth::fault::kAll.end()) {
      response.content_type = "text/html; charset=utf-8";
      response.headers["Content-Security-Policy"] = "default-src 'none'; script-src 'self'";
      response.body = fmt::format(
          R"(<!doctype html><meta name="viewport" content="width=device-width"><title>Convoy</title>)"
          R"(<script type="module" src="../refusal.js"></script><p lang="en" data-code="{}">{}</p>)",
          fault->code, fault->message);
    }
    reply(std::move(response));
  };
}

}  // namespace convoy
