#include <gtest/gtest.h>

#include "adapters/crypto/crypto.h"

namespace convoy::crypto {
namespace {

// Edges of other releases check passes with the plain function.
TEST(Hmac, APreparedKeySignsEachTextAsThePlainFunctionDoes) {
  for (const std::string& key : {std::string(32, 'k'), std::string(200, '\0')}) {
    const auto hmac = hmac_sha256_with(key);
    for (const std::string& text : {std::string("a"), std::string(), std::string(300, 'b')}) {
      EXPECT_EQ(hmac(text), hmac_sha256(key, text));
      EXPECT_EQ(hmac(text), hmac_sha256(key, text));
    }
  }
}

}  // namespace
}  // namespace convoy::crypto
