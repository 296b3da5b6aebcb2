#include "adapters/s3/signature.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>
#include <span>

#include "adapters/crypto/crypto.h"

namespace convoy::s3 {
namespace {

constexpr std::string_view kSigned = "host;x-amz-content-sha256;x-amz-date";

const unsigned char* raw(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

std::string hex(std::span<const unsigned char> bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace

std::vector<std::string> Signer::headers(std::string_view method, std::string_view url,
                                         std::time_t now) const {
  url.remove_prefix(url.find("//") + 2);
  const std::string_view host = url.substr(0, url.find('/'));
  const std::string_view path = url.substr(0, url.find('?')).substr(host.size());
  const std::string_view query = url.substr(std::min(url.size(), host.size() + path.size() + 1));
  const std::string time = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(now));
  const std::string request = fmt::format(
      "{0}\n{1}\n{2}\nhost:{3}\nx-amz-content-sha256:UNSIGNED-PAYLOAD\nx-amz-date:{4}\n\n{5}\n"
      "UNSIGNED-PAYLOAD",
      method, path, query, host, time, kSigned);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(raw(request), request.size(), hash.data());
  const std::array<std::string, 4> parts{time.substr(0, 8), region, "s3", "aws4_request"};
  const std::string scope = fmt::format("{}", fmt::join(parts, "/"));
  std::string key = "AWS4" + secret;
  for (const std::string& part : parts) key = crypto::hmac_sha256(key, part);
  const std::string signature =
      crypto::hmac_sha256(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope, hex(hash)));
  return {fmt::format("Host: {}", host), "x-amz-content-sha256: UNSIGNED-PAYLOAD",
          "x-amz-date: " + time,
          fmt::format("Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, "
                      "Signature={}",
                      key_id, scope, kSigned, hex({raw(signature), signature.size()}))};
}

}  // namespace convoy::s3
