#pragma once

#include <ctime>
#include <string>
#include <vector>

namespace convoy::s3 {

struct Signer {
  std::string key_id;
  std::string secret;
  std::string region;

  // The headers of AWS Signature Version 4, for a URL that is escaped and whose query is in order.
  // Debian 12's libcurl can sign only with this machine's time: it sends any other date twice.
  std::vector<std::string> headers(std::string_view method, std::string_view url,
                                   std::time_t now) const;
};

}  // namespace convoy::s3
