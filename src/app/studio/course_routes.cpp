#include "app/studio/course_routes.h"

#include "adapters/ingest/text.h"
#include "adapters/ingest/trimmed_captions.h"
#include "adapters/media/description.h"
#include "adapters/media/take_over.h"
#include "app/studio/lecture_edit.h"
#include "app/studio/upload_routes.h"
#include "protocol/routing/hashing.h"

namespace convoy::studio {
namespace {

using nlohmann::json;

// It changes with any of them, and with which they are.
std::uint64_t revision_of(const std::vector<LectureId>& ids, const media::Catalogue& catalogue) {
  std::uint64_t sum = 0;
  for (const LectureId id : ids) sum = mix(mix(sum, id), catalogue.lectures.at(id)->revision);
  return sum;
}

}  // namespace

json describe_to_teacher(const media::Lecture& lecture, const std::string& course) {
  json description = describe(lecture, {course});
  description["revision"] = std::to_string(lecture.revision);
  description["untrimmed_frames"] = lecture.recording.frames;
  description["undo_until"] =
      lecture.binned == 0 ? json() : json(media::time_text(lecture.binned + kSecondsToUndo));
  if (lecture.owning_course() != course) return description;
  json& versions = description["caption_versions"] = json::object();
  for (const media::CaptionTrack& track : lecture.captions)
    versions[track.language] = whole_file(track).substr(0, whole_file(track).find('.'));
  json& chapters = description["chapters"] = json::array();
  for (const auto& [frame, title] : lecture.chapters)
    chapters.push_back({{"frame", frame}, {"title", title}});
  return description;
}

json CourseRoutes::overview(const Call& call, const std::string& course) const {
  visits.note(call.grant, course, media::as_title(call.parameter("course_title")));
  // First, so that one which is done has its lecture among those below.
  std::vector<json> its_uploads;
  for (const uploads::Upload& upload : uploads.list()) {
    if (upload.course == course && upload.state != uploads::Upload::State::kDiscarded) {
      its_uploads.push_back(describe(upload));
    }
  }
  const auto catalogue = shelves.look();
  std::vector<json> lectures;
  for (const auto& [id, lecture] : catalogue->lectures) {
    if (lecture->in_course(course)) lectures.push_back(describe_to_teacher(*lecture, course));
  }
  std::ranges::stable_sort(lectures, {},
                           [](const json& one) { return one.at("order").get<double>(); });
  std::vector<json> removed;
  for (const auto& [id, lecture] : catalogue->binned) {
    if (lecture->owning_course() == course && lecture->binned != kBeyondUndo) {
      removed.push_back(describe_to_teacher(*lecture, course));
    }
  }
  std::vector<json> others;
  for (const auto& [other, title] : visits.courses_of(call.grant)) {
    const std::vector<LectureId> lacking = lacking_in(*catalogue, course, other);
    if (lacking.empty()) continue;
    others.push_back({{"course", other},
                      {"title", title},
                      {"lectures", lacking.size()},
                      {"revision", std::to_string(revision_of(lacking, *catalogue))}});
  }
  return {{"lectures", lectures},
          {"removed", removed},
          {"uploads", its_uploads},
          {"other_courses", others}};
}

json CourseRoutes::take_over(const Call& call, const std::string& course) const {
  const std::string from = call.parameter("from");
  if (!visits.courses_of(call.grant).contains(from)) {
    throw Refusal(403, "not_visited", "first open the other course's studio, as its teacher");
  }
  const std::string title = media::as_title(call.parameter("course_title"));
  const auto catalogue = shelves.look();
  call.require_revision(revision_of(lacking_in(*catalogue, course, from), *catalogue));
  return {{"lectures", media::take_over(storage, *catalogue, course, from, title).size()}};
}

}  // namespace convoy::studio
