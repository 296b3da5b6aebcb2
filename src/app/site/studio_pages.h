#pragma once

#include "adapters/net/http.h"
#include "base/config/config.h"

namespace convoy {

// An edge's part in what teachers do: it serves their page, and tells that where the studios are.
class StudioPages {
 public:
  explicit StudioPages(const Config& config);

  // False, with no reply, if the path is not one of its own.
  bool handle(const net::HttpRequest& request, const net::HttpReply& reply) const;

 private:
  std::string studios_;  // Their URLs, as JSON.
};

}  // namespace convoy
