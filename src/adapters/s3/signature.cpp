#include "adapters/s3/signature.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <openssl/evp.h>

#include <array>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>
#include <map>

#include "adapters/crypto/crypto.h"

namespace convoy::s3 {
namespace {

std::string digest(const EVP_MD* kind, std::string_view bytes) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> result{};
  unsigned size = 0;
  if (EVP_Digest(bytes.data(), bytes.size(), result.data(), &size, kind, nullptr) != 1) {
    throw std::runtime_error("this OpenSSL lacks a digest that S3 needs");
  }
  return {result.begin(), result.begin() + size};
}

std::string hex(const std::string& bytes) { return boost::algorithm::hex_lower(bytes); }

}  // namespace

// It guards against accidents alone, so it comes from a context that no FIPS setting restricts.
std::string md5_of(std::string_view bytes) {
  static OSSL_LIB_CTX* const context = OSSL_LIB_CTX_new();
  static const EVP_MD* const md5 = EVP_MD_fetch(context, "MD5", nullptr);
  return digest(md5, bytes);
}

std::optional<std::string> md5_in(std::string_view tag) {
  const std::string text = boost::erase_all_copy(std::string(tag), "\"");
  if (text.size() != 32 || !boost::all(text, boost::is_xdigit())) return std::nullopt;
  return boost::algorithm::unhex(text);
}

Payload::Payload(std::string_view its_bytes)
    : bytes(its_bytes), md5(md5_of(bytes)), sha256(digest(EVP_sha256(), bytes)) {}

bool Payload::has_tag(std::string_view tag) const { return md5_in(tag) == md5; }

std::vector<std::string> Signer::headers(std::string_view method, std::string_view url,
                                         const std::optional<Payload>& payload,
                                         std::time_t now) const {
  url.remove_prefix(url.find("//") + 2);
  const std::string_view host = url.substr(0, url.find('/'));
  const std::string_view path = url.substr(0, url.find('?')).substr(host.size());
  const std::string_view query = url.substr(std::min(url.size(), host.size() + path.size() + 1));
  const std::string time = fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(now));
  const std::string content = payload ? hex(payload->sha256) : "UNSIGNED-PAYLOAD";
  std::map<std::string, std::string> fields{
      {"host", std::string(host)}, {"x-amz-content-sha256", content}, {"x-amz-date", time}};
  // Some stores check only this digest, and a bucket with Object Lock requires it.
  if (payload && method == "PUT") fields["content-md5"] = crypto::base64(payload->md5);
  if (!key.session_token.empty()) fields["x-amz-security-token"] = key.session_token;
  std::vector<std::string> lines;
  std::string canonical;
  std::string names;
  for (const auto& [name, value] : fields) {
    lines.push_back(fmt::format("{}: {}", name, value));
    canonical += fmt::format("{}:{}\n", name, value);
    names += (names.empty() ? "" : ";") + name;
  }
  const std::string request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", method, path, query, canonical, names, content);
  const std::array<std::string, 4> parts{time.substr(0, 8), region, "s3", "aws4_request"};
  const std::string scope = fmt::format("{}", fmt::join(parts, "/"));
  std::string secret = "AWS4" + key.secret;
  for (const std::string& part : parts) secret = crypto::hmac_sha256(secret, part);
  const std::string signature = crypto::hmac_sha256(
      secret,
      fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope, hex(digest(EVP_sha256(), request))));
  lines.push_back(fmt::format(
      "Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}", key.id,
      scope, names, hex(signature)));
  return lines;
}

}  // namespace convoy::s3
