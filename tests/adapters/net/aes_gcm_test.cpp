#include "adapters/crypto/aes_gcm.h"

#include <random>

#include "adapters/net/fixture.h"

namespace convoy::crypto {
namespace {

struct Cipher : testing::TestWithParam<std::size_t> {
  void SetUp() override {
    if (!AesGcm::is_available()) GTEST_SKIP() << "OpenSSL keeps the records here";
    cipher.emplace(net::patterned(GetParam()));
  }

  std::string sealed_whole(std::string_view text) const {
    std::string sealed(text.size() + AesGcm::kTagBytes, '\0');
    cipher->seal(nonce, "head", text, sealed.data());
    return sealed;
  }

  std::optional<AesGcm> cipher;
  AesGcm::Nonce nonce{1, 2, 3};
};

INSTANTIATE_TEST_SUITE_P(KeyBytes, Cipher, testing::Values(16, 32));

TEST_P(Cipher, SealsAnyPartsAsItDoesTheirWholeAndOpensThem) {
  const std::string source = net::patterned(20'000);
  const std::array<std::size_t, 5> least_sizes{0, 0, 2030, 3060, 7500};
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<std::string_view> parts(random() % 6);
    std::string text;
    for (std::string_view& part : parts) {
      const std::size_t size = least_sizes.at(random() % least_sizes.size()) + random() % 40;
      text += part = std::string_view(source).substr(random() % 10'000, size);
    }
    std::string sealed(text.size() + AesGcm::kTagBytes, '\0');
    cipher->seal(nonce, "head", parts, sealed.data());
    ASSERT_TRUE(sealed == sealed_whole(text)) << round;
    std::string opened(text.size(), '\0');
    ASSERT_TRUE(cipher->open(nonce, "head", sealed, opened.data()) && opened == text) << round;
  }
}

TEST_P(Cipher, OpensNoLongTextThatWasChanged) {
  std::string sealed = sealed_whole(net::patterned(4003));
  std::string opened(sealed.size(), '\0');
  EXPECT_FALSE(cipher->open(nonce, "Head", sealed, opened.data()));
  for (char& byte : sealed) {
    byte ^= 1;
    ASSERT_FALSE(cipher->open(nonce, "head", sealed, opened.data())) << &byte - sealed.data();
    byte ^= 1;
  }
  EXPECT_TRUE(cipher->open(nonce, "head", sealed, opened.data()));
}

}  // namespace
}  // namespace convoy::crypto
