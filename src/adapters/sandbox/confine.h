#pragma once

#include <cstdint>
#include <filesystem>

namespace convoy::sandbox {

// Leaves this process, and those that it starts, the files in `folder` and the system's programs
// and libraries. They can open no socket and touch no other process, and run at the lowest
// priority. It takes no privilege, and binds root too. Call it while there is one thread. Throws if
// the kernel cannot do all that, as before Linux 5.19.
void confine_to(const std::filesystem::path& folder, std::uint64_t memory_bytes);

}  // namespace convoy::sandbox
