#pragma once

#include <cstdint>
#include <filesystem>

namespace convoy::testing {

// While it lives, pread and sendfile fail with EIO at that byte of the file, under any name.
class BadSector {
 public:
  BadSector(const std::filesystem::path& file, std::uintmax_t offset);
  ~BadSector();
};

// While it lives, they fail everywhere.
class FailingReads {
 public:
  FailingReads();
  ~FailingReads();
};

}  // namespace convoy::testing
