#include "app/commands/taken_ids.h"

#include <fcntl.h>

#include <map>
#include <string>

#include "adapters/media/storage.h"
#include "base/core/file.h"

namespace convoy {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "taken-id-";

std::map<LectureId, fs::path> notes_in(const fs::path& data) {
  std::map<LectureId, fs::path> notes;
  if (!fs::exists(data)) return notes;
  for (const fs::path& path : fs::directory_iterator(data)) {
    const std::string name = path.filename();
    if (!name.starts_with(kPrefix)) continue;
    if (const auto id = media::parse_lecture_id(name.substr(kPrefix.size()))) notes[*id] = path;
  }
  return notes;
}

}  // namespace

// Each id has a name of its own, so two commands that race cannot lower it.
void leave_taken_id(const fs::path& data, LectureId id) {
  File(data / (std::string(kPrefix) + std::to_string(id)), O_WRONLY | O_CREAT).sync();
  File(data, O_RDONLY).sync();
  for (const auto& [earlier, path] : notes_in(data)) {
    if (earlier < id) fs::remove(path);
  }
}

LectureId taken_id_in(const fs::path& data) {
  const std::map<LectureId, fs::path> notes = notes_in(data);
  return notes.empty() ? 0 : notes.rbegin()->first;
}

}  // namespace convoy
