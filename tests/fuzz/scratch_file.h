#pragma once

#include "base/core/file.h"
#include "tools/local/scratch_folder.h"

namespace convoy::fuzz {

inline std::filesystem::path scratch_file(const char* name, std::string_view content) {
  static const local::ScratchFolder folder;
  std::filesystem::path path = folder.path() / name;
  std::filesystem::remove(path);
  write_file(path, content);
  return path;
}

}  // namespace convoy::fuzz
