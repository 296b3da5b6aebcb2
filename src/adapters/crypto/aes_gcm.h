#pragma once

#include <array>
#include <memory>
#include <span>
#include <string_view>

namespace convoy::crypto {

// AES-GCM from Intel's multi-buffer library, which uses the widest instructions that the processor
// has. OpenSSL 3.0 stops at AES-NI, and is five times slower where there is VAES.
class AesGcm {
 public:
  static constexpr std::size_t kTagBytes = 16;
  using Nonce = std::array<unsigned char, 12>;

  // False on a processor without AES instructions, and in a build without the library.
  static bool is_available();

  // Requires is_available(), and a key of 16 or 32 bytes.
  explicit AesGcm(std::string_view key);
  ~AesGcm();

  // Brings the key into the processor's cache.
  void prefetch() const;
  // `sealed` has room for the text and the tag behind it. It may be where the text is.
  void seal(const Nonce& nonce, std::string_view associated, std::string_view plain,
            char* sealed) const;
  // The same for a text in parts, none of which lies in `sealed`.
  void seal(const Nonce& nonce, std::string_view associated,
            std::span<const std::string_view> parts, char* sealed) const;
  // `plain` has room for all of `sealed` but its tag. After false, what is there must not be used.
  [[nodiscard]] bool open(const Nonce& nonce, std::string_view associated, std::string_view sealed,
                          char* plain) const;

 private:
  struct Key;
  std::unique_ptr<Key> key_;
};

}  // namespace convoy::crypto
