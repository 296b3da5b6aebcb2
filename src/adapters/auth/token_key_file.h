#pragma once

#include <map>
#include <memory>
#include <set>

#include "adapters/auth/tokens.h"
#include "base/core/time.h"

namespace convoy::auth {

// For each student's name, the time up to which their tokens are void, in microseconds since 1970.
using SignOuts = std::map<std::uint64_t, std::uint64_t>;

// A node's judge of tokens. It follows the key file, so that a rotation needs no restart, and logs
// and counts what it refuses. Any thread may call it, and its copies share everything.
class TokenKeyFile {
 public:
  // Throws as TokenKeys::load does.
  explicit TokenKeyFile(std::filesystem::path file);

  // Reads the file again if a second has passed. A broken file is logged and changes nothing.
  TokenKeys keys(Time now) const;

  PlatformKeys platform_keys() const;
  void trust(PlatformKeys platform) const;

  // What is sealed with this secret is taken for a sign-in (sign_in.h).
  void seal_with(std::string secret) const;
  std::string seal(std::string_view token) const;
  // From now on these are refused. `sign_outs` replaces the last.
  void note_sign_outs(SignOuts sign_outs) const;
  // These are refused without a seal, though they do not say that they are links.
  void note_spent_links(std::set<std::uint64_t> links) const;
  // Why a grant that was given no longer holds. Its expiry is no reason.
  std::optional<TokenFault> withdrawal(const Proof& proof) const;
  // Rises whenever a key or a student's sign-ins may have been withdrawn.
  std::uint64_t revision() const;

  // These read the clocks themselves. Only the first takes a link, and it takes nothing else.
  // Whether that has been used is left to the store.
  TokenVerdict judge_link(std::string_view token) const;
  TokenVerdict judge_viewer(std::string_view token) const;
  AdminVerdict judge_admin(std::string_view token) const;

  // For a refusal that was decided elsewhere. `detail` and a description of the token go to the
  // log.
  void note_refusal(const TokenFault& fault, std::string_view detail,
                    std::string_view token = {}) const;
  // How many there have been, for each fault's code.
  std::map<std::string_view, std::uint64_t> refusals() const;

 private:
  struct Shared;
  TokenVerdict judge(std::string_view token, bool as_link) const;
  bool is_spent(std::string_view bare) const;

  std::shared_ptr<Shared> shared_;
};

// What a token says of itself, without its signature and short enough for a line of the log.
std::string describe_token(std::string_view token);

}  // namespace convoy::auth
