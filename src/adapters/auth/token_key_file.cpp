#include "adapters/auth/token_key_file.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "adapters/auth/claims.h"
#include "adapters/auth/sign_in.h"
#include "adapters/crypto/crypto.h"
#include "base/core/clock.h"
#include "base/core/complaints.h"

namespace convoy::auth {
namespace {

using nlohmann::json;

constexpr std::size_t kLoggedBytesOfAField = 100;

}  // namespace

struct TokenKeyFile::Shared {
  struct Tally {
    std::uint64_t count = 0;
    Time quiet_until{};
  };

  explicit Shared(std::filesystem::path path)
      : file(std::move(path)), keys(TokenKeys::load(file)) {}

  std::mutex mutex;
  std::filesystem::path file;
  TokenKeys keys;
  PlatformKeys platform;
  std::string seal_secret = crypto::random_bytes(32);
  SignOuts sign_outs;
  std::set<std::uint64_t> spent_links;
  std::uint64_t revision = 0;
  Time next_read{};
  std::string last_error;
  std::map<std::string_view, Tally> refusals;
};

TokenKeyFile::TokenKeyFile(std::filesystem::path file)
    : shared_(std::make_shared<Shared>(std::move(file))) {
  for (const TokenFault& known : fault::kAll) shared_->refusals[known.code] = {};
}

TokenKeys TokenKeyFile::keys(Time now) const {
  Shared& shared = *shared_;
  const std::scoped_lock lock(shared.mutex);
  if (now < shared.next_read) return shared.keys;
  shared.next_read = now + 1s;
  try {
    TokenKeys next = shared.keys.load_successor(shared.file);
    if (next != shared.keys) ++shared.revision;
    shared.keys = std::move(next);
    shared.last_error.clear();
  } catch (const std::runtime_error& error) {
    if (shared.last_error != error.what()) {
      spdlog::error("keeping the old token keys: {}", error.what());
    }
    shared.last_error = error.what();
  }
  return shared.keys;
}

PlatformKeys TokenKeyFile::platform_keys() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->platform;
}

void TokenKeyFile::trust(PlatformKeys platform) const {
  const std::scoped_lock lock(shared_->mutex);
  shared_->platform = std::move(platform);
  ++shared_->revision;
}

void TokenKeyFile::seal_with(std::string secret) const {
  const std::scoped_lock lock(shared_->mutex);
  shared_->seal_secret = std::move(secret);
}

std::string TokenKeyFile::seal(std::string_view token) const {
  std::unique_lock lock(shared_->mutex);
  const std::string secret = shared_->seal_secret;
  lock.unlock();
  return sealed(secret, token);
}

void TokenKeyFile::note_sign_outs(SignOuts sign_outs) const {
  const std::scoped_lock lock(shared_->mutex);
  shared_->sign_outs = std::move(sign_outs);
  ++shared_->revision;
}

void TokenKeyFile::note_spent_links(std::set<std::uint64_t> links) const {
  const std::scoped_lock lock(shared_->mutex);
  shared_->spent_links = std::move(links);
}

bool TokenKeyFile::is_spent(std::string_view bare) const {
  const std::scoped_lock lock(shared_->mutex);
  return !shared_->spent_links.empty() && shared_->spent_links.contains(name_of_link(bare));
}

std::optional<TokenFault> TokenKeyFile::withdrawal(const Proof& proof) const {
  const Shared& shared = *shared_;
  const std::scoped_lock lock(shared_->mutex);
  if (!shared.keys.has_key(proof.key) && !shared.platform.has_key(proof.key)) {
    return fault::kUnknownKey;
  }
  const auto sign_out = shared.sign_outs.find(proof.student);
  if (sign_out != shared.sign_outs.end() && proof.issued_us <= sign_out->second) {
    return fault::kSignedOut;
  }
  return std::nullopt;
}

std::uint64_t TokenKeyFile::revision() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->revision;
}

TokenVerdict TokenKeyFile::judge_link(std::string_view token) const { return judge(token, true); }

TokenVerdict TokenKeyFile::judge_viewer(std::string_view token) const {
  return judge(token, false);
}

TokenVerdict TokenKeyFile::judge(std::string_view token, bool as_link) const {
  const std::string_view bare = token.substr(0, token.find(kSealMark));
  TokenVerdict verdict =
      keys(monotonic_now()).verify_viewer(bare, std::chrono::system_clock::now(), platform_keys());
  if (auto* grant = std::get_if<Grant>(&verdict)) {
    const bool has_seal = bare.size() < token.size();
    const bool is_link = grant->proof.link != 0;
    const std::optional<TokenFault> withdrawn = withdrawal(grant->proof);
    if (has_seal && !crypto::equal_secrets(seal(bare), token)) {
      verdict = fault::kMalformed;
    } else if (has_seal ? as_link : !is_link && is_spent(bare)) {
      verdict = fault::kUsedLink;
    } else if (as_link && (!is_link || grant->proof.issued_us == 0)) {
      verdict = fault::kNotALink;
    } else if (!as_link && is_link && !has_seal) {
      verdict = fault::kOnlyALink;
    } else if (withdrawn) {
      verdict = *withdrawn;
    }
  }
  if (const auto* fault = std::get_if<TokenFault>(&verdict)) {
    note_refusal(*fault, "a student's token", bare);
  }
  return verdict;
}

AdminVerdict TokenKeyFile::judge_admin(std::string_view token) const {
  const AdminVerdict verdict =
      keys(monotonic_now()).verify_admin(token, std::chrono::system_clock::now());
  if (const auto* fault = std::get_if<TokenFault>(&verdict)) {
    note_refusal(*fault, "a token for the admin port", token);
  }
  return verdict;
}

void TokenKeyFile::note_refusal(const TokenFault& fault, std::string_view detail,
                                std::string_view token) const {
  const Time now = monotonic_now();
  const std::scoped_lock lock(shared_->mutex);
  Shared::Tally& tally = shared_->refusals.at(fault.code);
  ++tally.count;
  if (now < tally.quiet_until) return;
  tally.quiet_until = now + kComplaintPeriod;
  spdlog::warn("refused as {} ({} so far): {}{}", fault.code, tally.count, detail,
               describe_token(token));
}

std::map<std::string_view, std::uint64_t> TokenKeyFile::refusals() const {
  const std::scoped_lock lock(shared_->mutex);
  std::map<std::string_view, std::uint64_t> counts;
  for (const auto& [code, tally] : shared_->refusals) counts[code] = tally.count;
  return counts;
}

std::string describe_token(std::string_view token) {
  const auto description = judged<std::string>([&] {
    const Jwt parts(token);
    std::string text;
    const auto add = [&](const json& object, const char* name) {
      const auto field = object.find(name);
      if (field == object.end()) return;
      // Writing nested values out recurses as deep as a stranger likes.
      const bool flat = std::none_of(field->begin(), field->end(),
                                     [](const json& item) { return item.is_structured(); });
      const std::string value = flat ? field->dump(-1, ' ', true) : "...";
      text += fmt::format(", {} {}", name, value.substr(0, kLoggedBytesOfAField));
    };
    for (const char* name : {"alg", "kid"}) add(parts.header, name);
    const json claims = parts.read_claims();
    for (const char* name : {"iss", "aud", "exp", "nbf", "iat"}) add(claims, name);
    return text;
  });
  const auto* text = std::get_if<std::string>(&description);
  return text != nullptr ? *text : "";
}

}  // namespace convoy::auth
