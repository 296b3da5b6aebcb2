#pragma once

#include <sys/stat.h>

#include <cerrno>
#include <filesystem>

namespace convoy::media {

// For its owner and its group alone. A later chmod could take away the bit that passes a group on.
inline void make_shut_folder(const std::filesystem::path& folder) {
  if (::mkdir(folder.c_str(), S_IRWXU | S_IRWXG) == 0) return;
  throw std::filesystem::filesystem_error("cannot create directory", folder,
                                          {errno, std::generic_category()});
}

}  // namespace convoy::media
