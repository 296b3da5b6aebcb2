#include "app/studio/sweep.h"

#include <spdlog/spdlog.h>

#include "app/studio/lecture_edit.h"

namespace convoy::studio {
namespace {

using State = uploads::Upload::State;

// So long ago that no studio's clock allows an undo.
constexpr std::int64_t kBeyondUndo = 1;

bool lacks(const media::Storage& storage, LectureId id) try {
  storage.describe(id);
  return false;
} catch (const media::NoSuchLecture&) {
  return true;
}

}  // namespace

void sweep_uploads(const media::Storage& storage, const uploads::Uploads& uploads,
                   std::int64_t now) {
  const auto expire = [&](uploads::Upload& upload) {
    const bool old = (upload.state == State::kReceiving || upload.state == State::kDone) &&
                     now > upload.changed + kSecondsToUndo;
    if (old) upload.state = State::kDiscarded;
    return old;
  };
  for (uploads::Upload& listed : uploads.list()) {
    const auto upload = expire(listed) ? uploads.change(listed.id, expire) : listed;
    if (!upload || upload->state != State::kDiscarded) continue;
    // One that failed as it was published may be a lecture all the same. That a read does not find
    // it proves something only long after.
    const bool in_doubt = upload->lecture != 0 && !upload->problem.empty();
    if (in_doubt && now <= upload->changed + kSecondsToUndo) continue;
    if (upload->lecture == 0 || (in_doubt && lacks(storage, upload->lecture)))
      uploads.delete_original(upload->id);
    uploads.delete_record(upload->id);
  }
}

void sweep_lectures(const media::Storage& storage, const media::Catalogue& catalogue,
                    const uploads::Uploads& uploads, std::int64_t now) {
  const auto is_due = [&](const media::Lecture& lecture) {
    return lecture.binned != 0 && now > lecture.binned + kSecondsToUndo;
  };
  for (const auto& [id, listed] : catalogue.binned) {
    if (!is_due(*listed)) continue;
    // A read may be from before an undo. A conditional write cannot be.
    const auto lecture =
        storage.change(id, media::Storage::Draft(storage), [&](media::Lecture& latest) {
          if (is_due(latest)) latest.binned = kBeyondUndo;
        });
    if (!is_due(lecture)) continue;
    if (!lecture.original.empty()) uploads.delete_original(lecture.original);
    storage.remove(id);
    spdlog::info("deleted lecture {}, which a teacher removed over a week ago", id);
  }
}

}  // namespace convoy::studio
