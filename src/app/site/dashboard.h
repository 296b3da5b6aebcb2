#pragma once

#include <optional>
#include <string>

#include "adapters/net/http.h"

namespace convoy {

// A browser's history keeps addresses, so no token is ever part of the dashboard's. A link has a
// code instead, which this process alone exchanges for the token, and only once.
class Dashboard {
 public:
  // The page ("/") and its files, which hold no data, and the exchange.
  std::optional<net::HttpResponse> serve_public(const net::HttpRequest& request);
  // `POST /v1/admin/link`, with a token as its body, answers with a code, and voids the last one.
  std::optional<net::HttpResponse> serve_operator(const net::HttpRequest& request);

 private:
  struct Link {
    std::string code;
    std::string token;
  };

  std::optional<Link> link_;
};

}  // namespace convoy
