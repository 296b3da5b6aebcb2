#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace convoy::auth {

inline constexpr std::size_t kMinSecretBytes = 32;

struct TokenKey {
  std::string id;
  std::string secret;
};

// At least one key, the signing one last. Throws std::runtime_error, which never quotes a secret.
std::vector<TokenKey> read_token_keys(const std::filesystem::path& file);
std::string format_token_keys(const std::vector<TokenKey>& keys);
TokenKey random_token_key();

std::string read_file(const std::filesystem::path& file);
// Whole or not at all, and on disk when it returns. A new file is readable by its owner alone; a
// replaced one keeps its owner and mode.
void write_private_file(const std::filesystem::path& file, const std::string& content);

}  // namespace convoy::auth
