#include "adapters/auth/token_key_file.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "adapters/auth/claims.h"
#include "base/core/clock.h"

namespace convoy::auth {
namespace {

using nlohmann::json;

// Anybody can cause refusals, at any rate.
constexpr Duration kLogEachReasonEvery = 10s;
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
    shared.keys = shared.keys.load_successor(shared.file);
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
}

TokenVerdict TokenKeyFile::judge_viewer(std::string_view token) const {
  TokenVerdict verdict =
      keys(monotonic_now()).verify_viewer(token, std::chrono::system_clock::now(), platform_keys());
  if (const auto* fault = std::get_if<TokenFault>(&verdict)) {
    note_refusal(*fault, "a student's token", token);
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
  tally.quiet_until = now + kLogEachReasonEvery;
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
