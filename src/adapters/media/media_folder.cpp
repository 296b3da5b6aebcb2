#include "adapters/media/media_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <charconv>

#include "adapters/media/in_parallel.h"
#include "adapters/media/turn.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDescriptionFile = "lecture.json";
constexpr const char* kGenerationFile = "generation";
constexpr const char* kIdentityFile = "identity";
// In a claim, until its lecture is published. A conversion may fail.
constexpr const char* kUnusedMark = "unused";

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

std::string text_of(EditionNumber number) { return fmt::format("{}\n", number); }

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

// Empty if there is no such file.
std::string stamp_of(const fs::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return "";
  return fmt::format("{} {} {}.{}", status.st_ino, status.st_size, status.st_ctim.tv_sec,
                     status.st_ctim.tv_nsec);
}

fs::path unused_mark(const Storage& folder, LectureId id) {
  return folder.local_folder() / "ids" / std::to_string(id) / kUnusedMark;
}

std::string numbered_draft(LectureId id) { return fmt::format("lecture-{}", id); }

// Once its removal is noted, this stops a publisher who has looked before that.
void delete_drafts_of(LectureId id, const fs::path& library) {
  for (const auto& draft : fs::directory_iterator(library / "drafts")) {
    if (fs::exists(draft.path() / numbered_draft(id)))
      fs::remove_all(draft.path() / numbered_draft(id));
  }
}

