#include "app/commands/erased_viewers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>
#include <system_error>

#include "base/core/file.h"

namespace convoy {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kNameDigits = 16;

// Whoever can guess an id can tell from it that the student was erased. One that root begins must
// stay open to the ledger's owner.
void guard_like(const fs::path& ledger, const fs::path& path) {
  fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
  struct stat status {};
  if (::geteuid() != 0 || ::stat(ledger.c_str(), &status) != 0 || status.st_uid == 0) return;
  if (::lchown(path.c_str(), status.st_uid, status.st_gid) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot hand over " + path.string());
}

}  // namespace

// The package leaves a link to the ledger.
fs::path erased_viewers_path(const fs::path& ledger) {
  return fs::weakly_canonical(fs::absolute(ledger)) += ".viewings";
}

void note_erased_viewers(const fs::path& ledger, const std::set<std::uint64_t>& names,
                         std::int64_t time) {
  const fs::path path = erased_viewers_path(ledger);
  File file(path, O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW);
  file.lock(LOCK_EX);
  const std::string text = read_file(path);
  if (text.empty()) guard_like(ledger, path);
  std::string lines = text.empty() || text.ends_with('\n') ? "" : "\n";
  for (const std::uint64_t name : names) lines += fmt::format("{} {:016x}\n", time, name);
  file.append(lines);
  file.sync();
  File(path.parent_path(), O_RDONLY).sync();
}

ErasedViewers read_erased_viewers(const fs::path& ledger) {
  const fs::path path = erased_viewers_path(ledger);
  ErasedViewers erased;
  std::istringstream lines(fs::exists(path) ? read_file(path) : "");
  int number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    std::istringstream words(line);
    std::int64_t time = 0;
    std::uint64_t name = 0;
    words >> time >> std::hex >> name;
    if (words.fail() || !words.eof() || line.size() - line.find(' ') != kNameDigits + 1) {
      throw std::runtime_error(fmt::format(
          "line {} of {} is damaged: get a whole copy or, if a crash cut it, delete that line",
          number, path.string()));
    }
    erased[name] = std::max(erased[name], time);
  }
  return erased;
}

}  // namespace convoy
