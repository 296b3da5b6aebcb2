#include "adapters/media/storage.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>
#include <random>

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

fs::path drafts_lock(const Storage& storage) {
  storage.require_own();
  const fs::path& root = storage.local_folder();
  fs::create_directories(root / "drafts");
  return root / "drafts.users.lock";
}

}  // namespace

NoSuchLecture::NoSuchLecture(LectureId id, const std::string& storage)
    : std::runtime_error(fmt::format("there is no lecture {} in {}", id, storage)) {}

UnknownOutcome::UnknownOutcome(LectureId id, std::string_view problem)
    : std::runtime_error(fmt::format(
          "{}, so lecture {} may or may not have been written; `convoy lectures` will tell",
          problem, id)) {}

ForeignLibrary::ForeignLibrary(const std::string& storage, LibraryId found)
    : std::runtime_error(fmt::format(
          "{}: {} {}; if it is to take that one's place, run `convoy lectures restored`",
          kForeignLibraryObstacle, storage,
          found == 0 ? "is empty, and may not be mounted" : "has another `identity`")) {}

Storage::Draft::Draft(const Storage& storage) : users_(drafts_lock(storage), O_RDWR | O_CREAT) {
  const fs::path drafts = storage.local_folder() / "drafts";
  // Every live writer has marked that file, so whatever the only one has found is abandoned.
  users_.mark_in_use();
  std::vector<fs::path> abandoned(fs::directory_iterator(drafts), fs::directory_iterator{});
  if (!abandoned.empty() && users_.used_by_others()) abandoned.clear();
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

EditionNumber Storage::begin_generation(EditionNumber known, LectureId taken,
                                        const std::function<void(EditionNumber)>& prepare) const {
  const EditionNumber stored = changed_between(std::nullopt, change_mark()).editions.highest();
  const EditionNumber generation = number_after(std::max(known, stored));
  if (prepare) prepare(generation);
  write_generation(generation, taken);
  return generation;
}

void Storage::require_own() const {
  if (!cluster_) return;
  // Only an old bucket needs its log for this, and a damaged log takes long to read.
  const auto read_own = [this] {
    const LibraryId stored = identity("");
    return stored == 0 && remote() ? identity(change_mark()) : stored;
  };
  // A folder may be unmounted at any time.
  const auto is = [&](LibraryId library) {
    return library != 0 && ((remote() && *verified_ == library) || read_own() == library);
  };
  LibraryId clusters = cluster_->library();
  if (!is(clusters)) {
    clusters = cluster_->ask().library;
    if (clusters == 0) {
      // A bucket that is missing gives an error, but a folder looks like a new one.
      if (remote() || fs::exists(local_folder_ / "lectures") || read_own() != 0) return;
      throw std::runtime_error(
          fmt::format("{}: {} is empty, and may not be mounted; to begin a library there, run "
                      "`convoy lectures begin`",
                      kNoLibraryObstacle, name()));
    }
    // A bucket that has lost its log may have lectures and no identity.
    const LibraryId own = read_own();
    if (own != clusters && (own != 0 || stamps().empty())) throw ForeignLibrary(name(), own);
  }
  *verified_ = clusters;
}

LibraryId Storage::new_identity() {
  std::random_device random;
  return std::uniform_int_distribution<LibraryId>(kUnnamedLibrary + 1)(random);
}

Editions Storage::ask_cluster() const {
  Editions known = cluster_ ? cluster_->ask() : Editions();
  require_own();
  return known;
}

std::optional<Editions> Storage::ask_whole_cluster() const {
  std::optional<Editions> known = cluster_ ? cluster_->ask_all() : Editions();
  require_own();
  return known;
}

void Storage::tell_taken(LectureId id) const {
  if (tell_cluster({.highest_lecture = id})) return;
  throw std::runtime_error(
      "no node answers that could keep the new lecture's id, so a restore could give it out again");
}

bool Storage::lost_a_closed_lecture_above(LectureId id, const Editions& known) const {
  std::set<LectureId> closed;
  for (const auto& [each, number] : known.closings) {
    if (each > id) closed.insert(each);
  }
  for (const auto& [each, number] : known.removals) {
    if (each > id) closed.insert(each);
  }
  if (closed.empty()) return false;
  // In this order, as a removal writes its note first.
  for (const auto& [present, stamp] : stamps()) closed.erase(present);
  for (const auto& [source, gone] : removed()) closed.erase(gone);
  return !closed.empty();
}

bool Storage::is_behind(const Lecture& lecture, const Editions& known, EditionNumber generation) {
  if (lecture.lacks_a_closing_in(known)) return true;
  if (const EditionNumber removal = known.removal_of(lecture.id);
      removal >= generation && !lecture.edition.removed && lecture.lacks(removal)) {
    return true;
  }
  const auto newest = known.lectures.find(lecture.id);
  return newest != known.lectures.end() && newest->second.number >= generation &&
         lecture.precedes(newest->second.number);
}

std::runtime_error Storage::behind(LectureId id) const {
  return std::runtime_error(fmt::format(
      "{} lacks the newest edition of lecture {}; if it was restored, and does not just lag, run "
      "`convoy lectures restored`",
      name(), id));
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
