#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "adapters/auth/platform_keys.h"
#include "base/core/grant.h"

namespace convoy::auth {

using WallTime = std::chrono::system_clock::time_point;

inline constexpr std::size_t kMaxStudentBytes = 128;
inline constexpr std::size_t kMaxTokenBytes = 8192;
// A later expiry is a mistake, such as a time in milliseconds, and would never come.
inline constexpr std::chrono::days kLongestLifetime{400};

// Each has keys of its own, so a course platform that signs for students cannot sign for operators.
enum class Audience : std::uint8_t { kViewer, kAdmin };

// What a token for the admin ports allows: reading, or changing the cluster too.
enum class Scope : std::uint8_t { kMonitor, kOperate };
using AdminVerdict = std::variant<Scope, TokenFault>;

struct TokenKey {
  std::string id;
  std::string secret;
  bool operator==(const TokenKey&) const = default;
};

// Throws std::invalid_argument for one that no token can have.
void check_name(std::string_view name);

// Issues and verifies tokens (JWT). A copyable value, whose const methods any thread may call.
class TokenKeys {
 public:
  // Reads a file of "ID SECRET" lines. Throws std::runtime_error, naming the line.
  static TokenKeys load(const std::filesystem::path& file);
  // The same, and throws for a secret that is only the start of one of these.
  TokenKeys load_successor(const std::filesystem::path& file) const;
  // Random keys that exist only in memory.
  static TokenKeys generate();

  // These throw std::invalid_argument for a token that would not verify.
  std::string issue_viewer(const Grant& grant, WallTime expiry) const;
  // One that a platform's launch earned names its issuer, and is void under another, to whom the id
  // means someone else.
  std::string issue_link(const Grant& grant, WallTime expiry, const std::string& launched_by = {},
                         const std::string& course_title = {},
                         WallTime issued = std::chrono::system_clock::now()) const;
  std::string issue_admin(const std::string& name, WallTime expiry,
                          Scope scope = Scope::kMonitor) const;

  // Neither kind of token passes for the other. The platform may sign for students too. A link
  // passes here, with its name in the proof.
  TokenVerdict verify_viewer(std::string_view token, WallTime now,
                             const PlatformKeys& platform = {}) const;
  AdminVerdict verify_admin(std::string_view token, WallTime now) const;
  // As a grant's proof names it.
  bool has_key(std::uint64_t name) const;
  bool operator==(const TokenKeys&) const = default;

 private:
  explicit TokenKeys(std::vector<TokenKey> keys) : keys_(std::move(keys)) {}

  std::vector<TokenKey> keys_;
};

}  // namespace convoy::auth
