#pragma once

#include <ctime>
#include <optional>
#include <string>
#include <vector>

#include "adapters/s3/key_file.h"

namespace convoy::s3 {

std::string md5_of(std::string_view bytes);
// What an ETag states, if it has the form of an MD5. With encryption it may be none all the same.
std::optional<std::string> md5_in(std::string_view tag);

// What a request carries. The store refuses it if it arrives with other digests than these.
struct Payload {
  // The bytes must outlive it.
  explicit Payload(std::string_view its_bytes);

  // Whether this ETag is its MD5, as a store that does not encrypt makes them.
  bool has_tag(std::string_view tag) const;

  std::string_view bytes;
  std::string md5;
  std::string sha256;
};

struct Signer {
  Key key;
  std::string region;

  // The headers of AWS Signature Version 4, for a URL that is escaped and whose query is in order.
  // Debian 12's libcurl can sign only with this machine's time: it sends any other date twice.
  std::vector<std::string> headers(std::string_view method, std::string_view url,
                                   const std::optional<Payload>& payload, std::time_t now) const;
};

}  // namespace convoy::s3
