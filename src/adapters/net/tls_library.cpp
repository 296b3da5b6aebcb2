#include <openssl/core_dispatch.h>
#include <openssl/provider.h>

#include <array>
#include <vector>

#include "adapters/net/tls_settings.h"
#include "base/core/invariant.h"

namespace convoy::net {
namespace {

using Library = std::unique_ptr<OSSL_LIB_CTX, void (*)(OSSL_LIB_CTX*)>;
using Provider = std::unique_ptr<OSSL_PROVIDER, int (*)(OSSL_PROVIDER*)>;

// Every instance of the default provider has the same lists.
const OSSL_PROVIDER* default_provider() {
  static const OSSL_PROVIDER* const provider = OSSL_PROVIDER_try_load(nullptr, "default", 1);
  return provider;
}

int tell_capabilities(void* /*context*/, const char* kind, OSSL_CALLBACK* tell, void* argument) {
  return OSSL_PROVIDER_get_capabilities(default_provider(), kind, tell, argument);
}

const OSSL_ALGORITHM* lean_algorithms(void* /*context*/, int operation, int* uncached) {
  const OSSL_ALGORITHM* all =
      OSSL_PROVIDER_query_operation(default_provider(), operation, uncached);
  if (operation != OSSL_OP_DECODER) return all;
  static const std::vector<OSSL_ALGORITHM> decoders = [all] {
    std::vector<OSSL_ALGORITHM> kept;
    for (const OSSL_ALGORITHM* each = all; each->algorithm_names != nullptr; ++each) {
      const std::string_view names = each->algorithm_names;
      const bool signs =
          names.starts_with("RSA") || names.starts_with("EC") || names.starts_with("ED");
      if (signs && std::string_view(each->property_definition).ends_with("=SubjectPublicKeyInfo")) {
        kept.push_back(*each);
      }
    }
    kept.emplace_back();
    return kept;
  }();
  return decoders.data();
}

// A provider's start takes no argument of ours.
thread_local const OSSL_PROVIDER* to_wrap = nullptr;

int start_lean_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*offered*/,
                        const OSSL_DISPATCH** functions, void** context) {
  static const std::array<OSSL_DISPATCH, 3> kFunctions{
      {{OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<void (*)()>(lean_algorithms)},
       {OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<void (*)()>(tell_capabilities)}}};
  *functions = kFunctions.data();
  *context = OSSL_PROVIDER_get0_provider_ctx(to_wrap);
  return 1;
}

struct Libraries {
  Library whole{OSSL_LIB_CTX_new(), OSSL_LIB_CTX_free};
  Provider algorithms{OSSL_PROVIDER_load(whole.get(), "default"), OSSL_PROVIDER_unload};
  Library lean{OSSL_LIB_CTX_new(), OSSL_LIB_CTX_free};
  Provider selection{nullptr, OSSL_PROVIDER_unload};
};

}  // namespace

std::shared_ptr<OSSL_LIB_CTX> make_lean_library() {
  const auto owner = std::make_shared<Libraries>();
  invariant(owner->whole && owner->algorithms && owner->lean, "OpenSSL starts");
  to_wrap = owner->algorithms.get();
  OSSL_PROVIDER_add_builtin(owner->lean.get(), "lean", start_lean_provider);
  owner->selection.reset(OSSL_PROVIDER_load(owner->lean.get(), "lean"));
  invariant(owner->selection != nullptr, "OpenSSL takes a provider");
  return {owner, owner->lean.get()};
}

}  // namespace convoy::net
