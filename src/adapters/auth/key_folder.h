#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "adapters/auth/certificate.h"
#include "adapters/auth/tokens.h"

namespace convoy::auth {

inline const std::vector<std::string> kLoopbackHosts{"localhost", "127.0.0.1", "::1"};

// The secrets of one cluster. Everything here throws std::runtime_error on failure.
struct KeyFolder {
  std::filesystem::path path;

  std::filesystem::path cluster_secret() const { return path / "cluster.secret"; }
  std::filesystem::path token_keys() const { return path / "token.keys"; }
  std::filesystem::path certificate() const { return path / "tls.crt"; }
  std::filesystem::path private_key() const { return path / "tls.key"; }
  std::filesystem::path lti_key() const { return path / "lti.key"; }
  ClusterAuthority authority() const;

  // Makes the files that are missing, readable by their owner alone. The certificate is self-signed
  // for `hosts` (names or IP addresses), so clients trust it by being given that same file.
  void create_missing(const std::vector<std::string>& hosts = kLoopbackHosts) const;
  // Likewise. It takes a moment, and only Deep Linking needs it.
  void create_missing_lti_key() const;

  // Adds a key, which signs from now on, and returns its id.
  std::string add_token_key(Audience audience = Audience::kViewer) const;
  // Tokens that it signed stop working. A signing key cannot be retired.
  void retire_token_key(const std::string& id) const;
};

// Refuses a secret of under 32 bytes.
std::string read_cluster_secret(const std::filesystem::path& file);

// 256 random bits, in hexadecimal.
std::string random_secret();

}  // namespace convoy::auth
