#include "adapters/auth/tokens.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest-spi.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "adapters/auth/key_file.h"
#include "adapters/auth/sign_in.h"
#include "adapters/auth/token_faults.h"
#include "adapters/auth/token_key_file.h"
#include "adapters/crypto/crypto.h"
#include "adapters/net/fixture.h"

namespace convoy::auth {
namespace {

using Courses = std::vector<std::string>;
using nlohmann::json;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr WallTime kNow{1'800'000'000s};
constexpr WallTime kLater = kNow + 1h;

std::string base64_url(const std::string& bytes) { return absl::WebSafeBase64Escape(bytes); }

// The fault's code, or "accepted".
template <typename Verdict>
std::string_view outcome(const Verdict& verdict) {
  const auto* fault = std::get_if<TokenFault>(&verdict);
  return fault != nullptr ? fault->code : "accepted";
}

struct Tokens : testing::Test {
  net::TemporaryKeys folder;
  TokenKeys keys = TokenKeys::load(folder.token_keys());
  TokenKey key = read_token_keys(folder.token_keys()).back();

  // Signs as a course platform would, after changing a valid token by JSON merge patches.
  std::string sign_patched(const char* claims_patch, const char* header_patch = "{}") {
    json header{{"alg", "HS256"}, {"kid", key.id}};
    json claims{{"aud", "convoy"}, {"sub", "ada"}, {"exp", 1'800'000'001}, {"lectures", "all"}};
    header.merge_patch(json::parse(header_patch));
    claims.merge_patch(json::parse(claims_patch));
    return sign(header, claims);
  }

  std::string sign(const json& header, const json& claims) const {
    const std::string content = base64_url(header.dump()) + "." + base64_url(claims.dump());
    return content + "." + base64_url(crypto::hmac_sha256(key.secret, content));
  }

  TokenVerdict verify_patched(const char* claims_patch, const char* header_patch = "{}") {
    return keys.verify_viewer(sign_patched(claims_patch, header_patch), kNow);
  }
};

TEST_F(Tokens, CarryTheGrantUntilTheyExpire) {
  const std::string token = keys.issue_viewer({"zoë", {{7, 12}}, {"Álgebra"}}, kLater);
  const auto grant = std::get<Grant>(keys.verify_viewer(token, kLater - 1s));
  EXPECT_EQ(grant.student, "zoë");
  EXPECT_TRUE(grant.allows(12, Courses()));
  EXPECT_TRUE(grant.allows(8, Courses{"Álgebra"}));
  EXPECT_FALSE(grant.allows(8, Courses()));
  EXPECT_FALSE(grant.allows(8, Courses{"Algebra"}));
  EXPECT_EQ(outcome(keys.verify_viewer(token, kLater)), "expired");
  EXPECT_TRUE(std::get<Grant>(keys.verify_viewer(keys.issue_viewer({"ada"}, kLater), kNow))
                  .allows(8, Courses()));
}

TEST_F(Tokens, KeepViewersAndOperatorsApart) {
  EXPECT_EQ(outcome(keys.verify_admin(keys.issue_admin("root", kLater), kNow)), "accepted");
  EXPECT_EQ(outcome(keys.verify_viewer(keys.issue_admin("root", kLater), kNow)), "wrong_audience");
  EXPECT_EQ(outcome(keys.verify_admin(keys.issue_viewer({"root"}, kLater), kNow)),
            "wrong_audience");
}

TEST_F(Tokens, ForOperatorsCannotBeSignedWithTheCoursePlatformsKey) {
  EXPECT_NE(outcome(keys.verify_admin(sign_patched(R"({"aud":"convoy-admin"})"), kNow)),
            "accepted");
  key = read_token_keys(folder.token_keys()).front();
  EXPECT_EQ(outcome(keys.verify_admin(sign_patched(R"({"aud":"convoy-admin"})"), kNow)),
            "accepted");
  EXPECT_THROW(folder.retire_token_key(key.id), std::runtime_error);
}

TEST_F(Tokens, ChangeTheClusterOnlyIfTheySaySo) {
  const auto scope = [&](const std::string& token) {
    return std::get<Scope>(keys.verify_admin(token, kNow));
  };
  EXPECT_EQ(scope(keys.issue_admin("grace", kLater, Scope::kOperate)), Scope::kOperate);
  EXPECT_EQ(scope(keys.issue_admin("prometheus", kLater)), Scope::kMonitor);
  key = read_token_keys(folder.token_keys()).front();
  EXPECT_EQ(scope(sign_patched(R"({"aud":"convoy-admin"})")), Scope::kMonitor);  // As in 0.2.0.
  EXPECT_EQ(scope(sign_patched(R"({"aud":"convoy-admin","scope":"operat"})")), Scope::kMonitor);
}

TEST_F(Tokens, FailAfterAnyChangeOrCut) {
  const std::string token = keys.issue_viewer({"ada"}, kLater);
  for (std::size_t index = 0; index < token.size(); ++index) {
    EXPECT_NE(outcome(keys.verify_viewer(token.substr(0, index), kNow)), "accepted");
    for (const char letter : {'A', 'z', '.', '\xff', '\0'}) {
      std::string changed = token;
      changed[index] = letter;
      EXPECT_EQ(outcome(keys.verify_viewer(changed, kNow)) == "accepted", changed == token);
    }
  }
  EXPECT_EQ(outcome(keys.verify_viewer("", kNow)), "missing");
  EXPECT_EQ(outcome(keys.verify_viewer("..", kNow)), "malformed");
  EXPECT_EQ(outcome(keys.verify_viewer(token + "A", kNow)), "bad_signature");
  EXPECT_EQ(outcome(keys.verify_viewer(token + std::string(8192, 'A'), kNow)), "too_large");
  EXPECT_EQ(outcome(TokenKeys::generate().verify_viewer(token, kNow)), "unknown_key");
}

TEST_F(Tokens, AcceptWhatOtherIssuersWrite) {
  for (const char* patch : {"{}", R"({"aud":["lms","convoy"]})", R"({"exp":1800000000.5})",
                            R"({"nbf":1800000030,"iss":"lms"})", R"({"exp":1834000000})"}) {
    EXPECT_EQ(outcome(verify_patched(patch)), "accepted") << patch;
  }
  EXPECT_FALSE(std::get<Grant>(verify_patched(R"({"lectures":[]})")).allows(0, Courses()));
  EXPECT_EQ(std::get<Grant>(verify_patched(R"({"sub":9007199254740993})")).student,
            "9007199254740993");
  const auto by_course = std::get<Grant>(verify_patched(R"({"lectures":null,"courses":[42,"B"]})"));
  EXPECT_TRUE(by_course.allows(1, Courses{"42"}));
  EXPECT_FALSE(by_course.allows(1, Courses{"C"}));
  EXPECT_FALSE(by_course.allows(1, Courses()));
}

TEST_F(Tokens, RefuseBadClaimsEvenIfSignedAndSayWhy) {
  const std::map<std::string, std::vector<const char*>> patches{
      {"bad_expiry",
       {R"({"exp":null})", R"({"exp":"never"})", R"({"exp":1800003600000})", R"({"exp":1e300})",
        R"({"exp":1835000000})"}},
      {"expired", {R"({"exp":-1})", R"({"exp":3600})"}},
      {"not_yet_valid", {R"({"nbf":1800003600})", R"({"nbf":1800000000000})"}},
      {"wrong_audience", {R"({"aud":null})", R"({"aud":"lms"})"}},
      {"bad_subject",
       {R"({"sub":null})", R"({"sub":""})", R"({"sub":7.5})", R"({"sub":"a\u0000b"})",
        R"({"sub":"a\u0085b"})"}},
      {"no_permission",
       {R"({"lectures":null})", R"({"lectures":null,"lecture":[7]})", R"({"lectures":7})",
        R"({"lectures":"7,12"})", R"({"lectures":[-1]})", R"({"lectures":[4294967303]})",
        R"({"lectures":["7"]})", R"({"courses":"all"})", R"({"courses":[""]})"}},
      {"malformed", {"[]"}}};
  for (const auto& [reason, cases] : patches) {
    for (const char* patch : cases) EXPECT_EQ(outcome(verify_patched(patch)), reason) << patch;
  }
}

TEST_F(Tokens, PinTheAlgorithmAndTheKey) {
  for (const char* patch : {R"({"alg":"none"})", R"({"alg":"odd"})", R"({"alg":null})"}) {
    EXPECT_EQ(outcome(verify_patched("{}", patch)), "bad_algorithm") << patch;
  }
  for (const char* patch : {R"({"alg":"RS256"})", R"({"kid":null})", R"({"kid":"other"})"}) {
    EXPECT_EQ(outcome(verify_patched("{}", patch)), "unknown_key") << patch;
  }
}

TEST_F(Tokens, ThatAreRefusedAreCountedByReasonAndLoggedWithoutTheirSecrets) {
  const TokenKeyFile file(folder.token_keys());
  const std::string token = sign_patched(R"({"exp":1,"iss":"a\nb"})");
  file.judge_viewer(token);
  TokenKeyFile(file).judge_viewer(token);
  file.judge_admin("");
  EXPECT_EQ(file.refusals().at("expired"), 2);
  EXPECT_EQ(file.refusals().at("missing"), 1);
  EXPECT_EQ(file.refusals().at("bad_signature"), 0);
  EXPECT_EQ(describe_token(token),
            R"(, alg "HS256", kid ")" + key.id + R"(", iss "a\nb", aud "convoy", exp 1)");
}

struct SignIns : Tokens {
  TokenKeyFile file{folder.token_keys()};
  WallTime expiry = std::chrono::system_clock::now() + 1h;
  std::string token = keys.issue_link({"ada"}, expiry);

  Proof proof_of(const std::string& text) { return std::get<Grant>(file.judge_link(text)).proof; }
};

TEST_F(SignIns, OutliveTheirLinkWhichNoRewritingRevives) {
  const std::string sign_in = file.seal(token);
  const std::string another = keys.issue_viewer({"ada"}, expiry);
  EXPECT_EQ(outcome(file.judge_viewer(token)), "only_a_link");
  EXPECT_EQ(outcome(file.judge_viewer(sign_in)), "accepted");
  EXPECT_EQ(outcome(file.judge_viewer(another)), "accepted");
  EXPECT_EQ(outcome(file.judge_link(sign_in)), "used_link");
  for (const std::string& forged : {token + "~", sign_in + "A", sealed("guess", token),
                                    token + file.seal(another).substr(another.size())}) {
    EXPECT_EQ(outcome(file.judge_viewer(forged)), "malformed") << forged;
  }
  EXPECT_EQ(name_of_link("a.claims.b"), name_of_link("other.claims.signature"));
}

TEST_F(SignIns, ComeOnlyFromATokenThatIsMarkedAndDatedAsALink) {
  const std::time_t now = std::time(nullptr);
  const auto with = [&](json claims) {
    claims["exp"] = now + 3600;
    return sign_patched(claims.dump().c_str());
  };
  EXPECT_EQ(outcome(file.judge_link(with({{"link", true}, {"iat", now}}))), "accepted");
  for (const json& claims : {json{{"iat", now}}, json{{"link", false}, {"iat", now}},
                             json{{"link", true}}, json{{"link", true}, {"iat", now + 3000}}}) {
    EXPECT_EQ(outcome(file.judge_link(with(claims))), "not_a_link") << claims;
  }
  EXPECT_EQ(outcome(file.judge_viewer(with({{"link", true}}))), "only_a_link");
  EXPECT_EQ(outcome(file.judge_viewer(with({{"link", "true"}}))), "malformed");
  const json unset{{"aud", "convoy"},
                   {"sub", "ada"},
                   {"exp", now + 3600},
                   {"lectures", "all"},
                   {"link", nullptr}};
  EXPECT_EQ(outcome(file.judge_viewer(sign({{"alg", "HS256"}, {"kid", key.id}}, unset))),
            "accepted");
  EXPECT_EQ(outcome(file.judge_viewer(with({{"launched_by", ""}}))), "only_a_link");
}

TEST_F(SignIns, HaveNamesThatNeverChange) {
  EXPECT_EQ(name_of_student("abc"), 0xa9993e364706816aU);
  EXPECT_EQ(name_of_link("header.abc.signature"), 0xa9993e364706816aU);
}

TEST_F(SignIns, EndWithAllThatTheStudentWasGivenBefore) {
  const Proof proof = proof_of(token);
  file.note_sign_outs({{name_of_student("ada"), proof.issued_us}});
  EXPECT_EQ(file.withdrawal(proof), fault::kSignedOut);
  EXPECT_EQ(outcome(file.judge_link(token)), "signed_out");
  EXPECT_EQ(outcome(file.judge_viewer(file.seal(token))), "signed_out");
  EXPECT_EQ(outcome(file.judge_viewer(keys.issue_viewer({"ada"}, expiry))), "accepted");
  EXPECT_EQ(outcome(file.judge_viewer(keys.issue_viewer({"bob"}, expiry))), "accepted");
  const auto seconds = std::chrono::system_clock::to_time_t(expiry);
  for (const json& issued : {json(), json("now"), json(-1), json(1000 * seconds)}) {
    const json patch{{"exp", seconds}, {"iat", issued}};
    EXPECT_EQ(outcome(file.judge_viewer(sign_patched(patch.dump().c_str()))), "signed_out")
        << issued;
  }
}

TEST(TokenFaults, NeedNoEscapingInJson) {
  for (const TokenFault& known : fault::kAll) {
    EXPECT_EQ(json(known.message).dump(), '"' + std::string(known.message) + '"');
  }
}

TEST_F(Tokens, HoldOver800IngestedLectures) {
  EXPECT_NO_THROW(keys.issue_viewer({"ada", std::vector<LectureId>(840, 999'999)}, kLater));
}

TEST_F(Tokens, AreNotIssuedIfTheyWouldNotVerify) {
  EXPECT_THROW(keys.issue_viewer({std::string(kMaxStudentBytes + 1, 'a')}, kLater),
               std::invalid_argument);
  EXPECT_THROW(keys.issue_viewer({"ada", std::vector<LectureId>(2000, 11'999)}, kLater),
               std::invalid_argument);
}

TEST_F(Tokens, SurviveARotationUntilTheirKeyIsRetired) {
  TokenKeyFile file(folder.token_keys());
  const std::string old_token = file.keys(Time(1s)).issue_viewer({"ada"}, kLater);
  const std::string new_id = folder.add_token_key();
  const std::string new_token = file.keys(Time(2s)).issue_viewer({"ada"}, kLater);
  EXPECT_EQ(outcome(file.keys(Time(2s)).verify_viewer(old_token, kNow)), "accepted");

  EXPECT_THROW(folder.retire_token_key(new_id), std::runtime_error);
  EXPECT_THROW(folder.retire_token_key("unknown"), std::runtime_error);
  folder.retire_token_key(key.id);
  EXPECT_EQ(outcome(file.keys(Time(3s)).verify_viewer(old_token, kNow)), "unknown_key");
  EXPECT_EQ(outcome(file.keys(Time(3s)).verify_viewer(new_token, kNow)), "accepted");

  std::ofstream(folder.token_keys()) << "\nid short\n";
  EXPECT_EQ(outcome(file.keys(Time(4s)).verify_viewer(new_token, kNow)), "accepted");
  EXPECT_THAT([&] { TokenKeys::load(folder.token_keys()); },
              ThrowsMessage<std::runtime_error>(HasSubstr("line 2")));
}

TEST_F(Tokens, HaveTheirClaimsReadOnlyOnceTheSignatureHolds) {
  const std::string header = base64_url(json{{"alg", "HS256"}, {"kid", key.id}}.dump());
  EXPECT_EQ(outcome(keys.verify_viewer(header + "." + base64_url("{[") + ".AAAA", kNow)),
            "bad_signature");
}

TEST_F(Tokens, OutlastAKeyFileThatIsCutInsideASecret) {
  const TokenKeyFile file(folder.token_keys());
  auto after_writing = [&, seconds = 0](const std::string& content) mutable {
    write_private_file(folder.token_keys(), content);
    const std::string token = file.keys(Time(++seconds * 1s)).issue_viewer({"ada"}, kLater);
    return outcome(keys.verify_viewer(token, kNow));
  };
  const std::string whole = read_file(folder.token_keys());
  const std::string cut = whole.substr(0, whole.size() - 20);
  EXPECT_EQ(after_writing(cut), "accepted");
  EXPECT_EQ(after_writing(cut + "\n"), "accepted");
  const TokenKey next = random_token_key(Audience::kViewer);
  EXPECT_EQ(after_writing(whole + next.id + " " + next.secret.substr(0, 45)), "accepted");
  // A last line with no end is no fault in itself.
  EXPECT_EQ(after_writing(whole + next.id + " " + next.secret), "unknown_key");
  EXPECT_EQ(after_writing(whole), "accepted");
  EXPECT_EQ(after_writing(whole + "platform " + std::string(32, 'a')), "unknown_key");
}

TEST_F(Tokens, OutlastAKeyFileThatHasLostItsLastLine) {
  const TokenKeyFile file(folder.token_keys());
  const std::string whole = read_file(folder.token_keys());
  write_private_file(folder.token_keys(), whole.substr(0, whole.rfind('\n', whole.size() - 2) + 1));
  const std::string token = keys.issue_viewer({"ada"}, kLater);
  EXPECT_EQ(outcome(file.keys(Time(1s)).verify_viewer(token, kNow)), "accepted");
}

TEST_F(Tokens, AKeyThatIsCutShortIsRefusedThoughItsLineEnds) {
  const TokenKey next = random_token_key(Audience::kViewer);
  const std::string whole = read_file(folder.token_keys());
  const std::string line = next.id + " " + next.secret.substr(0, 45) + "\n";
  write_private_file(folder.token_keys(), whole + line);
  EXPECT_THAT([&] { TokenKeys::load(folder.token_keys()); },
              ThrowsMessage<std::runtime_error>(HasSubstr("has lost its end")));
  // An operator's own key may look like that, and outlasts the commands that write the file anew.
  write_private_file(folder.token_keys(), whole + "# whole: " + next.id + "\n" + line);
  folder.add_token_key();
  EXPECT_EQ(read_token_keys(folder.token_keys()).at(2).secret, next.secret.substr(0, 45));
}

TEST_F(Tokens, KnownBugAFileThatIsCutAtTheEndOfALineIsTaken) {
  const std::string before = read_file(folder.token_keys());
  folder.add_token_key();
  const TokenKeys rotated = TokenKeys::load(folder.token_keys());
  write_private_file(folder.token_keys(), before);
  EXPECT_NONFATAL_FAILURE(EXPECT_ANY_THROW(rotated.load_successor(folder.token_keys())), "doesn't");
}

// 0.5.0 took it.
TEST_F(Tokens, KnownBugAnOwnKeyThatLooksCutShortIsRefused) {
  const std::string whole = read_file(folder.token_keys());
  write_private_file(folder.token_keys(), whole + "20260901 " + std::string(32, 'a') + "\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(TokenKeys::load(folder.token_keys())),
                          "has lost its end");
}

TEST_F(Tokens, OfALaunchWorkWhereANewKeyHasNotArrivedButNotOnceItIsRetired) {
  const PlatformKeys platform("https://courses.example.edu");
  const auto now_on_disk = [&] { return TokenKeys::load(folder.token_keys()); };
  const auto launch = [&](const char* student) {
    return now_on_disk().issue_link({student}, kLater, platform.issuer());
  };
  const std::string second = folder.add_token_key();
  const std::string token = launch("ada");
  EXPECT_EQ(outcome(keys.verify_viewer(token, kNow, platform)), "accepted");
  const std::string other = launch("bob");
  const std::string mixed = token.substr(0, token.find('.')) + other.substr(other.find('.'));
  EXPECT_EQ(outcome(keys.verify_viewer(mixed, kNow, platform)), "bad_signature");
  EXPECT_EQ(outcome(keys.verify_admin(token, kNow)), "unknown_key");
  folder.add_token_key();
  EXPECT_EQ(outcome(keys.verify_viewer(launch("ada"), kNow, platform)), "accepted");
  folder.retire_token_key(second);
  EXPECT_EQ(outcome(now_on_disk().verify_viewer(token, kNow, platform)), "unknown_key");
}

TEST(KeyFolder, LosesNoChangeThatIsMadeBesideAnother) {
  const net::TemporaryKeys folder;
  std::vector<std::string> old_ids(8);
  for (std::string& id : old_ids) id = folder.add_token_key();
  folder.add_token_key();
  const std::size_t before = read_token_keys(folder.token_keys()).size();
  {
    std::vector<std::jthread> commands;
    for (const std::string& id : old_ids) {
      commands.emplace_back([&] { folder.retire_token_key(id); });
      commands.emplace_back([&] { folder.add_token_key(); });
    }
  }
  const std::vector<TokenKey> left = read_token_keys(folder.token_keys());
  EXPECT_EQ(left.size(), before);
  for (const std::string& id : old_ids) EXPECT_EQ(std::ranges::count(left, id, &TokenKey::id), 0);
}

TEST(KeyFolder, IsPrivateAndNeverOverwritten) {
  using std::filesystem::perms;
  const net::TemporaryKeys folder;
  EXPECT_EQ(status(folder.path).permissions(), perms::owner_all);
  for (const auto& file :
       {folder.cluster_secret(), folder.token_keys(), folder.private_key(), folder.certificate()}) {
    EXPECT_EQ(status(file).permissions(), perms::owner_read | perms::owner_write);
    const std::string before = read_file(file);
    folder.create_missing();
    EXPECT_EQ(read_file(file), before);
  }
}

TEST(KeyFolder, KeepsAServicesAccessThroughARotation) {
  using std::filesystem::perms;
  const net::TemporaryKeys folder;
  const perms shared = perms::owner_read | perms::owner_write | perms::group_read;
  permissions(folder.token_keys(), shared);
  folder.add_token_key();
  EXPECT_EQ(status(folder.token_keys()).permissions(), shared);
}

TEST(KeyFolder, RefusesAWeakSecretAndAStrangeHost) {
  const net::TemporaryKeys folder;
  EXPECT_EQ(read_cluster_secret(folder.cluster_secret()).size(), 64);
  std::ofstream(folder.cluster_secret()) << "password\n";
  EXPECT_THROW(read_cluster_secret(folder.cluster_secret()), std::runtime_error);
  EXPECT_THROW(folder.create_missing({"a,DNS:b"}), std::runtime_error);
}

}  // namespace
}  // namespace convoy::auth
