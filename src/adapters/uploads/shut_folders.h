#pragma once

#include <filesystem>

namespace convoy::uploads {

// For a kind's folder: originals have what a trim hides, and the rest is about people. It does
// nothing if the folder is not there, or is another user's.
inline void shut_to_others(const std::filesystem::path& folder) {
  namespace fs = std::filesystem;
  std::error_code not_its_owner;
  fs::permissions(folder, fs::perms::others_all, fs::perm_options::remove, not_its_owner);
}

}  // namespace convoy::uploads
