#include "app/commands/ledger_file.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/core/file.h"

namespace convoy::store {
namespace {

namespace fs = std::filesystem;

// A last line that cannot be read, and has no end, is from a write that failed. Its command erased
// nothing.
std::string read_whole_lines(const fs::path& path) {
  std::string text = read_file(path);
  if (text.empty() || text.ends_with('\n')) return text;
  const std::size_t last = text.rfind('\n') + 1;
  if (last != 0 && !Ledger::is_sound(text.substr(last))) text.resize(last);
  return text;
}

void append(const fs::path& path, const std::string& lines) {
  File file(path, O_WRONLY | O_CREAT | O_APPEND);
  file.lock(LOCK_EX);
  const std::string text = read_whole_lines(path);
  // Whoever can guess an id can tell from it that the student was erased.
  if (text.empty()) fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
  if (text.size() < fs::file_size(path)) fs::resize_file(path, text.size());
  file.append(text.empty() || text.ends_with('\n') ? lines : '\n' + lines);
  file.sync();
  File(fs::canonical(path).parent_path(), O_RDONLY).sync();
}

}  // namespace

Ledger open_ledger(const fs::path& path) {
  return {path.string(), fs::exists(path) ? read_whole_lines(path) : "",
          std::bind_front(append, path)};
}

}  // namespace convoy::store
