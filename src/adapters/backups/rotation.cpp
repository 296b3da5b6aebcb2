#include "adapters/backups/rotation.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/file.h>

#include <set>

#include "adapters/backups/backup_file.h"
#include "base/core/file.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;

bool is_abandoned(const fs::path& partial) try {
  return File(partial, O_RDONLY).lock(LOCK_SH | LOCK_NB);
} catch (const std::system_error&) {
  return false;  // It has just been finished, or is another user's.
}

}  // namespace

fs::path dated_backup(const fs::path& folder, std::uint64_t store,
                      std::chrono::system_clock::time_point time) {
  return folder / fmt::format("positions-{:016x}-{:%Y%m%dT%H%M%SZ}.backup", store,
                              fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

void rotate_backups(const fs::path& newest, std::size_t keep) {
  // Or two that end together would each delete the other's.
  const File folder(newest.parent_path(), O_RDONLY);
  folder.lock(LOCK_EX);
  if (!fs::exists(newest)) return;  // Another, which has been checked, has taken its place.
  const BackupFileReader checked(newest);
  const auto undated = [](const fs::path& file) {
    std::string name = file.filename();
    const std::size_t date = name.rfind('-') + 1;
    std::replace_if(
        name.begin() + static_cast<std::ptrdiff_t>(date), name.end(),
        [](char c) { return c >= '0' && c <= '9'; }, '0');
    return name;
  };
  std::set<fs::path> others;
  for (const fs::path& file : fs::directory_iterator(newest.parent_path())) {
    if (file.filename() != newest.filename() && undated(file) == undated(newest))
      others.insert(file);
    // Its writer was killed, and it would keep erased students for good.
    if (file.extension() == ".partial" && undated(file.stem().stem()) == undated(newest) &&
        is_abandoned(file)) {
      fs::remove(file);
    }
  }
  while (!others.empty() && others.size() >= keep)
    fs::remove(others.extract(others.begin()).value());
}

}  // namespace convoy::store
