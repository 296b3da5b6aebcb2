#include "adapters/crypto/aes_gcm.h"

#include "base/core/invariant.h"
#include "base/core/prefetch.h"

#ifdef CONVOY_HAS_IPSEC_MB

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

namespace convoy::crypto {
namespace {

// Only its table of functions is used, so threads may share it.
const IMB_MGR& library() {
  static const IMB_MGR* const manager = [] {
    IMB_MGR* made = alloc_mb_mgr(0);
    invariant(made != nullptr, "there is memory for the cipher library");
    init_mb_mgr_auto(made, nullptr);
    invariant(imb_get_errno(made) == 0, "the cipher library starts");
    return made;
  }();
  return *manager;
}

const std::uint8_t* raw(const char* bytes) { return reinterpret_cast<const std::uint8_t*>(bytes); }
std::uint8_t* raw(char* bytes) { return reinterpret_cast<std::uint8_t*>(bytes); }

}  // namespace

struct AesGcm::Key {
  // The library's header aligns this only for callers who define LINUX.
  alignas(64) gcm_key_data tables;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

bool AesGcm::is_available() {
  constexpr std::uint64_t kNeeded =
      IMB_FEATURE_AESNI | IMB_FEATURE_PCLMULQDQ | IMB_FEATURE_SSE4_2 | IMB_FEATURE_CMOV;
  static const bool available = (imb_get_feature_flags() & kNeeded) == kNeeded;
  return available;
}

AesGcm::AesGcm(std::string_view key) : key_(std::make_unique<Key>()) {
  invariant(is_available() && (key.size() == 16 || key.size() == 32), "AES-GCM has a usable key");
  const IMB_MGR& from = library();
  const bool is_long = key.size() == 32;
  (is_long ? from.gcm256_pre : from.gcm128_pre)(key.data(), &key_->tables);
  key_->encrypt = is_long ? from.gcm256_enc : from.gcm128_enc;
  key_->decrypt = is_long ? from.gcm256_dec : from.gcm128_dec;
}

AesGcm::~AesGcm() { OPENSSL_cleanse(&key_->tables, sizeof key_->tables); }

void AesGcm::prefetch() const { fetch_early(*key_); }

void AesGcm::seal(const Nonce& nonce, std::string_view associated, std::string_view plain,
                  char* sealed) const {
  gcm_context_data state;
  key_->encrypt(&key_->tables, &state, raw(sealed), raw(plain.data()), plain.size(), nonce.data(),
                raw(associated.data()), associated.size(), raw(sealed + plain.size()), kTagBytes);
}

bool AesGcm::open(const Nonce& nonce, std::string_view associated, std::string_view sealed,
                  char* plain) const {
  if (sealed.size() < kTagBytes) return false;
  const std::size_t size = sealed.size() - kTagBytes;
  gcm_context_data state;
  std::array<std::uint8_t, kTagBytes> tag{};
  key_->decrypt(&key_->tables, &state, raw(plain), raw(sealed.data()), size, nonce.data(),
                raw(associated.data()), associated.size(), tag.data(), tag.size());
  return CRYPTO_memcmp(tag.data(), sealed.data() + size, tag.size()) == 0;
}

}  // namespace convoy::crypto

#else

namespace convoy::crypto {

struct AesGcm::Key {};

bool AesGcm::is_available() { return false; }
AesGcm::AesGcm(std::string_view) { invariant(false, "AES-GCM is used only where it is available"); }
AesGcm::~AesGcm() = default;
void AesGcm::prefetch() const {}
void AesGcm::seal(const Nonce&, std::string_view, std::string_view, char*) const {}
bool AesGcm::open(const Nonce&, std::string_view, std::string_view, char*) const { return false; }

}  // namespace convoy::crypto

#endif
