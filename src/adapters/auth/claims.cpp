#include "adapters/auth/claims.h"

#include <absl/strings/escaping.h>

#include "adapters/auth/tokens.h"

namespace convoy::auth {
namespace {

using nlohmann::json;

constexpr double kIssuerClockLeadSeconds = 60;

json decode(std::string_view part) {
  std::string text;
  require(absl::WebSafeBase64Unescape({part.data(), part.size()}, &text), fault::kMalformed);
  json object = json::parse(text);
  require(object.is_object(), fault::kMalformed);
  return object;
}

}  // namespace

Jwt::Jwt(std::string_view token) : whole(token) {
  require(!token.empty(), fault::kMissing);
  const auto is_allowed = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  };
  require(std::ranges::count(token, '.') == 2 && std::ranges::all_of(token, is_allowed),
          fault::kMalformed);
  signed_part = token.substr(0, token.rfind('.'));
  signature = token.substr(signed_part.size() + 1);
  require(token.find('.') <= kMaxTokenBytes, fault::kTooLarge);
  header = decode(token.substr(0, token.find('.')));
  require(!header.contains("crit"), fault::kBadAlgorithm);
}

json Jwt::read_claims() const { return decode(signed_part.substr(whole.find('.') + 1)); }

void require_audience(const json& claims, std::string_view audience) {
  // Iterating a JSON string yields the string itself, so one audience and a list both work.
  const auto audiences = claims.find("aud");
  require(audiences != claims.end() && !audiences->is_object() &&
              std::find(audiences->begin(), audiences->end(), audience) != audiences->end(),
          fault::kWrongAudience);
}

void require_current(const json& claims, WallTime now) {
  const double seconds = seconds_since_1970(now);
  const auto expiry = claims.find("exp");
  require(expiry != claims.end() && expiry->is_number(), fault::kBadExpiry);
  const std::chrono::duration<double> left(expiry->get<double>() - seconds);
  require(left <= kLongestLifetime, fault::kBadExpiry);
  require(left.count() > 0, fault::kExpired);
  require(seconds + kIssuerClockLeadSeconds >= claims.value("nbf", 0.0), fault::kNotYetValid);
}

std::uint64_t issue_time(const json& claims, WallTime now) {
  const auto claim = claims.find("iat");
  const double issued = claim != claims.end() && claim->is_number() ? claim->get<double>() : 0;
  const double latest = seconds_since_1970(now) + kIssuerClockLeadSeconds;
  return issued > 0 && issued <= latest ? static_cast<std::uint64_t>(issued * 1e6) : 0;
}

bool is_valid_name(std::string_view name) {
  // U+0080 to U+009F, in UTF-8.
  const auto high_control = [](unsigned char first, unsigned char second) {
    return first == 0xc2 && second < 0xa0;
  };
  return !name.empty() && name.size() <= kMaxStudentBytes &&
         std::ranges::none_of(name, [](unsigned char letter) { return std::iscntrl(letter); }) &&
         std::ranges::adjacent_find(name, high_control) == name.end();
}

std::string name_in(const json& value) {
  if (value.is_number_integer()) return value.dump();
  return value.is_string() ? value.get<std::string>() : "";
}

StudentId subject_of(const json& claims) {
  const auto claim = claims.find("sub");
  StudentId subject = claim == claims.end() ? "" : name_in(*claim);
  require(is_valid_name(subject), fault::kBadSubject);
  return subject;
}

}  // namespace convoy::auth
