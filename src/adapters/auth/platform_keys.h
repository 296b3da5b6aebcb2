#pragma once

#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

struct _cjose_jwk_int;  // NOLINT(bugprone-reserved-identifier): the library's name.

namespace convoy::auth {

struct Jwt;

// The public keys with which the course platform signs. A copyable value for any thread.
class PlatformKeys {
 public:
  PlatformKeys() = default;
  // For a platform whose keys have not been fetched yet.
  explicit PlatformKeys(std::string issuer) : issuer_(std::move(issuer)), awaited_(true) {}
  // Takes a JSON Web Key Set, and keeps its keys for RS256 (2,048 bits or more) and ES256, which
  // may be none. Throws std::runtime_error if it is no key set.
  PlatformKeys(std::string issuer, std::string_view key_set);

  const std::string& issuer() const { return issuer_; }
  bool awaited() const { return awaited_; }
  std::size_t size() const { return keys_.size(); }
  // Throws a TokenFault unless the platform issued and signed it. `signer` gets the key's name.
  nlohmann::json signed_claims(const Jwt& token, std::uint64_t* signer = nullptr) const;
  bool has_key(std::uint64_t name) const;

 private:
  struct Key {
    std::string id;
    std::string algorithm;
    std::shared_ptr<_cjose_jwk_int> key;
    std::uint64_t name = 0;
  };

  std::string issuer_;
  bool awaited_ = false;
  std::vector<Key> keys_;
};

}  // namespace convoy::auth
