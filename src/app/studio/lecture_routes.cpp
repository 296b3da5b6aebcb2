#include "app/studio/lecture_routes.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <random>

#include "adapters/ingest/captions.h"
#include "adapters/ingest/text.h"
#include "adapters/ingest/trimmed_captions.h"
#include "adapters/media/frame_file.h"
#include "app/studio/course_routes.h"
#include "app/studio/disk_room.h"
#include "app/studio/figure_table.h"
#include "app/studio/findings.h"
#include "app/studio/lecture_edit.h"
#include "app/studio/workshop.h"
#include "base/core/little_endian.h"

namespace convoy::studio {
namespace {

using media::CaptionTrack;
using media::Storage;
using nlohmann::json;

// The last one in the first third of what the trim leaves.
std::string key_picture(const Storage& storage, const media::Lecture& lecture) {
  const auto [first, end] = lecture.bounds();
  const Frame wanted = first + (end - first) / 3;
  const auto read = [&](const auto&... range) { return storage.read(lecture.id, range...); };
  const auto payloads = read_block(read, lecture.recording, kStandardRendition,
                                   wanted - wanted % lecture.recording.key_interval);
  std::string_view payload = payloads.front().view();
  const auto sound_bytes = little_endian::take<std::uint16_t>(payload);
  return std::string(payload.substr(sound_bytes));
}

// Call it within the change, after judging the caller's right. Any edit that comes after the check
// then fails the conditional write. A request whose answer was lost is repeated with its old
// revision, and undoes nothing if the lecture is already as it asks.
void require_revision(const Call& call, const media::Lecture& latest, bool already_so) {
  if (!already_so || call.parameter("revision").empty()) call.require_revision(latest.revision);
}

}  // namespace

net::HttpResponse LectureRoutes::serve(const Call& call, const std::string& course) {
  const std::string& method = call.request.method;
  const std::string_view rest = std::string_view(call.request.path).substr(kLecturesPath.size());
  const std::string_view part = rest.substr(std::min(rest.find('/'), rest.size()));
  const auto id = media::parse_lecture_id(rest.substr(0, rest.size() - part.size()));
  if (!id) throw no_such_route();
  const Lecture old = storage_.describe(*id);
  if (method != "GET") require_disk_room(storage_.local_folder(), kBytesForAnEdit);
  if (part.empty() && method == "PATCH") return edit(call, course, old);
  if (part.empty() && method == "GET") {
    if (old.owning_course() != course) require_listed(old, course);
    return json_response(describe_to_teacher(old, course));
  }
  if ((part == "/figures" || part == "/figures.csv") && method == "GET") {
    require_listed(old, course);
    const json table = figure_table(archive_.disclose_figures(*id, old, course), old, course);
    if (part == "/figures") return json_response(table);
    return {.content_type = "text/csv", .body = as_csv(table)};
  }
  if (part != "/captions") throw no_such_route();
  require_owned(old, course);
  const std::string language = or_invalid([&] {
    const std::string name = call.parameter("language");
    return method == "PUT" ? media::checked_language(name) : stored_language(old, name);
  });
  if (method == "PUT") return put_captions(call, course, old, language);
  const auto track = std::ranges::find(old.captions, language, &CaptionTrack::language);
  const bool repeated =
      method == "DELETE" && call.parameter("revision") != std::to_string(old.revision);
  if (track == old.captions.end() && !repeated)
    throw Refusal(404, "not_found", "it has no captions in that language");
  if (method == "GET") {
    return {.content_type = "text/vtt; charset=utf-8",
            .body = storage_.read(*id, whole_file(*track))};
  }
  if (method != "DELETE") throw no_such_route();
  const Lecture changed = storage_.change(*id, Storage::Draft(storage_), [&](Lecture& latest) {
    require_owned(latest, course);
    const auto erased = std::erase_if(
        latest.captions, [&](const CaptionTrack& one) { return one.language == language; });
    require_revision(call, latest, erased == 0);
  });
  return json_response(describe_to_teacher(changed, course));
}

net::HttpResponse LectureRoutes::edit(const Call& call, const std::string& course,
                                      const Lecture& old) {
  constexpr std::size_t kLongestEdit = 1 << 20;
  const auto asked = LectureEdit::read(json::parse(call.whole_body(kLongestEdit), nullptr, false));
  const std::string course_title = media::as_title(call.parameter("course_title"));
  const Storage::Draft draft(storage_);
  // A repeated edit closes nothing anew, but must wait as the first did.
  const auto confirmed = [&](const Edition& edition) {
    return !asked.may_close() || edition.closed == 0 || enforce_(old.id, edition);
  };
  if (asked.unlink && !old.in_course(course) &&
      std::ranges::count(old.former_courses, course) != 0) {
    // No write checks this read, which lags if the teacher has seen a later revision.
    std::uint64_t named = 0;
    if (!absl::SimpleAtoi(call.parameter("revision"), &named) || named > old.revision)
      call.require_revision(old.revision);
    return json_response({{"id", old.id}, {"confirmed", confirmed(old.edition)}});
  }
  Lecture expected = old;
  asked.apply(expected, course, std::time(nullptr));
  const std::string poster = asked.trim ? make_poster(expected, draft) : "";
  const Lecture changed = storage_.change(old.id, draft, [&](Lecture& latest) {
    const std::string before = encode(latest);
    const Frame moved_by = latest.trim_moved_by;
    asked.apply(latest, course, std::time(nullptr));
    // The first request may have sent back a start that was moved, and so have kept this.
    if (asked.trim && asked.trim->first == latest.trim.first &&
        call.parameter("revision") != std::to_string(latest.revision)) {
      latest.trim_moved_by = moved_by;
    }
    require_revision(call, latest, encode(latest) == before);
    if (!asked.unlink && !course_title.empty())
      latest.own_listing(course).course_title = course_title;
    if (!asked.trim) return;
    if (!latest.recording.same_as(old.recording))
      throw Refusal(409, "conflict", "its recording was replaced");
    latest.recording.poster_file = poster;
    fit_captions_to_trim(latest, storage_, draft);
  });
  json answer = describe_to_teacher(changed, course);
  answer["confirmed"] = confirmed(changed.edition);
  return json_response(answer);
}

std::string LectureRoutes::make_poster(const Lecture& lecture, const Storage::Draft& draft) try {
  if (lecture.recording.standard().picture_codec.empty()) return "";
  const std::scoped_lock lock(one_poster_);
  Workshop workshop(storage_, memory_mib_);
  write_file(workshop.input(), key_picture(storage_, lecture));
  std::string name = fmt::format("{:08x}.poster.jpg", std::random_device()());
  write_file(draft.path() / name, workshop.make_poster());
  return name;
} catch (const std::exception& error) {
  spdlog::warn("lecture {} is left without a poster: {:?}", lecture.id, std::string(error.what()));
  return "";
}

net::HttpResponse LectureRoutes::put_captions(const Call& call, const std::string& course,
                                              const Lecture& old, const std::string& language) try {
  Workshop workshop(storage_, memory_mib_);
  write_file(workshop.input(), call.whole_body(media::kMaxCaptionBytes));
  std::string text;
  try {
    const std::scoped_lock lock(workshop_of(course));
    text = workshop.make_captions(language, old.recording.frames);
  } catch (const Unconvertible& error) {
    throw Refusal(400, "bad_captions", error.what());
  }
  const Storage::Draft draft(storage_);
  const CaptionTrack track{language, media::write_captions(draft.path(), text)};
  const Lecture changed = storage_.change(old.id, draft, [&](Lecture& latest) {
    require_owned(latest, course);
    const auto same = std::ranges::find(latest.captions, language, &CaptionTrack::language);
    const bool stale = call.parameter("revision") != std::to_string(latest.revision);
    require_revision(
        call, latest,
        stale && same != latest.captions.end() && storage_.read(old.id, whole_file(*same)) == text);
    if (!stale && same != latest.captions.end() && call.parameter("replace") == "no")
      throw Refusal(409, "has_captions", language);
    (same == latest.captions.end() ? latest.captions.emplace_back() : *same) = track;
    check_room_for_captions(latest, storage_, draft);
    fit_captions_to_trim(latest, storage_, draft);
  });
  json answer = describe_to_teacher(changed, course);
  answer["findings"] = findings(workshop.warnings());
  return json_response(answer);
} catch (const media::TooManyCaptions& error) {
  throw Refusal(400, "bad_captions", error.what());
}

std::mutex& LectureRoutes::workshop_of(const std::string& course) {
  const std::scoped_lock lock(mutex_);
  return workshops_[course];
}

}  // namespace convoy::studio
