#include "adapters/auth/jws.h"

#include <cjose/cjose.h>

#include <stdexcept>

namespace convoy::auth {
namespace {

using Jws = std::unique_ptr<cjose_jws_t, void (*)(cjose_jws_t*)>;

const std::uint8_t* bytes_of(std::string_view text) {
  return reinterpret_cast<const std::uint8_t*>(text.data());
}

}  // namespace

JwsKey shared_key(std::string_view secret) {
  return {cjose_jwk_create_oct_spec(bytes_of(secret), secret.size(), nullptr), cjose_jwk_release};
}

std::string sign_jws(const nlohmann::json& header, std::string_view payload, const JwsKey& key) {
  const std::unique_ptr<cjose_header_t, void (*)(cjose_header_t*)> fields(cjose_header_new(nullptr),
                                                                          cjose_header_release);
  bool whole = fields != nullptr;
  for (const auto& field : header.items()) {
    whole = whole && (field.value().is_string()
                          ? cjose_header_set(fields.get(), field.key().c_str(),
                                             field.value().get<std::string>().c_str(), nullptr)
                          : cjose_header_set_raw(fields.get(), field.key().c_str(),
                                                 field.value().dump().c_str(), nullptr));
  }
  const Jws made(
      whole ? cjose_jws_sign(key.get(), fields.get(), bytes_of(payload), payload.size(), nullptr)
            : nullptr,
      cjose_jws_release);
  const char* text = nullptr;
  if (!made || !cjose_jws_export(made.get(), &text, nullptr))
    throw std::runtime_error("a token could not be signed");
  return text;
}

bool verifies(std::string_view token, const JwsKey& key) {
  const Jws parsed(cjose_jws_import(token.data(), token.size(), nullptr), cjose_jws_release);
  return parsed && cjose_jws_verify(parsed.get(), key.get(), nullptr);
}

}  // namespace convoy::auth
