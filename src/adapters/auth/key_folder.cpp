#include "adapters/auth/key_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "adapters/auth/deep_linking.h"
#include "adapters/auth/key_file.h"
#include "adapters/crypto/crypto.h"
#include "base/core/file.h"

namespace convoy::auth {
namespace {

// Commands that change the folder take turns, or the last to write would undo the others.
struct Turn : File {
  explicit Turn(const std::filesystem::path& folder) : File(folder, O_RDONLY) { lock(LOCK_EX); }
};

}  // namespace

ClusterAuthority KeyFolder::authority() const {
  return ClusterAuthority(read_cluster_secret(cluster_secret()));
}

void KeyFolder::create_missing(const std::vector<std::string>& hosts) const {
  const Certificate made = make_self_signed_certificate(hosts);
  if (create_directories(path)) permissions(path, std::filesystem::perms::owner_all);
  const Turn turn(path);
  if (!exists(cluster_secret())) write_private_file(cluster_secret(), random_secret() + "\n");
  std::vector<TokenKey> keys;
  if (exists(token_keys())) keys = read_token_keys(token_keys());
  const std::size_t present = keys.size();
  for (const Audience audience : {Audience::kAdmin, Audience::kViewer}) {
    if (signing_key(keys, audience) == nullptr) keys.push_back(random_token_key(audience));
  }
  if (keys.size() > present) write_private_file(token_keys(), format_token_keys(keys));
  // Half a pair may be the operator's own, so it is never replaced.
  if (!exists(certificate()) && !exists(private_key())) {
    write_private_file(private_key(), made.private_key);
    write_private_file(certificate(), made.certificate);
  }
}

void KeyFolder::create_missing_lti_key() const {
  const Turn turn(path);
  if (!exists(lti_key())) write_private_file(lti_key(), DeepLinking::generate_key());
}

std::string KeyFolder::add_token_key(Audience audience) const {
  const Turn turn(path);
  std::vector<TokenKey> keys = read_token_keys(token_keys());
  keys.push_back(random_token_key(audience));
  write_private_file(token_keys(), format_token_keys(keys));
  return keys.back().id;
}

void KeyFolder::retire_token_key(const std::string& id) const {
  const Turn turn(path);
  std::vector<TokenKey> keys = read_token_keys(token_keys());
  const TokenKey* signing = signing_key(keys, audience_of(id));
  if (signing != nullptr && signing->id == id) {
    throw std::runtime_error(fmt::format("key {} signs new tokens: add another one first", id));
  }
  if (std::erase_if(keys, [&](const TokenKey& key) { return key.id == id; }) == 0) {
    throw std::runtime_error(fmt::format("{} has no key {}", token_keys().string(), id));
  }
  write_private_file(token_keys(), format_token_keys(keys));
}

std::string read_cluster_secret(const std::filesystem::path& file) {
  std::string secret = boost::trim_copy(auth::read_file(file));
  if (secret.size() < kMinSecretBytes) {
    throw std::runtime_error(fmt::format("{} must hold a secret of at least {} characters",
                                         file.string(), kMinSecretBytes));
  }
  return secret;
}

std::string random_secret() {
  return boost::algorithm::hex_lower(crypto::random_bytes(kMinSecretBytes));
}

}  // namespace convoy::auth
