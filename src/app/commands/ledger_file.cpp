#include "app/commands/ledger_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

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

void append(const fs::path& path, const std::string& lines) {
  File file(path, O_WRONLY | O_CREAT | O_APPEND);
  file.lock(LOCK_EX);
  const std::string text = read_whole_lines(path);
  // Whoever can guess an id can tell from it that the student was erased.
  if (text.empty()) fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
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

Ledger open_ledger(const fs::path& path) {
  return {path.string(), fs::exists(path) ? read_between_writes(path) : "",
          std::bind_front(append, path)};
}

}  // namespace convoy::store
