#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace convoy::crypto {

std::string random_bytes(std::size_t count);
std::string sha1(std::string_view content);
std::string hmac_sha256(std::string_view key, std::string_view content);
// The same for many short texts, at a small part of the cost. It and its copies serve one thread.
std::function<std::string(std::string_view)> hmac_sha256_with(std::string_view key);
std::string base64(std::string_view bytes);
// AES-256-GCM with a random nonce. The key has 32 bytes.
std::string encrypt(std::string_view key, std::string_view content);
// Nothing unless `encrypt` made it with that key.
std::optional<std::string> decrypt(std::string_view key, std::string_view sealed);
// Takes the same time wherever they differ.
bool equal_secrets(std::string_view left, std::string_view right);

}  // namespace convoy::crypto
