#include "adapters/auth/sign_in.h"

#include <absl/strings/escaping.h>

#include <boost/endian/conversion.hpp>

#include "adapters/crypto/crypto.h"

namespace convoy::auth {
namespace {

constexpr std::size_t kSealBytes = 18;

std::uint64_t name_of(std::string_view text) {
  return boost::endian::load_big_u64(
      reinterpret_cast<const unsigned char*>(crypto::sha1(text).data()));
}

}  // namespace

std::string sealed(std::string_view secret, std::string_view token) {
  const std::string seal = crypto::hmac_sha256(secret, token).substr(0, kSealBytes);
  return std::string(token) + kSealMark + absl::WebSafeBase64Escape(seal);
}

std::uint64_t name_of_student(std::string_view student) { return name_of(student); }

std::uint64_t name_of_link(std::string_view token) {
  token = token.substr(0, token.rfind('.'));
  return name_of(token.substr(token.find('.') + 1));
}

}  // namespace convoy::auth
