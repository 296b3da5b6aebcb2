#include "adapters/media/kept_recordings.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

std::set<std::string> names_in(const fs::path& folder) {
  std::set<std::string> names;
  std::error_code failure;
  for (fs::directory_iterator file(folder, failure), end; file != end; file.increment(failure)) {
    names.insert(file->path().filename());
  }
  return names;
}

}  // namespace

void KeptRecordings::keep(const Catalogue& catalogue) {
  std::map<std::string, const Lecture*> wanted;
  names_.clear();
  whole_at_.reset();
  for (const auto& [id, lecture] : catalogue.lectures) {
    const std::string name = fmt::format("{}-{:08x}", id, lecture->cut());
    wanted[name] = lecture.get();
    names_.insert(name);
  }
  try {
    fs::create_directories(folder_);
    for (const std::string& name : names_in(folder_)) {
      if (wanted.erase(name) == 0) fs::remove(folder_ / name);
    }
    for (const auto& [name, lecture] : wanted) {
      write_file(folder_ / "new", encode({.recording = lecture->recording, .trim = lecture->trim}));
      fs::rename(folder_ / "new", folder_ / name);
    }
    failing_ = false;
  } catch (const std::exception& error) {
    if (std::exchange(failing_, true)) return;
    spdlog::warn("a start without the store may lack lectures: {}", error.what());
  }
}

bool KeptRecordings::lost() {
  std::error_code missing;
  const fs::file_time_type changed = fs::last_write_time(folder_, missing);
  if (changed != whole_at_ && !std::ranges::includes(names_in(folder_), names_)) return true;
  whole_at_ = changed;
  return false;
}

Catalogue KeptRecordings::recall() const {
  Catalogue catalogue;
  std::error_code failure;
  for (fs::directory_iterator file(folder_, failure), end; file != end; file.increment(failure)) {
    const std::string name = file->path().filename();
    const auto id = parse_lecture_id(name.substr(0, name.find('-')));
    if (!id) continue;
    try {
      catalogue.lectures[*id] =
          std::make_shared<const Lecture>(decode_lecture(*id, read_file(file->path())));
    } catch (const std::exception&) {
      fs::remove(file->path(), failure);  // A power cut left it unfinished.
    }
  }
  catalogue.listed = !catalogue.lectures.empty();
  return catalogue;
}

}  // namespace convoy::media
