#include "adapters/auth/launch.h"

#include <boost/regex.hpp>

#include "adapters/auth/claims.h"
#include "adapters/crypto/crypto.h"

namespace convoy::auth {
namespace {

using nlohmann::json;

// One of LTI's claims, or a field of it. Nothing if it is absent.
std::string lti(const json& claims, const char* name, const char* field = nullptr) {
  const auto claim = claims.find(std::string("https://purl.imsglobal.org/spec/lti/claim/") + name);
  if (claim == claims.end()) return {};
  if (field == nullptr) return name_in(*claim);
  return claim->contains(field) ? name_in(claim->at(field)) : "";
}

// Only roles in the course count: a student here may be an instructor of the institution.
bool teaches(const json& claims) {
  static const boost::regex staff(
      R"((http://purl\.imsglobal\.org/vocab/lis/v2/membership[#/])?(Instructor|ContentDeveloper)(#\w+)?)");
  const json roles = claims.value("https://purl.imsglobal.org/spec/lti/claim/roles", json());
  return roles.is_array() && std::any_of(roles.begin(), roles.end(), [](const json& role) {
           return role.is_string() && boost::regex_match(role.get<std::string>(), staff);
         });
}

void require_clocks_agree(const json& claims, WallTime now) {
  const double seconds = std::chrono::duration<double>(now.time_since_epoch()).count();
  const double tolerance = std::chrono::duration<double>(kTimeToReturn).count();
  require(claims.contains("exp") && claims["exp"].is_number(), fault::kBadExpiry);
  const double expiry = claims["exp"];
  require(std::chrono::duration<double>(expiry - seconds) <= kLongestLifetime, fault::kBadExpiry);
  require(seconds - tolerance < expiry && seconds + tolerance >= claims.value("nbf", 0.0) &&
              std::abs(claims.value("iat", seconds) - seconds) <= tolerance,
          fault::kWrongClock);
}

std::optional<PickRequest> pick_request(const json& claims, WallTime now) {
  if (lti(claims, "message_type") != "LtiDeepLinkingRequest") return std::nullopt;
  const json settings = claims.value(
      "https://purl.imsglobal.org/spec/lti-dl/claim/deep_linking_settings", json::object());
  const std::string url = settings.value("deep_link_return_url", "");
  const json types = settings.value("accept_types", json::array());
  require((url.starts_with("https://") || url.starts_with("http://")) &&
              std::find(types.begin(), types.end(), "ltiResourceLink") != types.end(),
          fault::kNotALaunch);
  require(teaches(claims), fault::kNoPermission);
  const std::time_t seconds = std::chrono::system_clock::to_time_t(now);
  return PickRequest{url, lti(claims, "deployment_id"),
                     settings.contains("data") ? settings["data"].dump() : "",
                     std::chrono::seconds(claims.value("iat", seconds) - seconds)};
}

}  // namespace

std::variant<Launch, TokenFault> verify_launch(std::string_view id_token,
                                               const PlatformKeys& platform,
                                               const ExpectedLaunch& expected, WallTime now) {
  return judged<Launch>([&] {
    const json claims = platform.signed_claims(Jwt(id_token));
    require_audience(claims, expected.client_id);
    const bool alone = claims["aud"].size() == 1;
    require(claims.value("azp", alone ? expected.client_id : "") == expected.client_id,
            fault::kWrongAudience);
    require(crypto::equal_secrets(claims.value("nonce", ""), expected.nonce), fault::kOtherBrowser);
    require_clocks_agree(claims, now);
    const std::string deployment = lti(claims, "deployment_id");
    const auto pick = pick_request(claims, now);
    const bool is_link = lti(claims, "message_type") == "LtiResourceLinkRequest" &&
                         !lti(claims, "resource_link", "id").empty();
    require((is_link || pick) && lti(claims, "version") == "1.3.0" && !deployment.empty(),
            fault::kNotALaunch);
    require(expected.deployments == std::vector<std::string>{"all"} ||
                std::ranges::count(expected.deployments, deployment) > 0,
            fault::kWrongAudience);
    return Launch{subject_of(claims),
                  lti(claims, "context", "id"),
                  lti(claims, "context", "label"),
                  lti(claims, "custom", "lecture"),
                  lti(claims, "custom", "t"),
                  lti(claims, "target_link_uri"),
                  teaches(claims),
                  lti(claims, "context", "title"),
                  lti(claims, "launch_presentation", "locale"),
                  pick};
  });
}

}  // namespace convoy::auth
