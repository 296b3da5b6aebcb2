#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <string>

namespace convoy::s3 {

struct Key {
  std::string id;
  std::string secret;
  std::string session_token;  // Only a temporary key has one.

  bool operator==(const Key&) const = default;
};

// A file that another program may rewrite at any time. Any thread may call it.
class KeyFile {
 public:
  // Throws if it holds no key, and does not come to within a moment.
  explicit KeyFile(std::filesystem::path file);

  // What the file holds now, or else the last key that it did.
  Key current();
  void note_accepted(const Key& key);
  // Whether a request may fare better later, as the key is being replaced.
  bool changing(const Key& refused);

 private:
  const std::filesystem::path file_;
  std::mutex mutex_;
  Key last_;
  std::optional<Key> accepted_;
  bool unreadable_ = false;
};

}  // namespace convoy::s3
