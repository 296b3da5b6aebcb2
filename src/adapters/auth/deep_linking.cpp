#include "adapters/auth/deep_linking.h"
#include "adapters/auth/jws.h"

#include <absl/strings/escaping.h>
#include <cjose/cjose.h>

#include <nlohmann/json.hpp>

#include "adapters/auth/key_file.h"
#include "adapters/auth/key_folder.h"
#include "adapters/auth/sign_in.h"
#include "adapters/crypto/crypto.h"

namespace convoy::auth {
namespace {

using nlohmann::json;
using std::chrono::system_clock;

constexpr std::size_t kKeyBits = 2048;
const std::string kLti = "https://purl.imsglobal.org/spec/lti/claim/";
const std::string kDeepLinking = "https://purl.imsglobal.org/spec/lti-dl/claim/";

json to_json(const cjose_jwk_t* key, bool with_private_half) {
  const std::unique_ptr<char, void (*)(void*)> text(
      cjose_jwk_to_json(key, with_private_half, nullptr), std::free);
  if (!text) throw std::runtime_error("cannot write out an RSA key");
  return json::parse(text.get());
}

// Platforms keep a link's address, its custom parameters or both.
json content_item(const PickedLink& link, const std::string& launch_url) {
  json item{{"type", "ltiResourceLink"}, {"title", link.title}, {"url", launch_url}};
  if (link.lecture) {
    item["url"] = launch_url + "?lecture=" + std::to_string(*link.lecture);
    item["custom"] = {{"lecture", std::to_string(*link.lecture)}};
  }
  // The request named no address. With none, the platform uses the one that was registered.
  if (launch_url.find("://") == std::string::npos) item.erase("url");
  return item;
}

}  // namespace

std::string DeepLinking::generate_key() {
  const std::shared_ptr<cjose_jwk_t> key(cjose_jwk_create_RSA_random(kKeyBits, nullptr, 0, nullptr),
                                         cjose_jwk_release);
  json fields = to_json(key.get(), true);
  fields["kid"] = random_secret().substr(0, 16);
  return fields.dump() + '\n';
}

DeepLinking::DeepLinking(const std::filesystem::path& key_file)
    : secret_(read_file(key_file)),
      key_(cjose_jwk_import(secret_.data(), secret_.size(), nullptr), cjose_jwk_release) {
  if (!key_ || cjose_jwk_get_kid(key_.get(), nullptr) == nullptr) {
    throw std::runtime_error(key_file.string() + " holds no JSON Web Key with an id");
  }
}

std::string DeepLinking::public_key_set() const {
  json key = to_json(key_.get(), false);
  key.update({{"alg", "RS256"}, {"use", "sig"}});
  return json{{"keys", json::array({key})}}.dump();
}

std::string DeepLinking::ticket_for(const Launch& launch, const std::string& launch_url,
                                    WallTime expiry) const {
  const json fields{{"teacher", launch.student},
                    {"expiry", system_clock::to_time_t(expiry)},
                    {"launch_url", launch_url},
                    {"return_url", launch.pick->return_url},
                    {"deployment", launch.pick->deployment},
                    {"clock_lead", launch.pick->clock_lead.count()},
                    {"data", launch.pick->data}};
  return sealed(secret_, absl::WebSafeBase64Escape(fields.dump()));
}

std::optional<PickAnswer> DeepLinking::answer(std::string_view ticket, const StudentId& teacher,
                                              const std::vector<PickedLink>& links,
                                              const std::string& client_id,
                                              const std::string& issuer, WallTime now) const {
  const std::string content(ticket.substr(0, ticket.find(kSealMark)));
  std::string text;
  if (!crypto::equal_secrets(sealed(secret_, content), ticket) ||
      !absl::WebSafeBase64Unescape(content, &text)) {
    return std::nullopt;
  }
  const json fields = json::parse(text);
  const std::time_t seconds = system_clock::to_time_t(now);
  if (fields.at("teacher") != teacher || fields.at("expiry") <= seconds) return std::nullopt;
  json items = json::array();
  for (const PickedLink& link : links) items.push_back(content_item(link, fields.at("launch_url")));
  // Platforms take no answer that is a few minutes off by their own clocks.
  const std::time_t issued = seconds + fields.value("clock_lead", 0);
  json claims{{"iss", client_id},
              {"aud", issuer},
              {"iat", issued},
              {"exp", issued + kTimeToReturn.count()},
              {"nonce", random_secret().substr(0, 32)},
              {kLti + "message_type", "LtiDeepLinkingResponse"},
              {kLti + "version", "1.3.0"},
              {kLti + "deployment_id", fields.at("deployment")},
              {kDeepLinking + "content_items", items}};
  if (const std::string data = fields.at("data"); !data.empty())
    claims[kDeepLinking + "data"] = json::parse(data);
  return PickAnswer{fields.at("return_url"), sign(claims.dump())};
}

std::string DeepLinking::sign(const std::string& claims) const {
  const char* id = cjose_jwk_get_kid(key_.get(), nullptr);
  return sign_jws({{"alg", "RS256"}, {"typ", "JWT"}, {"kid", id}}, claims, key_);
}

}  // namespace convoy::auth
