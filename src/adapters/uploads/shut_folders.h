#pragma once

#include <filesystem>

namespace convoy::uploads {

// It does nothing if the folder is not there, or is another user's.
inline void shut_to_others(const std::filesystem::path& folder) {
  namespace fs = std::filesystem;
  std::error_code not_its_owner;
  // A needless chmod could take away the bit that passes a group on.
  if ((fs::status(folder, not_its_owner).permissions() & fs::perms::others_all) == fs::perms::none)
    return;
  fs::permissions(folder, fs::perms::others_all, fs::perm_options::remove, not_its_owner);
}

// An earlier release left them open, and a copy may be. The library's folder itself may have other
// uses.
inline void shut_lectures_to_others(const std::filesystem::path& library) {
  if (library.empty()) return;
  for (const char* part : {"lectures", "drafts", "caches"}) shut_to_others(library / part);
}

}  // namespace convoy::uploads
