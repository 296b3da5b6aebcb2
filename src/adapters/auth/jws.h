#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

struct _cjose_jwk_int;  // NOLINT(bugprone-reserved-identifier): the library's name.

// Internal to this folder: tokens' signatures, by cjose.

namespace convoy::auth {

using JwsKey = std::shared_ptr<_cjose_jwk_int>;

// For HS256.
JwsKey shared_key(std::string_view secret);
// By the algorithm that the header names.
std::string sign_jws(const nlohmann::json& header, std::string_view payload, const JwsKey& key);
// Likewise, so the caller must have checked that.
bool verifies(std::string_view token, const JwsKey& key);

}  // namespace convoy::auth