std::vector<std::string> files_only_in(const Lecture& lecture, const Lecture& other) {
  std::vector<std::string> files;
  std::ranges::set_difference(lecture.files(), other.files(), std::back_inserter(files));
  return files;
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

LibraryId MediaFolder::identity(const std::string& /*mark*/) const {
  // First, as the identity is written before them.
  const bool used = std::ranges::any_of(std::array{"ids", "lectures"}, [this](const char* part) {
    return fs::exists(local_folder() / part) && !fs::is_empty(local_folder() / part);
  });
  return std::max(number_in(local_folder() / kIdentityFile), used ? kUnnamedLibrary : 0);
}

void MediaFolder::name_if_new() const {
  const auto is_new = [this] { return identity("") == 0; };
  if (!is_new()) return;
  write_if(*this, local_folder() / kIdentityFile, text_of(new_identity()), is_new);
  sync_to_disk(local_folder());
}

void MediaFolder::write_identity(LibraryId identity) const {
  write_if(*this, local_folder() / kIdentityFile, text_of(identity), [] { return true; });
  create();
  sync_to_disk(local_folder());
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

std::vector<LectureId> MediaFolder::claimed() const {
  std::vector<LectureId> ids = ids_in(local_folder() / "ids");
  std::erase_if(ids, [this](LectureId id) { return fs::exists(unused_mark(*this, id)); });
  return ids;
}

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
  name_if_new();
  Lecture first = lecture;
  first.library = number_in(local_folder() / kIdentityFile);
  first.begin(generation());
  write_file(whole / kDescriptionFile, encode(first));
  for (const auto& file : fs::directory_iterator(whole)) sync_to_disk(file);
  sync_to_disk(whole);
  const LectureId id = lecture.id == 0 ? claim_id() : lecture.id;
  // Another writer may have published it under this id. A removal that this look misses deletes
  // the folder of this name.
  const fs::path numbered = draft.path() / numbered_draft(id);
  fs::rename(whole, numbered);
  if (lecture.id != 0 && removal_of(id))
    throw std::runtime_error(fmt::format("lecture {} was removed meanwhile", id));
  fs::remove(unused_mark(*this, id));
  fs::rename(numbered, path_of(id));
  make_durable(id, {local_folder() / "lectures", local_folder()});
  return id;
}

LectureId MediaFolder::highest_id() const {
  LectureId id = kFirstIngestedLecture - 1;
  for (const auto& taken : {ids_in(local_folder() / "ids"), list()}) {
    if (!taken.empty()) id = std::max(id, taken.back());
  }
  // Some ways of copying leave out empty folders, which claims are.
  for (const auto& [source, gone] : removed()) id = std::max(id, gone);
  return id;
}

// A claim outlives its lecture: students' positions and tokens still name a removed one.
LectureId MediaFolder::claim_id() const {
  const LectureId taken = ask_cluster().last_lecture();
  name_if_new();
  create();
  const fs::path claims = local_folder() / "ids";
  LectureId id = std::max(highest_id(), taken) + 1;
  while (!fs::create_directory(claims / std::to_string(id))) ++id;
  write_file(unused_mark(*this, id), "");
  sync_to_disk(claims);
  tell_taken(id);
  return id;
}

Lecture MediaFolder::change(LectureId id, const Draft& draft, const Edit& edit) const {
  const Editions known = ask_cluster();
  Lecture before;
  Lecture lecture;
  for (;;) {
    const EditionNumber its_generation = generation();
    lecture = before = describe(id);
    if (is_behind(before, known, its_generation)) throw behind(id);
    edit(lecture);
    lecture.follow(before, its_generation);
    const std::vector<std::string> added = files_only_in(lecture, before);
    for (const std::string& file : added) {
      sync_to_disk(draft.path() / file);
      fs::rename(draft.path() / file, path_of(id) / file);
    }
    sync_to_disk(path_of(id));
    const auto unchanged = [&] {
      return encode(describe(id)) == encode(before) && generation() == its_generation;
    };
    if (write_if(*this, path_of(id) / kDescriptionFile, encode(lecture), unchanged)) break;
    for (const std::string& file : added) fs::rename(path_of(id) / file, draft.path() / file);
  }
  // That folder's time is the change mark. Without it nodes see the change at their next listing.
  ::utimensat(AT_FDCWD, (local_folder() / "lectures").c_str(), nullptr, 0);
  make_durable(id, {path_of(id)});
  for (const std::string& file : files_only_in(before, lecture)) {
    std::error_code error;
    fs::remove(path_of(id) / file, error);
    if (error) {
      spdlog::warn("the unused file {} is left: {}", (path_of(id) / file).string(),
                   error.message());
    }
  }
  return lecture;
}

Edition MediaFolder::remove(LectureId id) const {
  const auto present = [&] {
    try {
      return describe(id);
    } catch (const std::exception&) {
      if (!fs::exists(path_of(id))) throw;  // A damaged lecture must be removable all the same.
      return Lecture{.id = id};
    }
  };
  const fs::path removed = local_folder() / "removed";
  for (;;) {
    const EditionNumber its_generation = generation();
    const Lecture lecture = present();
    const auto unchanged = [&] {
      return present().edition.number == lecture.edition.number && generation() == its_generation;
    };
    const Edition removal = lecture.removal(its_generation).edition;
    fs::create_directories(removed);
    for (const std::string& note : removal_notes(lecture))
      write_if(*this, removed / note, text_of(removal.number), unchanged);
    sync_to_disk(removed);
    sync_to_disk(local_folder());
    fs::create_directories(local_folder() / "ids" / std::to_string(id));
    delete_drafts_of(id, local_folder());
    const Turn turn(*this, "");
    if (!unchanged() || !turn.remove(path_of(id))) continue;
    make_durable(id, {local_folder() / "lectures"});
    return removal;
  }
}

void MediaFolder::retire(LectureId id) const {
  const fs::path removed = local_folder() / "removed";
  const fs::path note = removed / removal_notes({.id = id}).front();
  write_if(*this, note, text_of(0), [&] {
    fs::create_directories(removed);
    return !fs::exists(note);
  });
  sync_to_disk(removed);
  sync_to_disk(local_folder());
  delete_drafts_of(id, local_folder());
  if (fs::exists(path_of(id))) remove(id);
}

// A damaged file gives 0, which costs nothing: nodes keep the highest that they have seen.
EditionNumber MediaFolder::generation() const {
  return number_in(local_folder() / kGenerationFile);
}

void MediaFolder::write_generation(EditionNumber number, LectureId taken) const {
  if (change_mark().empty()) {
    throw std::runtime_error(
        name() + " has no lectures; for a new library, make the folder `lectures` in it");
  }
  name_if_new();
  if (taken > highest_id()) {
    fs::create_directories(local_folder() / "ids" / std::to_string(taken));
    write_file(unused_mark(*this, taken), "");
    sync_to_disk(local_folder() / "ids");
  }
  write_if(*this, local_folder() / kGenerationFile, text_of(number),
           [&] { return generation() < number; });
  sync_to_disk(local_folder());
}

}  // namespace convoy::media
