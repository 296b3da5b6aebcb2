#include "app/studio/disk_room.h"

#include "app/studio/call.h"
#include "base/core/file.h"

namespace convoy::studio {

namespace fs = std::filesystem;

void require_disk_room(const fs::path& folder, std::uint64_t bytes) {
  if (fs::space(folder).available < bytes) throw Refusal(507, "no_room", kNoRoom);
}

void tend_spare_file(const fs::path& folder) {
  const fs::path spare = folder / "spare";
  const std::uint64_t free = fs::space(folder).available;
  if (free < kBytesForAnEdit) fs::remove(spare);
  if (free > kBytesLeftFree && !fs::exists(spare))
    write_file(spare, std::string(4 * kBytesForAnEdit, ' '));
}

}  // namespace convoy::studio
