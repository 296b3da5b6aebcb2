#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

#include "base/core/machine_use.h"

namespace convoy {

// The processor time that this process's control groups allow it, in cores. Infinite if none has a
// quota. `root` is where the kernel's files are found.
double quota_of_cores(const std::filesystem::path& root = "/");

// The same, with the group that sets it.
Quota binding_quota(const std::filesystem::path& root = "/");

// The processors that this process may run on, or as many as its quota can keep busy.
std::size_t usable_cores(const std::filesystem::path& root = "/");

// The machine's memory, or what this process's control groups allow it.
std::uint64_t usable_memory_bytes(const std::filesystem::path& root = "/");

}  // namespace convoy
