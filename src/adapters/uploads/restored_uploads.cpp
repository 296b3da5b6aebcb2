#include "adapters/uploads/restored_uploads.h"

#include <fmt/format.h>

#include "adapters/uploads/deletions.h"

namespace convoy::uploads {
namespace {

using State = Upload::State;

constexpr const char* kIncomplete =
    "the server was restored from a backup that lacks a part of it; upload it again";

bool is_lost(const media::Storage& storage, LectureId id) try {
  storage.describe_with_stamp(id);
  return false;
} catch (const media::NoSuchLecture&) {
  return storage.confirm_read(id, std::nullopt) && !was_removed(storage, id);
} catch (const s3::Unavailable&) {
  throw;
} catch (const std::exception&) {
  return false;  // It is there, and nodes report it as damaged.
}

}  // namespace

std::vector<std::string> match_records_to_backup(const media::Storage& storage,
                                                 const Objects& objects) {
  const Uploads uploads(objects);
  std::vector<std::string> told;
  for (const Upload& listed : uploads.list()) {
    const bool lost = listed.published() && is_lost(storage, listed.lecture);
    if (!lost && !listed.pending()) continue;
    const bool complete = uploads.has_last_part(listed);
    if (!lost && complete) continue;
    uploads.change(listed.id, [&](Upload& latest) {
      if (latest.offset != listed.offset ||
          (lost ? latest.lecture != listed.lecture : !latest.pending())) {
        return false;
      }
      // Its id may have been closed since, and nodes would refuse a new lecture under that.
      if (lost) latest.lecture = 0;
      latest.state = complete ? State::kWaiting : State::kFailed;
      latest.problem = complete ? "" : kIncomplete;
      latest.warnings.clear();
      ++latest.beat;
      return true;
    });
    told.push_back(fmt::format(
        "The upload {:?} of course {:?} {}.", listed.title, listed.course,
        complete ? fmt::format("is converted again, as the backup lacks lecture {}", listed.lecture)
                 : "has failed, as the backup lacks a part of it"));
  }
  return told;
}

}  // namespace convoy::uploads
