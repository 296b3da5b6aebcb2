#pragma once

#include <map>
#include <memory>

#include "adapters/auth/tokens.h"
#include "base/core/time.h"

namespace convoy::auth {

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

  // These two read the clocks themselves.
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
  std::shared_ptr<Shared> shared_;
};

// What a token says of itself, without its signature and short enough for a line of the log.
std::string describe_token(std::string_view token);

}  // namespace convoy::auth
