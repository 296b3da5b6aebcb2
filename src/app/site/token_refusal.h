#pragma once

#include "adapters/auth/token_faults.h"
#include "adapters/net/http.h"
#include "base/core/grant.h"

namespace convoy {

// The body is for the token's bearer, and the header gives programs the reason.
inline net::HttpResponse refuse_token(const TokenFault& fault) {
  if (fault == auth::fault::kNoKeys) return net::text_response(503, std::string(fault.message));
  net::HttpResponse refusal = net::text_response(401, std::string(fault.message));
  refusal.headers = {{"WWW-Authenticate", R"(Bearer error="invalid_token", error_description=")" +
                                              std::string(fault.code) + '"'},
                     {"Access-Control-Expose-Headers", "WWW-Authenticate"}};
  return refusal;
}

}  // namespace convoy
