#include "adapters/uploads/deletions.h"

namespace convoy::uploads {
namespace {

// In place of an upload's id.
constexpr const char* kNoOriginal = "none";

std::string key_of(LectureId id) { return kDeletions + std::to_string(id); }

// A bucket keeps a removal as an edition, until the lecture's files are deleted.
std::optional<Edition> stored_edition(const media::Storage& storage, LectureId id) try {
  return storage.describe_with_stamp(id).first.edition;
} catch (const media::NoSuchLecture&) {
  return std::nullopt;
}

// Its id may be, after a copy into a library that had lectures of its own.
bool is_anothers(const media::Storage& storage, const Upload& upload) try {
  return storage.describe(upload.lecture).original != upload.id;
} catch (const media::NoSuchLecture&) {
  return false;
}

}  // namespace

LectureId lecture_of(const std::string& upload, const media::Catalogue& catalogue) {
  for (const auto* shelf : {&catalogue.lectures, &catalogue.binned}) {
    for (const auto& [id, lecture] : *shelf) {
      if (lecture->original == upload) return id;
    }
  }
  return 0;
}

bool was_removed(const media::Storage& storage, LectureId id) {
  // The second also holds for a bucket's claim that cannot be read.
  return std::ranges::any_of(storage.removed(),
                             [&](const auto& note) { return note.second == id; }) &&
         storage.removal_of(id);
}

bool was_published(const media::Storage& storage, LectureId id) try {
  return id != 0 && storage.describe(id).id == id;
} catch (const media::NoSuchLecture&) {
  return was_removed(storage, id);
}

bool withdraw(const media::Storage& storage, const Upload& upload) {
  if (upload.problem == kWithdrawn && !is_anothers(storage, upload)) storage.retire(upload.lecture);
  return !upload.cancelled() || storage.tell_cluster({.cancelled = {upload.mark()}});
}

std::optional<std::string> Deletions::record_for(LectureId id) const try {
  const media::Lecture lecture = storage_.describe_with_stamp(id).first;
  return lecture.original.empty() && lecture.binned != 0 ? kNoOriginal : lecture.original;
} catch (const media::NoSuchLecture&) {
  // A later read might find it, and nothing would then lead to its original.
  if (!storage_.confirm_read(id, std::nullopt)) return std::nullopt;
  if (storage_.remote()) throw;
  return "";
} catch (const s3::Unavailable&) {
  throw;
} catch (const std::exception&) {
  // A damaged lecture must be removable all the same.
  const std::vector<Upload> recent = uploads_.list();
  const auto upload = std::ranges::find(recent, id, &Upload::lecture);
  return upload == recent.end() ? "" : upload->id;
}

Edition Deletions::begin(LectureId id) const {
  std::string record;
  outwait_lag("lecture " + std::to_string(id), [&] {
    const auto read = record_for(id);
    record = read.value_or("");
    return read.has_value();
  });
  if (!record.empty()) objects_.put_if(key_of(id), record, std::nullopt);
  return storage_.remove(id);
}

bool Deletions::is_gone(LectureId id) const {
  if (const auto edition = stored_edition(storage_, id)) {
    if (!edition->removed) return false;
    storage_.remove(id);
    if (stored_edition(storage_, id)) return false;
  }
  return was_removed(storage_, id);
}

bool Deletions::finish(LectureId id) const {
  const auto record = objects_.get(key_of(id));
  if (!record) return true;
  if (!is_gone(id)) return false;
  if (record->bytes != kNoOriginal && !release_original(record->bytes, id)) return false;
  abandon(id);
  return true;
}

std::vector<LectureId> Deletions::unfinished() const {
  std::vector<LectureId> ids;
  for (const std::string& name : objects_.names(kDeletions)) {
    if (const auto id = media::parse_lecture_id(name)) ids.push_back(*id);
  }
  return ids;
}

void Deletions::abandon(LectureId id) const { objects_.remove(key_of(id)); }

bool Deletions::release_original(const std::string& upload, LectureId gone) const {
  const auto catalogue = look_();
  if (const LectureId made = lecture_of(upload, *catalogue)) return made != gone;
  if (catalogue->trouble || !catalogue->unreadable.empty()) return false;
  uploads_.delete_original(upload);
  return true;
}

}  // namespace convoy::uploads
