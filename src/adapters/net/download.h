#pragma once

#include <stop_token>

#include "adapters/net/http.h"

namespace convoy::net {

// A GET from a server that is not the cluster's own, and so may do whatever HTTP allows. It follows
// redirects to https addresses, and gives no headers. Blocks, for a second at most after `stop`.
// A body of no stated length may be cut short, so it must show its own end, as JSON does.
HttpResult download(const HttpCall& call, std::size_t max_bytes, const std::stop_token& stop = {});

}  // namespace convoy::net
