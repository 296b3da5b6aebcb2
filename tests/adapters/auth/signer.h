#pragma once

#include <cjose/cjose.h>

#include <memory>
#include <nlohmann/json.hpp>

namespace convoy::auth {

// One of a course platform's keys.
class Signer {
 public:
  using json = nlohmann::json;

  Signer(std::string id, cjose_jwk_t* key, const char* algorithm)
      : id_(std::move(id)), key_(key, cjose_jwk_release), algorithm_(algorithm) {}
  static Signer rsa(const std::string& id, std::size_t bits = 2048) {
    return {id, cjose_jwk_create_RSA_random(bits, nullptr, 0, nullptr), "RS256"};
  }
  static Signer curve(const std::string& id) {
    return {id, cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr), "ES256"};
  }

  json public_key() const {
    const std::shared_ptr<char> text(cjose_jwk_to_json(key_.get(), false, nullptr), std::free);
    json key = json::parse(text.get());
    key["kid"] = id_;
    return key;
  }

  std::string sign(json claims, const json& patch) const {
    claims.merge_patch(patch);
    const std::string content = claims.dump();
    const std::shared_ptr<cjose_header_t> header(cjose_header_new(nullptr), cjose_header_release);
    cjose_header_set(header.get(), "alg", algorithm_, nullptr);
    cjose_header_set(header.get(), "kid", id_.c_str(), nullptr);
    const std::shared_ptr<cjose_jws_t> token(
        cjose_jws_sign(key_.get(), header.get(),
                       reinterpret_cast<const std::uint8_t*>(content.data()), content.size(),
                       nullptr),
        cjose_jws_release);
    const char* text = nullptr;
    cjose_jws_export(token.get(), &text, nullptr);
    return text;
  }

 private:
  std::string id_;
  std::shared_ptr<cjose_jwk_t> key_;
  const char* algorithm_;
};

inline std::string lti(const char* name) {
  return std::string("https://purl.imsglobal.org/spec/lti/claim/") + name;
}

}  // namespace convoy::auth
