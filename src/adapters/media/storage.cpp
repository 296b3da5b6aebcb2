#include "adapters/media/storage.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <charconv>
#include <random>

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

fs::path drafts_lock(const fs::path& root) {
  fs::create_directories(root / "drafts");
  return root / "drafts.lock";
}

}  // namespace

NoSuchLecture::NoSuchLecture(LectureId id, const std::string& storage)
    : std::runtime_error(fmt::format("there is no lecture {} in {}", id, storage)) {}

UnknownOutcome::UnknownOutcome(LectureId id, std::string_view problem)
    : std::runtime_error(fmt::format(
          "{}, so lecture {} may or may not have been written; `convoy lectures` will tell",
          problem, id)) {}

Storage::Draft::Draft(const Storage& storage)
    : writers_lock_(drafts_lock(storage.local_folder()), O_RDWR | O_CREAT) {
  const fs::path drafts = storage.local_folder() / "drafts";
  // Every live writer shares the lock, so whatever its sole holder has found is abandoned. It
  // shares the lock again at once, as all others wait meanwhile.
  std::vector<fs::path> abandoned(fs::directory_iterator(drafts), fs::directory_iterator{});
  if (!abandoned.empty() && !writers_lock_.lock(LOCK_EX | LOCK_NB)) abandoned.clear();
  writers_lock_.lock(LOCK_SH);
  std::error_code left_for_the_next_writer;
  for (const fs::path& each : abandoned) fs::remove_all(each, left_for_the_next_writer);
  std::random_device random;
  do {
    path_ = fs::absolute(drafts / fmt::format("{:08x}", random()));
  } while (!fs::create_directory(path_));
}

Storage::Draft::~Draft() {
  std::error_code left_for_the_next_writer;
  fs::remove_all(path_, left_for_the_next_writer);
}

std::vector<std::string> Storage::removal_notes(const Lecture& lecture) {
  if (lecture.sources.empty()) return {removal_note(lecture.id, "unknown")};
  std::vector<std::string> notes = lecture.sources;
  for (std::string& note : notes) note = removal_note(lecture.id, note);
  return notes;
}

std::string Storage::removal_note(LectureId id, const std::string& source) {
  return fmt::format("{}.{}", id, source);
}

void Storage::read_removal_note(const std::string& name, Removed& removed) {
  const std::size_t dot = name.find('.');
  if (const auto id = parse_lecture_id(name.substr(0, dot))) {
    removed.emplace(name.substr(dot + 1), *id);
  }
}

std::optional<LectureId> parse_lecture_id(std::string_view name) {
  LectureId id = 0;
  std::from_chars(name.data(), name.data() + name.size(), id);
  if (id < kFirstIngestedLecture || name != std::to_string(id)) return std::nullopt;
  return id;
}

}  // namespace convoy::media
