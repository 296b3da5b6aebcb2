#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "adapters/auth/token_faults.h"

// Internal to this folder: reading a JWT, for tokens and launches alike. A check that fails throws
// its TokenFault, and `judged` turns that into a value.

namespace convoy::auth {

// The parts of a token, none of them verified.
struct Jwt {
  explicit Jwt(std::string_view token);

  // Parsing them is dear, so check the signature first.
  nlohmann::json read_claims() const;

  std::string_view whole;
  std::string_view signed_part;
  std::string_view signature;
  nlohmann::json header;
};

inline void require(bool holds, const TokenFault& fault) {
  if (!holds) throw fault;  // NOLINT(misc-throw-by-value-catch-by-reference)
}

template <typename Result>
std::variant<Result, TokenFault> judged(auto check) {
  try {
    return check();
  } catch (const TokenFault& fault) {
    return fault;
  } catch (const nlohmann::json::exception&) {
    return fault::kMalformed;
  }
}

inline double seconds_since_1970(std::chrono::system_clock::time_point time) {
  return std::chrono::duration<double>(time.time_since_epoch()).count();
}

void require_audience(const nlohmann::json& claims, std::string_view audience);
void require_current(const nlohmann::json& claims, std::chrono::system_clock::time_point now);
// In microseconds since 1970. 0 if there is no `iat`, or one in the future, which would outlast
// any sign-out.
std::uint64_t issue_time(const nlohmann::json& claims, std::chrono::system_clock::time_point now);

bool is_valid_name(std::string_view name);
// Text as it is, a whole number as its digits, and anything else as nothing.
std::string name_in(const nlohmann::json& value);
StudentId subject_of(const nlohmann::json& claims);

}  // namespace convoy::auth
