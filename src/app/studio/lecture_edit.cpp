#include "app/studio/lecture_edit.h"

#include "adapters/ingest/chapters.h"
#include "adapters/ingest/release_time.h"
#include "adapters/ingest/text.h"
#include "app/studio/call.h"

namespace convoy::studio {
namespace {

using media::Chapter;
using media::Lecture;
using media::Trim;
using nlohmann::json;

Frame read_frame(const json& value) {
  if (!value.is_number_unsigned() || value.get<std::uint64_t>() > std::numeric_limits<int>::max()) {
    throw std::runtime_error("a frame is a whole number, counted from 0");
  }
  return value;
}

std::vector<Chapter> read_chapters(const json& list) {
  if (!list.is_array() || list.size() > media::kMaxChapters) {
    throw std::runtime_error("chapters are a list of at most " +
                             std::to_string(media::kMaxChapters));
  }
  std::map<Frame, std::string> titles;
  for (const json& chapter : list) {
    const std::string title = chapter.at("title");
    if (!titles
             .emplace(read_frame(chapter.at("frame")),
                      title.empty() ? "" : media::checked_title(title))
             .second) {
      throw std::runtime_error("two chapters begin at the same frame");
    }
  }
  std::vector<Chapter> chapters;
  chapters.reserve(titles.size());
  for (const auto& [frame, title] : titles) chapters.push_back({frame, title});
  return chapters;
}

Trim read_trim(const json& value) {
  if (value.is_null()) return {};
  const Trim trim{read_frame(value.at("first")), read_frame(value.at("end"))};
  if (trim.end == 0) throw std::runtime_error("a trim must end after its first frame");
  return trim;
}

void read_field(LectureEdit& edit, const std::string& name, const json& value) {
  if (name == "release") {
    edit.release = read_release(value);
  } else if (name == "order") {
    edit.order = value.get<double>();
  } else if (name == "unlink") {
    edit.unlink = value.get<bool>();
  } else if (name == "title") {
    edit.title = media::checked_title(value);
  } else if (name == "chapters") {
    edit.chapters = read_chapters(value);
  } else if (name == "downloads") {
    edit.downloads = value.get<bool>();
  } else if (name == "trim") {
    edit.trim = read_trim(value);
  } else if (name == "removed") {
    edit.removed = value.get<bool>();
  } else {
    throw std::runtime_error("a lecture has no field " + name);
  }
}

Trim fitted(const Trim& asked, const media::Recording& recording) {
  if (asked == Trim()) return {};
  const Frame interval = recording.key_interval;
  const Trim trim{(asked.first + interval - 1) / interval * interval,
                  std::min(asked.end, recording.frames)};
  if (trim.first >= trim.end) throw Refusal(400, "empty_trim", "that trim would leave nothing");
  return trim == Trim{0, recording.frames} ? Trim() : trim;
}

}  // namespace

std::int64_t read_release(const std::string& text) {
  return text == "never" ? media::kUnscheduled
                         : or_invalid([&] { return media::parse_release(text, {}); });
}

void require_listed(const Lecture& lecture, const std::string& course) {
  if (!lecture.in_course(course) || lecture.binned != 0) throw no_such_lecture();
}

void require_owned(const Lecture& lecture, const std::string& course) {
  require_listed(lecture, course);
  if (lecture.owning_course() != course) {
    throw Refusal(403, "not_owner",
                  "another course owns it: this one may only schedule, order or unlink it");
  }
}

LectureEdit LectureEdit::read(const json& fields) {
  return or_invalid([&] {
    if (!fields.is_object()) throw std::runtime_error("the body must be a JSON object");
    LectureEdit edit;
    for (const auto& [name, value] : fields.items()) read_field(edit, name, value);
    return edit;
  });
}

void LectureEdit::apply(Lecture& lecture, const std::string& course, std::int64_t now) const {
  const std::int64_t binned = lecture.binned;
  if (removed && binned != kBeyondUndo) lecture.binned = 0;
  require_listed(lecture, course);
  if (title || chapters || downloads || trim || removed) require_owned(lecture, course);
  if (chapters && !chapters->empty() && chapters->back().frame >= lecture.recording.frames) {
    throw Refusal(400, "late_chapter", "a chapter begins after the lecture ends");
  }
  if (release) lecture.own_listing(course).release = *release;
  if (order) lecture.own_listing(course).order = *order;
  if (title) lecture.title = *title;
  if (chapters) lecture.chapters = *chapters;
  if (downloads) lecture.downloads = *downloads;
  if (trim) {
    // An editor that changes the end sends back the start as it was moved.
    const bool same_start =
        trim->first == lecture.trim.first && trim->first != 0 && trim->end != lecture.trim.end;
    lecture.trim = fitted(*trim, lecture.recording);
    if (!same_start) lecture.trim_moved_by = lecture.trim.first - trim->first;
  }
  if (removed.value_or(false)) lecture.binned = binned == 0 ? now : binned;
  if (!unlink) return;
  if (lecture.owning_course() == course)
    throw Refusal(400, "invalid", "its owner can remove it, but not unlink it");
  std::erase(lecture.courses, course);
  lecture.listings.erase(course);
  lecture.former_courses.push_back(course);
}

}  // namespace convoy::studio
