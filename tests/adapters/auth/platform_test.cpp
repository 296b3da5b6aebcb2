// Tokens and launches that the course platform signs with its own keys.

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "adapters/auth/deep_linking.h"
#include "adapters/auth/launch.h"
#include "adapters/auth/signer.h"

namespace convoy::auth {
namespace {

using Courses = std::vector<std::string>;
using nlohmann::json;

constexpr WallTime kNow{1'800'000'000s};
constexpr const char* kIssuer = "https://courses.example.edu";

std::string_view outcome(const auto& verdict) {
  const auto* fault = std::get_if<TokenFault>(&verdict);
  return fault != nullptr ? fault->code : "accepted";
}

struct Platform : testing::Test {
  Signer rsa = Signer::rsa("r");
  Signer curve = Signer::curve("e");
  Signer weak = Signer::rsa("w", 1024);
  PlatformKeys keys{
      kIssuer, json{{"keys", {rsa.public_key(), curve.public_key(), weak.public_key()}}}.dump()};
  TokenKeys own = TokenKeys::generate();
  json token{{"iss", kIssuer},
             {"aud", "convoy"},
             {"sub", 48213},
             {"exp", 1'800'000'060},
             {"courses", {17}}};

  TokenVerdict verify(const Signer& signer, const json& patch = json::object()) {
    return own.verify_viewer(signer.sign(token, patch), kNow, keys);
  }

  std::variant<Launch, TokenFault> launch(const json& patch,
                                          const std::vector<std::string>& deployments = {"1"}) {
    const json claims{{"iss", kIssuer},
                      {"aud", "tool"},
                      {"sub", "ada"},
                      {"exp", 1'800'000'060},
                      {"nonce", "once"},
                      {lti("version"), "1.3.0"},
                      {lti("message_type"), "LtiResourceLinkRequest"},
                      {lti("deployment_id"), "1"},
                      {lti("resource_link"), {{"id", 5}}},
                      {lti("context"), {{"id", 17}, {"label", "ALG"}}}};
    return verify_launch(rsa.sign(claims, patch), keys, {"tool", deployments, "once"}, kNow);
  }
};

TEST_F(Platform, SignsTokensWithEitherAlgorithmForANumberedStudentAndACourse) {
  for (const Signer& signer : {rsa, curve}) {
    const Grant grant = std::get<Grant>(verify(signer));
    EXPECT_EQ(grant.student, "48213");
    EXPECT_TRUE(grant.allows(100'000, Courses{"17"}));
    EXPECT_FALSE(grant.allows(100'000, Courses{"18"}));
    EXPECT_FALSE(grant.allows(100'000, Courses()));
  }
}

TEST_F(Platform, LaunchesFromAnyDeploymentOnlyIfTheSettingSaysAll) {
  const json other{{lti("deployment_id"), "2"}};
  EXPECT_TRUE(std::holds_alternative<TokenFault>(launch(other, {})));
  EXPECT_TRUE(std::holds_alternative<Launch>(launch(other, {"all"})));
}

TEST_F(Platform, GivesAPreviewOnlyToThoseWhoTeachTheCourse) {
  const std::string lis = "http://purl.imsglobal.org/vocab/lis/v2/";
  for (const auto& [role, teaches] :
       std::map<std::string, bool>{{lis + "membership#Instructor", true},
                                   {lis + "membership/Instructor#TeachingAssistant", true},
                                   {lis + "membership#ContentDeveloper", true},
                                   {"Instructor", true},
                                   {lis + "membership#Mentor", false},
                                   {lis + "membership/Learner#Instructor", false},
                                   {lis + "institution/person#Instructor", false}}) {
    const json roles = json::array({lis + "membership#Learner", role});
    EXPECT_EQ(std::get<Launch>(launch({{lti("roles"), roles}})).teaches, teaches) << role;
  }
  EXPECT_FALSE(std::get<Launch>(launch(json::object())).teaches);
  EXPECT_FALSE(std::get<Grant>(verify(rsa)).preview);
  EXPECT_FALSE(std::get<Grant>(verify(rsa, {{"preview", "false"}})).preview);
  EXPECT_TRUE(std::get<Grant>(verify(rsa, {{"preview", true}})).preview);
}

TEST_F(Platform, IsNotImpersonated) {
  EXPECT_EQ(outcome(verify(Signer::rsa("r"))), "bad_signature");
  EXPECT_EQ(outcome(verify(Signer::curve("e"))), "bad_signature");
  EXPECT_EQ(outcome(verify(Signer::curve("new"))), "unknown_key");
  EXPECT_EQ(outcome(verify(weak)), "unknown_key");
  EXPECT_EQ(outcome(verify(rsa, {{"iss", "https://other.example.edu"}})), "wrong_issuer");
  const std::string content = absl::WebSafeBase64Escape(R"({"alg":"none","kid":"r"})") + "." +
                              absl::WebSafeBase64Escape(token.dump());
  EXPECT_EQ(outcome(own.verify_viewer(content + ".", kNow, keys)), "bad_algorithm");
}

TEST_F(Platform, MayListEntriesThatAreNotUnderstoodBesideAGoodKey) {
  const std::string rest = "," + rsa.public_key().dump() + "]}";
  std::vector<std::string> odd{
      "5", "null", "[]", R"({"x":)" + std::string(100'000, '[') + std::string(100'000, ']') + "}"};
  for (const char* name : {"alg", "use", "kid", "kty", "crv"}) {
    for (const json& value : {json(), json(5), json::object()}) {
      json entry = curve.public_key();
      entry[name] = value;
      odd.push_back(entry.dump());
    }
  }
  for (const std::string& entry : odd) {
    keys = PlatformKeys(kIssuer, R"({"keys":[)" + (entry + rest));
    EXPECT_EQ(outcome(verify(rsa)), "accepted");
  }
}

TEST_F(Platform, MayWriteAKeysUnsetFieldsAsNull) {
  json entry = rsa.public_key();
  entry["alg"] = entry["use"] = nullptr;
  keys = PlatformKeys(kIssuer, json{{"keys", {entry}}}.dump());
  EXPECT_EQ(outcome(verify(rsa)), "accepted");
}

TEST_F(Platform, CanWithdrawItsLastKey) {
  for (const json& left : {json::array(), json::array({weak.public_key()})}) {
    keys = PlatformKeys(kIssuer, json{{"keys", left}}.dump());
    EXPECT_EQ(outcome(verify(rsa)), "unknown_key");
  }
  for (const char* no_set : {"<html>", "{}", R"({"keys":null})", R"({"keys":"away"})"}) {
    EXPECT_THROW(PlatformKeys(kIssuer, no_set), std::runtime_error) << no_set;
  }
}

TEST_F(Platform, ALaunchesTokenIsVoidUnderAnotherIssuer) {
  const std::string launched = own.issue_link({"17"}, kNow + 1h, kIssuer);
  EXPECT_EQ(outcome(own.verify_viewer(launched, kNow, PlatformKeys(kIssuer))), "accepted");
  EXPECT_EQ(outcome(own.verify_viewer(launched, kNow, PlatformKeys("https://other.example.edu"))),
            "wrong_issuer");
}

TEST_F(Platform, CannotSignForAnOperator) {
  const json patch{{"aud", "convoy-admin"}, {"scope", "operate"}};
  EXPECT_EQ(outcome(own.verify_admin(rsa.sign(token, patch), kNow)), "bad_algorithm");
}

TEST_F(Platform, LaunchesOnlyWhatWasAskedFor) {
  EXPECT_EQ(std::get<Launch>(launch(json::object())).course_id, "17");
  const json both = json::array({"tool", "other"});
  const std::vector<std::pair<json, std::string_view>> cases{
      {{{"aud", json::array({"tool"})}}, "accepted"},
      {{{"aud", both}, {"azp", "tool"}}, "accepted"},
      {{{"aud", both}}, "wrong_audience"},
      {{{"aud", "other"}}, "wrong_audience"},
      {{{lti("deployment_id"), "2"}}, "wrong_audience"},
      {{{"nonce", "earlier"}}, "other_browser"},
      {{{"nonce", nullptr}}, "other_browser"},
      // Moodle's launch, from a clock that is 61 s or 10 minutes behind, and from one that is
      // ahead.
      {{{"exp", 1'799'999'999}}, "accepted"},
      {{{"exp", 1'799'999'460}}, "accepted"},
      {{{"exp", 1'799'999'400}}, "wrong_clock"},
      {{{"exp", 1'800'000'660}, {"nbf", 1'800'000'600}}, "accepted"},
      {{{"exp", 1'800'000'661}, {"nbf", 1'800'000'601}}, "wrong_clock"},
      {{{"exp", 1'800'000'660}, {"iat", 1'800'000'600}}, "accepted"},
      {{{"exp", 1'800'000'661}, {"iat", 1'800'000'601}}, "wrong_clock"},
      {{{"exp", 1'800'003'000}, {"iat", 1'799'999'400}}, "accepted"},
      {{{"exp", 1'800'002'999}, {"iat", 1'799'999'399}}, "wrong_clock"},
      {{{"exp", 1'799'000'000}, {"nonce", "earlier"}}, "other_browser"},
      {{{"exp", 1'800'000'060'000}}, "bad_expiry"},
      {{{"exp", nullptr}}, "bad_expiry"},
      {{{"sub", nullptr}}, "bad_subject"},
      {{{lti("version"), "1.1"}}, "not_a_launch"},
      {{{lti("resource_link"), nullptr}}, "not_a_launch"}};
  for (const auto& [patch, expected] : cases) EXPECT_EQ(outcome(launch(patch)), expected) << patch;
}

struct Picking : Platform {
  // The claims of the answer, when a lecture is picked 100 s after such a launch.
  json answer_to(json patch) {
    patch[lti("message_type")] = "LtiDeepLinkingRequest";
    patch[lti("roles")] = {"Instructor"};
    patch[claim + "deep_linking_settings"] = {{"deep_link_return_url", kIssuer},
                                              {"accept_types", {"ltiResourceLink"}}};
    const std::string file = testing::TempDir() + "lti-key-" + std::to_string(::getpid());
    std::ofstream(file) << key;
    const DeepLinking tool(file);
    std::filesystem::remove(file);
    const Launch asked = std::get<Launch>(launch(patch));
    const std::string ticket = tool.ticket_for(asked, asked.target + "/lti/launch", kNow + 1h);
    const std::string jwt = tool.answer(ticket, "ada", {{7, "Seven"}}, "tool", kIssuer, kNow + 100s)
                                .value_or(PickAnswer())
                                .jwt;
    std::string claims;
    const std::size_t first = jwt.find('.') + 1;
    absl::WebSafeBase64Unescape(jwt.substr(first, jwt.rfind('.') - first), &claims);
    return json::parse(claims);
  }

  const std::string claim = "https://purl.imsglobal.org/spec/lti-dl/claim/";
  const std::string key = DeepLinking::generate_key();
};

TEST_F(Picking, TheAnswerIsDatedByThePlatformsClock) {
  for (const std::int64_t its_time : {1'799'999'500, 1'800'000'000, 1'800'000'500}) {
    const json claims = answer_to({{"iat", its_time}, {"exp", its_time + 60}});
    EXPECT_EQ(claims.at("iat"), its_time + 100);
    EXPECT_EQ(claims.at("exp"), its_time + 700);
  }
}

TEST_F(Picking, ALinkHasAWholeAddressOrNone) {
  const auto item = [&](const json& target) {
    return answer_to({{lti("target_link_uri"), target}}).at(claim + "content_items").at(0);
  };
  EXPECT_EQ(item("https://a.example").at("url"), "https://a.example/lti/launch?lecture=7");
  EXPECT_FALSE(item(nullptr).contains("url"));
  EXPECT_EQ(item(nullptr).at("custom").at("lecture"), "7");
}

}  // namespace
}  // namespace convoy::auth
