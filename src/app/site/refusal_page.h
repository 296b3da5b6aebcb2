#pragma once

#include "adapters/net/http.h"

namespace convoy {

// For a browser that will show the answer, it turns one of refuse_token's into a page that speaks
// the student's language.
net::HttpReply with_refusals_as_pages(const net::HttpRequest& request, net::HttpReply reply);

}  // namespace convoy
