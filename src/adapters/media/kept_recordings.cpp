#include "adapters/media/kept_recordings.h"

#include <spdlog/spdlog.h>

namespace convoy::media {

namespace fs = std::filesystem;

void KeptRecordings::keep(const Catalogue& catalogue) {
  try {
    if (fs::create_directories(folder_) || !names_ || lost()) {
      std::set<std::string> found;
      for (const auto& file : fs::directory_iterator(folder_)) found.insert(file.path().filename());
      names_ = std::move(found);
    }
    std::map<std::string, const Recording*> wanted;
    for (const auto& [id, lecture] : catalogue.lectures) {
      const Recording& recording = lecture->recording;
      wanted[fmt::format("{}-{:08x}", id, recording.standard().salt)] = &recording;
    }
    std::erase_if(*names_, [&](const std::string& name) {
      return !wanted.contains(name) && fs::remove(folder_ / name);
    });
    for (const auto& [name, recording] : wanted) {
      if (names_->contains(name)) continue;
      write_file(folder_ / "new", encode({.recording = *recording}));
      fs::rename(folder_ / "new", folder_ / name);
      names_->insert(name);
    }
  } catch (const std::exception& error) {
    spdlog::warn("a start without the store may lack lectures: {}", error.what());
  }
}

bool KeptRecordings::lost() const {
  std::error_code failure;
  return names_ && !names_->empty() && !fs::exists(folder_ / *names_->begin(), failure);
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
