#include "adapters/media/media_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <charconv>

#include "adapters/media/in_parallel.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDescriptionFile = "lecture.json";
constexpr const char* kGenerationFile = "generation";

std::vector<LectureId> ids_in(const fs::path& folder) {
  std::vector<LectureId> ids;
  if (!fs::exists(folder)) return ids;
  for (const auto& entry : fs::directory_iterator(folder)) {
    if (const auto id = parse_lecture_id(entry.path().filename().string())) ids.push_back(*id);
  }
  std::ranges::sort(ids);
  return ids;
}

void sync_to_disk(const fs::path& path) { File(path, O_RDONLY).sync(); }

void write_number(const fs::path& file, EditionNumber number) {
  write_file(file, fmt::format("{}\n", number));
  sync_to_disk(file);
}

// 0 if the file is missing, or holds none.
EditionNumber number_in(const fs::path& file) {
  const std::string text = fs::exists(file) ? read_file(file) : "";
  EditionNumber number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// After the rename that decides a change. Nodes see it now, but a power cut could undo it.
void make_durable(LectureId id, const std::vector<fs::path>& folders) {
  try {
    for (const fs::path& folder : folders) sync_to_disk(folder);
  } catch (const std::exception& error) {
    throw UnknownOutcome(id, error.what());
  }
}

// The folder's conditional write: what its holder replaces is what it has read.
struct EditLock {
  explicit EditLock(const fs::path& root) : file(root / "edits.lock", O_RDWR | O_CREAT) {
    file.lock(LOCK_EX);
  }
  File file;
};

// Empty if there is no such file.
std::string stamp_of(const fs::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return "";
  return fmt::format("{} {} {}.{}", status.st_ino, status.st_size, status.st_ctim.tv_sec,
                     status.st_ctim.tv_nsec);
}

}  // namespace

void MediaFolder::create() const {
  for (const char* part : {"ids", "lectures"}) fs::create_directories(local_folder() / part);
}

std::vector<LectureId> MediaFolder::list() const { return ids_in(local_folder() / "lectures"); }

fs::path MediaFolder::path_of(LectureId id) const {
  return local_folder() / "lectures" / std::to_string(id);
}

std::string MediaFolder::change_mark() const {
  if (!fs::is_directory(local_folder())) throw std::runtime_error("there is no such folder");
  // Unlike stamp_of, this reports a folder that may not be entered.
  const fs::path lectures = local_folder() / "lectures";
  return fs::exists(lectures) ? stamp_of(lectures) : "";
}

Storage::Changes MediaFolder::changed_between(const std::optional<std::string>& earlier,
                                              const std::string& later) const {
  return {.complete = earlier == later, .editions = {.generation = generation()}};
}

Storage::Stamps MediaFolder::stamps() const {
  const std::vector<LectureId> ids = list();
  Stamps stamps;
  for (const LectureId id : ids) stamps[id];
  in_parallel(ids.size(), [&](std::size_t at) {
    stamps.at(ids[at]) = stamp_of(path_of(ids[at]) / kDescriptionFile);
  });
  return stamps;
}

std::vector<LectureId> MediaFolder::claimed() const { return ids_in(local_folder() / "ids"); }

Storage::Removed MediaFolder::removed() const {
  Removed removed;
  if (!fs::exists(local_folder() / "removed")) return removed;
  for (const auto& note : fs::directory_iterator(local_folder() / "removed")) {
    read_removal_note(note.path().filename(), removed);
  }
  return removed;
}

std::optional<EditionNumber> MediaFolder::removal_of(LectureId id) const {
  std::optional<EditionNumber> latest;
  for (const auto& [source, gone] : removed()) {
    if (gone != id) continue;
    const fs::path note = local_folder() / "removed" / removal_note(id, source);
    latest = std::max(latest.value_or(0), number_in(note));
  }
  return latest;
}

Lecture MediaFolder::describe(LectureId id) const {
  if (!fs::exists(path_of(id))) throw NoSuchLecture(id, name());
  Lecture lecture = decode_lecture(id, read(id, kDescriptionFile));
  if (lecture.edition.removed) throw NoSuchLecture(id, name());
  return lecture;
}

std::string MediaFolder::read(LectureId id, const std::string& file) const {
  return read_file(path_of(id) / file);
}

std::string MediaFolder::read(LectureId id, const std::string& file, std::uint64_t offset,
                              std::size_t size) const {
  return File(path_of(id) / file, O_RDONLY).read(offset, size);
}

