#pragma once

#include <filesystem>

// A studio leaves the last of the disk free, and keeps a spare file for when others fill it. So
// teachers can still list, edit and remove what they have. Each takes library.folder.

namespace convoy::studio {

inline constexpr const char* kNoRoom = "the server's disk has no room for this";
inline constexpr std::uint64_t kBytesLeftFree = 256 << 20;
// An upload that has begun may take more, so that a conversion which fills the disk gives way
// first.
inline constexpr std::uint64_t kBytesLeftFreeByParts = kBytesLeftFree / 2;
inline constexpr std::uint64_t kBytesForAnEdit = 2 << 20;

// Throws Refusal unless so much is free.
void require_disk_room(const std::filesystem::path& folder, std::uint64_t bytes = kBytesLeftFree);
// Deletes it if the disk is full, and makes it again once there is room.
void tend_spare_file(const std::filesystem::path& folder);

}  // namespace convoy::studio
