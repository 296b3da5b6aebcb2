#include "adapters/crypto/crypto.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <array>
#include <memory>

#include "base/core/invariant.h"

namespace convoy::crypto {
namespace {

unsigned char* raw(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

const unsigned char* raw(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

constexpr int kNonceBytes = 12;
constexpr int kTagBytes = 16;

// In place. False if the tag is wrong.
bool run_gcm(bool encrypts, std::string_view key, std::string_view nonce, std::string& text,
             std::string& tag) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* cipher = owner.get();
  int size = 0;
  invariant(
      key.size() == 32 &&
          EVP_CipherInit(cipher, EVP_aes_256_gcm(), raw(key), raw(nonce), encrypts ? 1 : 0) == 1 &&
          EVP_CipherUpdate(cipher, raw(text), &size, raw(text), static_cast<int>(text.size())) == 1,
      "OpenSSL has AES-256-GCM");
  if (!encrypts) EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data());
  if (EVP_CipherFinal(cipher, raw(text), &size) != 1) return false;
  return !encrypts ||
         EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag.data()) == 1;
}

}  // namespace

std::string random_bytes(std::size_t count) {
  std::string bytes(count, '\0');
  invariant(RAND_bytes(raw(bytes), static_cast<int>(count)) == 1, "OpenSSL has random numbers");
  return bytes;
}

std::string sha1(std::string_view content) {
  std::string digest(SHA_DIGEST_LENGTH, '\0');
  invariant(SHA1(raw(content), content.size(), raw(digest)) != nullptr, "OpenSSL has SHA-1");
  return digest;
}

std::string hmac_sha256(std::string_view key, std::string_view content) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  invariant(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), raw(content),
                 content.size(), raw(digest), nullptr) != nullptr,
            "OpenSSL has HMAC-SHA-256");
  return digest;
}

std::function<std::string(std::string_view)> hmac_sha256_with(std::string_view key) {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> hmac(
      EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
  invariant(hmac != nullptr, "OpenSSL has HMAC");
  const std::shared_ptr<EVP_MAC_CTX> keyed(EVP_MAC_CTX_new(hmac.get()), EVP_MAC_CTX_free);
  std::string hash = "SHA256";
  const std::array settings{OSSL_PARAM_construct_utf8_string("digest", hash.data(), 0),
                            OSSL_PARAM_construct_end()};
  invariant(keyed && EVP_MAC_init(keyed.get(), raw(key), key.size(), settings.data()) == 1,
            "OpenSSL has HMAC-SHA-256");
  return [keyed](std::string_view content) {
    std::string digest(SHA256_DIGEST_LENGTH, '\0');
    std::size_t size = 0;
    invariant(EVP_MAC_init(keyed.get(), nullptr, 0, nullptr) == 1 &&
                  EVP_MAC_update(keyed.get(), raw(content), content.size()) == 1 &&
                  EVP_MAC_final(keyed.get(), raw(digest), &size, digest.size()) == 1,
              "OpenSSL has HMAC-SHA-256");
    return digest;
  };
}

std::string base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(raw(text), raw(bytes), static_cast<int>(bytes.size())));
  return text;
}

std::string encrypt(std::string_view key, std::string_view content) {
  const std::string nonce = random_bytes(kNonceBytes);
  std::string text(content);
  std::string tag(kTagBytes, '\0');
  invariant(run_gcm(true, key, nonce, text, tag), "OpenSSL can encrypt");
  return nonce + tag + text;
}

std::optional<std::string> decrypt(std::string_view key, std::string_view sealed) {
  if (sealed.size() < kNonceBytes + kTagBytes) return std::nullopt;
  std::string tag(sealed.substr(kNonceBytes, kTagBytes));
  std::string text(sealed.substr(kNonceBytes + kTagBytes));
  if (!run_gcm(false, key, sealed.substr(0, kNonceBytes), text, tag)) return std::nullopt;
  return text;
}

bool equal_secrets(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace convoy::crypto
