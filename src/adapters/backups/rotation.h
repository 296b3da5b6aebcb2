#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>

// A folder of backups, of which only the newest are kept.

namespace convoy::store {

// A name by which one store's backups sort together, oldest first.
std::filesystem::path dated_backup(const std::filesystem::path& folder, std::uint64_t store,
                                   std::chrono::system_clock::time_point time);

// Deletes that store's other dated backups in the folder of `newest`, until `keep` are left.
// Another store's may be all that is left of it, and stay. Throws, deleting nothing, if `newest` is
// damaged. Calls for one folder take turns.
void rotate_backups(const std::filesystem::path& newest, std::size_t keep);

}  // namespace convoy::store