LectureId MediaFolder::publish(const Draft& draft, const Lecture& lecture) const {
  const fs::path whole = draft.path() / "whole";
  fs::create_directory(whole);
  for (const std::string& file : lecture.files()) fs::rename(draft.path() / file, whole / file);
  Lecture first = lecture;
  first.follow(lecture, generation());
  write_file(whole / kDescriptionFile, encode(first));
  for (const auto& file : fs::directory_iterator(whole)) sync_to_disk(file);
  sync_to_disk(whole);
  const LectureId id = lecture.id == 0 ? claim_id() : lecture.id;
  fs::rename(whole, path_of(id));
  make_durable(id, {local_folder() / "lectures", local_folder()});
  return id;
}

LectureId MediaFolder::highest_id() const {
  LectureId id = kFirstIngestedLecture - 1;
  for (const auto& taken : {claimed(), list()}) {
    if (!taken.empty()) id = std::max(id, taken.back());
  }
  // Some ways of copying leave out empty folders, which claims are.
  for (const auto& [source, gone] : removed()) id = std::max(id, gone);
  return id;
}

// A claim outlives its lecture: students' positions and tokens still name a removed one.
LectureId MediaFolder::claim_id() const {
  create();
  const fs::path claims = local_folder() / "ids";
  LectureId id = highest_id() + 1;
  while (!fs::create_directory(claims / std::to_string(id))) ++id;
  sync_to_disk(claims);
  return id;
}

Lecture MediaFolder::change(LectureId id, const Draft& draft, const Edit& edit) const {
  const EditLock lock(local_folder());
  const Lecture before = describe(id);
  const std::set<std::string> old_files = before.files();
  Lecture lecture = before;
  edit(lecture);
  lecture.follow(before, generation());
  const std::set<std::string> files = lecture.files();
  for (const std::string& file : files) {
    if (old_files.contains(file)) continue;
    sync_to_disk(draft.path() / file);
    fs::rename(draft.path() / file, path_of(id) / file);
  }
  sync_to_disk(path_of(id));
  // Passing through `lectures` moves that folder's time, which is the change mark.
  const fs::path description = local_folder() / "lectures" / "edited";
  write_file(description, encode(lecture));
  sync_to_disk(description);
  fs::rename(description, path_of(id) / kDescriptionFile);
  make_durable(id, {path_of(id)});
  for (const std::string& file : old_files) {
    std::error_code error;
    if (!files.contains(file)) fs::remove(path_of(id) / file, error);
    if (error) {
      spdlog::warn("the unused file {} is left: {}", (path_of(id) / file).string(),
                   error.message());
    }
  }
  return lecture;
}

Edition MediaFolder::remove(LectureId id) const {
  const EditLock lock(local_folder());
  Lecture lecture{.id = id};
  try {
    lecture = describe(id);
  } catch (const std::exception&) {
    if (!fs::exists(path_of(id))) throw;  // A damaged lecture must be removable all the same.
  }
  const Edition removal = lecture.removal(generation()).edition;
  const Draft bin(*this);
  const fs::path removed = local_folder() / "removed";
  fs::create_directories(removed);
  for (const std::string& note : removal_notes(lecture))
    write_number(removed / note, removal.number);
  sync_to_disk(removed);
  sync_to_disk(local_folder());
  fs::create_directories(local_folder() / "ids" / std::to_string(id));
  fs::rename(path_of(id), bin.path() / "removed");
  make_durable(id, {local_folder() / "lectures"});
  return removal;
}

// A damaged file gives 0, which costs nothing: nodes keep the highest that they have seen.
EditionNumber MediaFolder::generation() const {
  return number_in(local_folder() / kGenerationFile);
}

EditionNumber MediaFolder::begin_generation(EditionNumber known, LectureId taken) const {
  if (change_mark().empty()) throw std::runtime_error(name() + " has no lectures");
  const EditLock lock(local_folder());
  if (taken > highest_id()) {
    fs::create_directories(local_folder() / "ids" / std::to_string(taken));
    sync_to_disk(local_folder() / "ids");
  }
  const EditionNumber number = number_after(std::max(known, generation()));
  const Draft draft(*this);
  write_number(draft.path() / kGenerationFile, number);
  fs::rename(draft.path() / kGenerationFile, local_folder() / kGenerationFile);
  sync_to_disk(local_folder());
  return number;
}

}  // namespace convoy::media
