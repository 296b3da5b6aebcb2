#include "app/commands/ledger_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "base/core/file.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;

// A copy that was cut looks like a write that a crash cut, but has lost an erasure.
std::string read_whole_lines(const fs::path& path) {
  std::string text = read_file(path);
  const std::size_t last = text.rfind('\n') + 1;
  if (last == 0 || last == text.size() || Ledger::is_sound(text.substr(last))) return text;
  throw std::runtime_error(fmt::format(
      "the last line of the ledger {} is cut short, so an erasure may be missing. Get a whole "
      "copy. If a crash cut it, delete that line, and run the interrupted command again",
      path.string()));
}

// Or a ledger that was begun or put back with sudo would be shut to the user who makes the nightly
// backups.
void give_to_owner_of_folder(const fs::path& path) {
  struct stat file {};
  struct stat folder {};
  if (::geteuid() != 0 || ::stat(path.c_str(), &file) != 0 || file.st_uid != 0 ||
      ::stat(path.parent_path().c_str(), &folder) != 0 || folder.st_uid == 0)
    return;
  if (::lchown(path.c_str(), folder.st_uid, folder.st_gid) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot hand over " + path.string());
}

void append(const fs::path& path, const std::string& lines) {
  File file(path, O_WRONLY | O_CREAT | O_APPEND);
  file.lock(LOCK_EX);
  const std::string text = read_whole_lines(path);
  // Whoever can guess an id can tell from it that the student was erased.
  if (text.empty()) fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
  give_to_owner_of_folder(fs::canonical(path));
  try {
    file.append(text.empty() || text.ends_with('\n') ? lines : '\n' + lines);
  } catch (const std::exception&) {
    fs::resize_file(path, text.size());
    throw;
  }
  file.sync();
  File(fs::canonical(path).parent_path(), O_RDONLY).sync();
}

std::string read_between_writes(const fs::path& path) {
  const File file(path, O_RDONLY);
  file.lock(LOCK_SH);
  return read_whole_lines(path);
}

}  // namespace

fs::path ledger_path(const Config& config) {
  if (!config.store.ledger.empty()) return config.store.ledger;
  return (config.keys.folder / ".." / "erasures.ledger").lexically_normal();
}

Ledger open_ledger(const fs::path& path) {
  return {path.string(), fs::exists(path) ? read_between_writes(path) : "",
          std::bind_front(append, path)};
}

Ledger open_ledger_for_backup(const fs::path& path, std::string& trouble) try {
  return {path.string(), fs::exists(path) ? read_between_writes(path) : "",
          [path, &trouble](const std::string& lines) {
            try {
              append(path, lines);
            } catch (const std::exception& error) {
              trouble = error.what();
              throw;
            }
          }};
} catch (const std::exception& error) {
  trouble = error.what();
  return {"one that can be read here", "",
          [&trouble](const std::string&) { throw std::runtime_error(trouble); }};
}

}  // namespace convoy::store
