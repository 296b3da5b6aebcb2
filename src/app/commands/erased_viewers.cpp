#include "app/commands/erased_viewers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <sstream>
#include <system_error>

#include "base/core/file.h"
#include "protocol/positions/clock_epoch.h"

namespace convoy {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kNameDigits = 16;
constexpr std::size_t kHashDigits = 36;

// Whoever can guess an id can tell from it that the student was erased. One that root begins must
// stay open to the ledger's owner.
void guard_like(const fs::path& ledger, const fs::path& path) {
  fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
  struct stat status {};
  if (::geteuid() != 0 || ::stat(ledger.c_str(), &status) != 0 || status.st_uid == 0) return;
  if (::lchown(path.c_str(), status.st_uid, status.st_gid) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot hand over " + path.string());
}

// A line is a time and a name, or else a time and a hash as the ledger has them.
bool take_line(const std::string& line, ErasedViewers& erased) {
  std::istringstream words(line);
  std::int64_t time = 0;
  std::string digits;
  words >> time >> digits;
  if (words.fail() || !words.eof() || digits.find_first_not_of("0123456789abcdef") != digits.npos)
    return false;
  if (digits.size() == kNameDigits) {
    std::int64_t& latest = erased.names[std::stoull(digits, nullptr, 16)];
    latest = std::max(latest, time);
  } else if (digits.size() == kHashDigits) {
    WallTime& latest = erased.erasures[boost::algorithm::unhex(digits)];
    latest = std::max(latest, static_cast<WallTime>(time));
  } else {
    return false;
  }
  return true;
}

}  // namespace

// A line that was added from the store has a slightly later time than `erase` wrote. As for
// Ledger::add_missing, it is the same erasure if the day is the same.
store::Erasures ErasedViewers::lacking_of(const store::Ledger& ledger) const {
  const store::Erasures exact =
      ledger.erasures_under({}, [](const store::Ledger::Line& line) { return line.store != 0; });
  store::Erasures lacking = ledger.erasures_under({});
  std::erase_if(lacking, [&](const auto& erasure) {
    const auto noted = erasures.find(erasure.first);
    const auto written = exact.find(erasure.first);
    return noted != erasures.end() &&
           (written == exact.end() || noted->second >= written->second) &&
           store::day_of_epoch(noted->second) >= store::day_of_epoch(erasure.second);
  });
  return lacking;
}

// The package leaves a link to the ledger.
fs::path erased_viewers_path(const fs::path& ledger) {
  return fs::weakly_canonical(fs::absolute(ledger)) += ".viewings";
}

void note_erased_viewers(const fs::path& ledger, const ErasedViewers& erased) {
  const fs::path path = erased_viewers_path(ledger);
  File file(path, O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW);
  file.lock(LOCK_EX);
  const std::string text = read_file(path);
  if (text.empty()) guard_like(ledger, path);
  // A full disk or a crash may have cut the last line. The command that wrote it has failed.
  const std::size_t last_line = text.rfind('\n') + 1;
  ErasedViewers unused;
  const bool lacks_only_newline = take_line(text.substr(last_line), unused);
  if (!lacks_only_newline) fs::resize_file(path, last_line);
  std::string lines = lacks_only_newline ? "\n" : "";
  for (const auto& [name, time] : erased.names) lines += fmt::format("{} {:016x}\n", time, name);
  // Last, so that a copy that is cut short vouches for no name that it lacks.
  for (const auto& [hash, time] : erased.erasures)
    lines += fmt::format("{} {}\n", time, boost::algorithm::hex_lower(hash));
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
    if (!take_line(line, erased)) {
      throw std::runtime_error(fmt::format(
          "line {} of {} is damaged: get a whole copy or, if a crash cut it, delete that line",
          number, path.string()));
    }
  }
  return erased;
}

}  // namespace convoy
