#include "adapters/auth/platform_keys.h"

#include <cjose/cjose.h>

#include "adapters/auth/claims.h"
#include "adapters/auth/jws.h"

namespace convoy::auth {
namespace {

using nlohmann::json;

constexpr std::size_t kLeastRsaBits = 2048;

// All that makes a key is text. A number names it as its digits do, and null is an unset field.
json text_fields_of(const json& entry) {
  json fields = json::object();
  for (const auto& [name, value] : entry.items()) {
    if (value.is_string() || value.is_number_integer()) fields[name] = name_in(value);
  }
  return fields;
}

// The one algorithm that the key may be used with, or nothing.
std::string algorithm_for(const json& entry, const cjose_jwk_t* key) {
  if (key == nullptr || entry.value("use", "sig") != "sig") return {};
  const std::string type = entry.value("kty", "");
  std::string algorithm;
  if (type == "RSA" && cjose_jwk_get_keysize(key, nullptr) >= kLeastRsaBits) algorithm = "RS256";
  if (type == "EC" && entry.value("crv", "") == "P-256") algorithm = "ES256";
  return entry.value("alg", algorithm) == algorithm ? algorithm : "";
}

}  // namespace

PlatformKeys::PlatformKeys(std::string issuer, std::string_view key_set)
    : issuer_(std::move(issuer)) {
  const json document = json::parse(key_set, nullptr, false);
  const auto entries = document.find("keys");
  if (entries == document.end() || !entries->is_array()) {
    throw std::runtime_error("the answer is not a JSON Web Key Set");
  }
  for (const json& listed : *entries) {
    const json entry = text_fields_of(listed);
    const std::string text = entry.dump();
    const std::shared_ptr<cjose_jwk_t> key(cjose_jwk_import(text.data(), text.size(), nullptr),
                                           cjose_jwk_release);
    std::string algorithm = algorithm_for(entry, key.get());
    if (algorithm.empty()) continue;
    const std::size_t name = std::hash<std::string>()(entry.value("n", "") + entry.value("x", ""));
    keys_.push_back({entry.value("kid", ""), std::move(algorithm), key, name});
  }
}

bool PlatformKeys::has_key(std::uint64_t name) const {
  return std::ranges::find(keys_, name, &Key::name) != keys_.end();
}

json PlatformKeys::signed_claims(const Jwt& token, std::uint64_t* signer) const {
  const std::string algorithm = token.header.value("alg", "");
  require(algorithm == "RS256" || algorithm == "ES256", fault::kBadAlgorithm);
  require(!awaited_, fault::kNoKeys);
  const std::string id = token.header.contains("kid") ? name_in(token.header["kid"]) : "";
  const auto fits = [&](const Key& key) {
    return key.algorithm == algorithm && (id.empty() || key.id == id);
  };
  require(std::ranges::any_of(keys_, fits), fault::kUnknownKey);
  const auto found = std::ranges::find_if(
      keys_, [&](const Key& key) { return fits(key) && verifies(token.whole, key.key); });
  require(found != keys_.end(), fault::kBadSignature);
  if (signer != nullptr) *signer = found->name;
  json claims = token.read_claims();
  require(claims.value("iss", "") == issuer_, fault::kWrongIssuer);
  return claims;
}

}  // namespace convoy::auth
