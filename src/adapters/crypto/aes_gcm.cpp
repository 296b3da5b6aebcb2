#include "adapters/crypto/aes_gcm.h"

#include "base/core/invariant.h"
#include "base/core/prefetch.h"

#ifdef CONVOY_HAS_IPSEC_MB

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

namespace convoy::crypto {
namespace {

// Video has left the processor's cache by the time that it is sent, and so has the memory that it
// is decrypted into. So a long text is taken in steps, and memory is fetched while the cipher works
// (journal/less-work-for-a-message.md).
constexpr std::size_t kStepBytes = 1536;
constexpr std::size_t kBytesAhead = 2 * kStepBytes;
constexpr std::size_t kLeastBytesInSteps = 2 << 10;
constexpr std::size_t kBlockBytes = 16;

// The library's functions for one length of key. Threads may share them.
struct Functions {
  aes_gcm_pre_t prepare;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
  aes_gcm_init_t begin;
  aes_gcm_enc_dec_update_t encrypt_more;
  aes_gcm_enc_dec_update_t decrypt_more;
  aes_gcm_enc_dec_finalize_t end_encrypting;
  aes_gcm_enc_dec_finalize_t end_decrypting;
};

const Functions& functions_for(std::size_t key_bytes) {
  static const std::array<Functions, 2> both = [] {
    const std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> all(alloc_mb_mgr(0), free_mb_mgr);
    invariant(all != nullptr, "there is memory for the cipher library");
    init_mb_mgr_auto(all.get(), nullptr);
    invariant(imb_get_errno(all.get()) == 0, "the cipher library starts");
    return std::array{Functions{all->gcm128_pre, all->gcm128_enc, all->gcm128_dec, all->gcm128_init,
                                all->gcm128_enc_update, all->gcm128_dec_update,
                                all->gcm128_enc_finalize, all->gcm128_dec_finalize},
                      Functions{all->gcm256_pre, all->gcm256_enc, all->gcm256_dec, all->gcm256_init,
                                all->gcm256_enc_update, all->gcm256_dec_update,
                                all->gcm256_enc_finalize, all->gcm256_dec_finalize}};
  }();
  return both[key_bytes == 32 ? 1 : 0];
}

const std::uint8_t* raw(const char* bytes) { return reinterpret_cast<const std::uint8_t*>(bytes); }
std::uint8_t* raw(char* bytes) { return reinterpret_cast<std::uint8_t*>(bytes); }

// `cold` is where `from` or `to` begins. Fetching passes its end, where the next text usually lies.
void take_steps(aes_gcm_enc_dec_update_t update, const gcm_key_data& key, gcm_context_data& state,
                std::string_view from, char* to, const char* cold) {
  fetch_early(cold, kBytesAhead);
  for (std::size_t done = 0; done < from.size(); done += kStepBytes) {
    const std::string_view step = from.substr(done, kStepBytes);
    fetch_early(cold + done + kBytesAhead, step.size());
    update(&key, &state, raw(to + done), raw(step.data()), step.size());
  }
}

}  // namespace

struct AesGcm::Key {
  // The library's header aligns this only for callers who define LINUX.
  alignas(64) gcm_key_data tables;
  const Functions* run;
};

bool AesGcm::is_available() {
  constexpr std::uint64_t kNeeded =
      IMB_FEATURE_AESNI | IMB_FEATURE_PCLMULQDQ | IMB_FEATURE_SSE4_2 | IMB_FEATURE_CMOV;
  static const bool available = (imb_get_feature_flags() & kNeeded) == kNeeded;
  return available;
}

AesGcm::AesGcm(std::string_view key) : key_(std::make_unique<Key>()) {
  invariant(is_available() && (key.size() == 16 || key.size() == 32), "AES-GCM has a usable key");
  key_->run = &functions_for(key.size());
  key_->run->prepare(key.data(), &key_->tables);
}

AesGcm::~AesGcm() { OPENSSL_cleanse(&key_->tables, sizeof key_->tables); }

void AesGcm::prefetch() const { fetch_early(*key_); }

void AesGcm::seal(const Nonce& nonce, std::string_view associated, std::string_view plain,
                  char* sealed) const {
  gcm_context_data state;
  key_->run->encrypt(&key_->tables, &state, raw(sealed), raw(plain.data()), plain.size(),
                     nonce.data(), raw(associated.data()), associated.size(),
                     raw(sealed + plain.size()), kTagBytes);
}

// Short parts are copied together, and encrypted where they then lie. The cipher is quickest when
// it is given whole blocks.
void AesGcm::seal(const Nonce& nonce, std::string_view associated,
                  std::span<const std::string_view> parts, char* sealed) const {
  gcm_context_data state;
  char* copied = sealed;  // From here to `end` is not encrypted yet.
  char* end = sealed;
  const auto encrypt_copied = [&] {
    key_->run->encrypt_more(&key_->tables, &state, raw(copied), raw(copied), end - copied);
  };
  for (std::string_view part : parts) {
    if (part.size() >= kLeastBytesInSteps) {
      if (copied == sealed) {
        key_->run->begin(&key_->tables, &state, nonce.data(), raw(associated.data()),
                         associated.size());
      }
      const std::size_t head = (kBlockBytes - (end - copied) % kBlockBytes) % kBlockBytes;
      const std::string_view middle = part.substr(head, (part.size() - head) & ~(kBlockBytes - 1));
      end += part.copy(end, head);
      if (end > copied) encrypt_copied();
      take_steps(key_->run->encrypt_more, key_->tables, state, middle, end, middle.data());
      copied = end += middle.size();
      part.remove_prefix(head + middle.size());
    }
    end += part.copy(end, part.size());
  }
  if (copied == sealed) return seal(nonce, associated, std::string_view(sealed, end), sealed);
  if (end > copied) encrypt_copied();
  key_->run->end_encrypting(&key_->tables, &state, raw(end), kTagBytes);
}

bool AesGcm::open(const Nonce& nonce, std::string_view associated, std::string_view sealed,
                  char* plain) const {
  if (sealed.size() < kTagBytes) return false;
  const std::size_t size = sealed.size() - kTagBytes;
  gcm_context_data state;
  std::array<std::uint8_t, kTagBytes> tag{};
  if (size < kLeastBytesInSteps) {
    key_->run->decrypt(&key_->tables, &state, raw(plain), raw(sealed.data()), size, nonce.data(),
                       raw(associated.data()), associated.size(), tag.data(), tag.size());
  } else {
    key_->run->begin(&key_->tables, &state, nonce.data(), raw(associated.data()),
                     associated.size());
    take_steps(key_->run->decrypt_more, key_->tables, state, sealed.substr(0, size), plain, plain);
    key_->run->end_decrypting(&key_->tables, &state, tag.data(), tag.size());
  }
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
void AesGcm::seal(const Nonce&, std::string_view, std::span<const std::string_view>, char*) const {}
bool AesGcm::open(const Nonce&, std::string_view, std::string_view, char*) const { return false; }

}  // namespace convoy::crypto

#endif
