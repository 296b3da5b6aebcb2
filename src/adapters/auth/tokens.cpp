#include "adapters/auth/tokens.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "adapters/auth/claims.h"
#include "adapters/auth/jws.h"
#include "adapters/auth/key_file.h"
#include "adapters/auth/sign_in.h"
#include "adapters/crypto/crypto.h"

namespace convoy::auth {
namespace {

using nlohmann::json;
using Keys = std::vector<TokenKey>;

constexpr std::size_t kMostCountersignatures = 4;
constexpr std::size_t kSignatureLetters = 43;  // Of HS256.

const char* name_of(Audience audience) {
  return audience == Audience::kAdmin ? "convoy-admin" : "convoy";
}

std::uint64_t name_of(const TokenKey& key) { return std::hash<std::string>()(key.secret); }

// What is signed has three parts, so it is never a token's own signature.
std::string countersignature(const TokenKey& key, std::string_view signer,
                             std::string_view claims) {
  return absl::WebSafeBase64Escape(
      crypto::hmac_sha256(key.secret, fmt::format("also.{}.{}", signer, claims)));
}

// By the keys that signed before `signer`, for nodes whose file still ends with one of them.
json countersignatures(const Keys& keys, const TokenKey& signer, std::string_view claims) {
  json also = json::object();
  for (auto key = keys.rbegin(); key != keys.rend() && also.size() < kMostCountersignatures;
       ++key) {
    if (key->id == signer.id || audience_of(key->id) != audience_of(signer.id)) continue;
    also[key->id] = countersignature(*key, signer.id, claims);
  }
  return also;
}

// Only the node's newest key counts. Where the token's own key has been retired, that is a later
// one.
const TokenKey& countersigner(const Jwt& token, const TokenKey* newest) {
  const auto also = token.header.find("also");
  require(newest != nullptr && also != token.header.end() && also->contains(newest->id),
          fault::kUnknownKey);
  const std::string_view claims = token.signed_part.substr(token.signed_part.find('.') + 1);
  require(crypto::equal_secrets(countersignature(*newest, token.header.value("kid", ""), claims),
                                also->value(newest->id, "")),
          fault::kBadSignature);
  return *newest;
}

std::string sign(const Keys& keys, Audience audience, const std::string& name, WallTime expiry,
                 json claims) try {
  const TokenKey* key = signing_key(keys, audience);
  if (key == nullptr)
    throw std::runtime_error("no key signs such tokens: run `convoy keys create`");
  check_name(name);
  json header{{"alg", "HS256"}, {"typ", "JWT"}, {"kid", key->id}};
  claims.update({{"aud", name_of(audience)},
                 {"sub", name},
                 {"exp", std::chrono::system_clock::to_time_t(expiry)}});
  const std::string payload = claims.dump();
  // An edge signs with a new key as soon as it has it, and the student goes on to other edges.
  if (claims.contains("launched_by")) {
    if (json also = countersignatures(keys, *key, absl::WebSafeBase64Escape(payload));
        !also.empty()) {
      header["also"] = std::move(also);
    }
  }
  std::string token = sign_jws(header, payload, shared_key(key->secret));
  if (token.size() > kMaxTokenBytes) {
    throw std::invalid_argument(
        fmt::format("a token may have {} bytes: name courses, or fewer lectures", kMaxTokenBytes));
  }
  return token;
} catch (const json::type_error&) {
  throw std::invalid_argument("names and courses must be UTF-8");
}

const TokenKey& signer_of(const Jwt& token, const Keys& keys, Audience audience) {
  require(token.header.value("alg", "") == "HS256", fault::kBadAlgorithm);
  const auto key = std::ranges::find(keys, token.header.value("kid", ""), &TokenKey::id);
  if (key == keys.end()) return countersigner(token, signing_key(keys, audience));
  // cjose ignores the last letter's two spare bits, which would give one token four spellings.
  const bool canonical =
      token.signature.size() == kSignatureLetters &&
      std::string_view("AEIMQUYcgkosw048").find(token.signature.back()) != std::string_view::npos;
  require(canonical && verifies(token.whole, shared_key(key->secret)), fault::kBadSignature);
  require(audience_of(key->id) == audience, fault::kWrongAudience);
  return *key;
}

// Nothing is allowed that the token does not state, so a misspelt claim opens nothing.
Grant read_grant(const json& claims) {
  Grant grant{subject_of(claims)};
  require(claims.contains("lectures") || claims.contains("courses"), fault::kNoPermission);
  const json none = json::array();
  const json& lectures = claims.contains("lectures") ? claims["lectures"] : none;
  const json& courses = claims.contains("courses") ? claims["courses"] : none;
  require((lectures.is_array() || lectures == "all") && courses.is_array(), fault::kNoPermission);
  for (const json& course : courses) {
    require(is_valid_name(grant.courses.emplace_back(name_in(course))), fault::kNoPermission);
  }
  grant.teacher = claims.contains("teacher") && claims["teacher"] == true;
  grant.preview = grant.teacher || (claims.contains("preview") && claims["preview"] == true);
  grant.made_up = claims.contains("made_up") && claims["made_up"] == true;
  if (lectures == "all") return grant;
  grant.lectures.emplace();
  for (const json& lecture : lectures) {
    require(lecture.is_number_unsigned() &&
                lecture.get<std::uint64_t>() <= std::numeric_limits<LectureId>::max(),
            fault::kNoPermission);
    grant.lectures->push_back(lecture.get<LectureId>());
  }
  return grant;
}

json claims_of(const Grant& grant, WallTime issued) {
  json claims{{"lectures", grant.lectures ? json(*grant.lectures) : json("all")}};
  // Finer than a second: each is a link of its own, and one made just after a sign-out is valid.
  claims["iat"] = seconds_since_1970(issued);
  if (!grant.courses.empty()) claims["courses"] = grant.courses;
  if (grant.preview) claims["preview"] = true;
  if (grant.teacher) claims["teacher"] = true;
  if (grant.made_up) claims["made_up"] = true;
  return claims;
}

// A launch's token is one even without the claim: browsers' histories hold such of 0.6.0.
bool is_link(const json& claims) {
  // Many libraries write null for what is unset.
  const bool states_it = claims.contains("link") && !claims["link"].is_null();
  return (states_it && claims["link"].get<bool>()) || claims.contains("launched_by");
}

json verified_claims(std::string_view text, const Keys& keys, const PlatformKeys& platform,
                     Audience audience, WallTime now, std::uint64_t& key) {
  require(text.size() <= kMaxTokenBytes, fault::kTooLarge);
  const Jwt token(text);
  json claims;
  if (audience == Audience::kViewer && token.header.value("alg", "") != "HS256") {
    claims = platform.signed_claims(token, &key);
  } else {
    key = name_of(signer_of(token, keys, audience));
    claims = token.read_claims();
    require(claims.value("launched_by", platform.issuer()) == platform.issuer(),
            fault::kWrongIssuer);
  }
  require_audience(claims, name_of(audience));
  require_current(claims, now);
  return claims;
}

}  // namespace

void check_name(std::string_view name) {
  if (is_valid_name(name)) return;
  throw std::invalid_argument(
      fmt::format("a name needs 1 to {} bytes and no control character", kMaxStudentBytes));
}

TokenKeys TokenKeys::load(const std::filesystem::path& file) {
  return TokenKeys(read_token_keys(file));
}

TokenKeys TokenKeys::load_successor(const std::filesystem::path& file) const {
  TokenKeys next = load(file);
  for (const TokenKey& key : next.keys_) {
    const auto old = std::ranges::find(keys_, key.id, &TokenKey::id);
    if (old != keys_.end() && old->secret != key.secret && old->secret.starts_with(key.secret)) {
      throw std::runtime_error(
          fmt::format("{}: the secret of key {} has lost its end", file.string(), key.id));
    }
  }
  const bool adds_nothing =
      std::ranges::mismatch(keys_, next.keys_, {}, &TokenKey::id, &TokenKey::id).in2 ==
      next.keys_.end();
  if (!adds_nothing) return next;
  // No command retires the last key of a kind.
  for (const Audience audience : {Audience::kAdmin, Audience::kViewer}) {
    if (signing_key(keys_, audience) != nullptr && signing_key(next.keys_, audience) == nullptr)
      throw std::runtime_error(fmt::format("{} has lost its end", file.string()));
  }
  return next;
}

TokenKeys TokenKeys::generate() {
  return TokenKeys({random_token_key(Audience::kAdmin), random_token_key(Audience::kViewer)});
}

std::string TokenKeys::issue_viewer(const Grant& grant, WallTime expiry) const {
  return sign(keys_, Audience::kViewer, grant.student, expiry,
              claims_of(grant, std::chrono::system_clock::now()));
}

std::string TokenKeys::issue_link(const Grant& grant, WallTime expiry,
                                  const std::string& launched_by, const std::string& course_title,
                                  WallTime issued) const {
  json claims = claims_of(grant, issued);
  claims["link"] = true;
  if (!course_title.empty()) claims["course_title"] = course_title;
  if (!launched_by.empty()) claims["launched_by"] = launched_by;
  return sign(keys_, Audience::kViewer, grant.student, expiry, std::move(claims));
}

std::string TokenKeys::issue_admin(const std::string& name, WallTime expiry, Scope scope) const {
  return sign(keys_, Audience::kAdmin, name, expiry,
              {{"scope", scope == Scope::kOperate ? "operate" : "monitor"}});
}

TokenVerdict TokenKeys::verify_viewer(std::string_view token, WallTime now,
                                      const PlatformKeys& platform) const {
  return judged<Grant>([&] {
    std::uint64_t key = 0;
    const json claims = verified_claims(token, keys_, platform, Audience::kViewer, now, key);
    Grant grant = read_grant(claims);
    grant.proof = {.key = key,
                   .student = name_of_student(grant.student),
                   .link = is_link(claims) ? name_of_link(token) : 0,
                   .issued_us = issue_time(claims, now),
                   .expiry_s = claims["exp"].get<std::uint64_t>()};
    return grant;
  });
}

bool TokenKeys::has_key(std::uint64_t name) const {
  return std::ranges::any_of(keys_, [&](const TokenKey& key) { return name_of(key) == name; });
}

AdminVerdict TokenKeys::verify_admin(std::string_view token, WallTime now) const {
  return judged<Scope>([&] {
    std::uint64_t key = 0;
    const json claims = verified_claims(token, keys_, {}, Audience::kAdmin, now, key);
    subject_of(claims);
    return claims.value("scope", "") == "operate" ? Scope::kOperate : Scope::kMonitor;
  });
}

}  // namespace convoy::auth
