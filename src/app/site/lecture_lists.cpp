#include "app/site/lecture_lists.h"

#include <charconv>

#include "adapters/media/description.h"

namespace convoy {
namespace {

using media::DiskLibrary;
using media::Lecture;
using net::HttpResponse;
using nlohmann::json;

// Room for the longest title in any Unicode form.
constexpr std::size_t kMaxSearchBytes = 1024;

bool is_listed(const Lecture& lecture, const Grant& grant) {
  return grant.allows(lecture.id, lecture.courses) && is_open(lecture, grant);
}

// A description that cannot be read costs one lecture, but "there are none" takes knowing them all.
bool may_lack_some(const media::Catalogue& catalogue, const Grant& grant) {
  return std::ranges::any_of(catalogue.unreadable,
                             [&](LectureId id) { return grant.allows(id, grant.courses); });
}

// The course by which it is listed, and its place there.
using CourseOrder = std::pair<std::string, double>;

CourseOrder course_order(const Lecture& lecture, const std::vector<std::string>& asked) {
  const auto own = std::ranges::find_first_of(lecture.courses, asked);
  const std::string first = lecture.courses.empty() ? "" : lecture.courses.front();
  const std::string& course = own == lecture.courses.end() ? first : *own;
  return {course, lecture.listing_in(course).order};
}

HttpResponse too_long() { return net::text_response(400, "A search may have 1,024 bytes"); }

}  // namespace

HttpResponse list_lectures(const DiskLibrary& library, media::SearchForms& forms,
                           const Grant& grant, net::HttpFields query) {
  const auto catalogue = library.catalogue();
  if (!catalogue->listed) return unreadable(library);
  if (query["title"].size() > kMaxSearchBytes) return too_long();
  const bool by_course = query["order"] == "course";
  if (!by_course && !query["order"].empty())
    return net::text_response(400, "`order` may only be `course`");
  // The code of a student's only course is not shown, and would match every lecture.
  using In = media::Query::In;
  const media::Query words(query["title"],
                           grant.courses.size() == 1 ? In::kTitleAlone : In::kTitleAndCourses);
  const std::string& course = query["course"];
  const auto courses = course.empty() ? grant.courses : std::vector{course};
  // The best match first. Among equals the teacher's order, or else the newest.
  using Place = std::tuple<media::Query::Match, CourseOrder, std::int64_t>;
  const auto place_of = [&](const Lecture& lecture) {
    const auto match = forms.match(words, lecture);
    return by_course ? Place(match, course_order(lecture, courses), lecture.id)
                     : Place(match, {}, -std::int64_t{lecture.id});
  };
  std::optional<Place> after;
  if (query.contains("before")) {
    std::string_view text = query["before"];
    const auto before = take_id(text);
    if (!before || !text.empty()) return net::text_response(400, "`before` must be a lecture's id");
    const auto last = catalogue->find(*before);
    if (words.empty() && !by_course) {
      after = Place({}, {}, -std::int64_t{*before});
    } else if (last && grant.allows(last->id, last->courses) &&
               (words.empty() || is_open(*last, grant))) {
      after = place_of(*last);
    } else {
      // Its place is not known, or would tell of a hidden title.
      return net::text_response(409, "The list has changed: ask for its first page again");
    }
  }
  std::map<Place, const Lecture*> found;
  for (auto entry = catalogue->lectures.rbegin(); entry != catalogue->lectures.rend(); ++entry) {
    const Lecture& lecture = *entry->second;
    if (!grant.allows(lecture.id, lecture.courses)) continue;
    if (!course.empty() && !lecture.in_course(course)) continue;
    const Place place = place_of(lecture);
    if (std::get<0>(place) == media::Query::Match::kNone || place <= after) continue;
    if (found.size() > kPageLectures && place > found.rbegin()->first) continue;
    if (!is_open(lecture, grant)) continue;  // Last, as it costs the most.
    found.emplace(place, &lecture);
    if (found.size() > kPageLectures + 1) found.erase(std::prev(found.end()));
    if (words.empty() && !by_course && found.size() > kPageLectures) break;
  }
  if (found.empty() && may_lack_some(*catalogue, grant)) return unreadable(library);
  json page{{"lectures", json::array()}, {"more", found.size() > kPageLectures}};
  if (found.size() > kPageLectures) found.erase(std::prev(found.end()));
  for (const auto& [place, lecture] : found)
    page["lectures"].push_back(describe(*lecture, grant.courses));
  return {.body = page.dump()};
}

HttpResponse list_moments(const DiskLibrary& library, search::CaptionIndex& captions,
                          const Grant& grant, net::HttpFields query) {
  const auto catalogue = library.catalogue();
  if (!catalogue->listed) return unreadable(library);
  if (query["words"].size() > kMaxSearchBytes) return too_long();
  const std::string& course = query["course"];
  search::Lectures open;
  for (const auto& [id, lecture] : catalogue->lectures) {
    if ((course.empty() || lecture->in_course(course)) && is_listed(*lecture, grant))
      open.push_back(lecture);
  }
  search::Found found = captions.search(query["words"], open, query["language"]);
  if (found.lectures.empty() && may_lack_some(*catalogue, grant)) ++found.unread;
  const auto courses = course.empty() ? grant.courses : std::vector{course};
  std::ranges::stable_sort(found.lectures, {},
                           [&](const auto& one) { return course_order(*one.lecture, courses); });
  json answer{{"lectures", json::array()}, {"more", found.more}, {"unread", found.unread}};
  for (const auto& [lecture, moments] : found.lectures) {
    json entry{{"id", lecture->id}, {"title", lecture->title}};
    for (const auto& [frame, text, language] : moments) {
      entry["moments"].push_back({{"frame", frame}, {"text", text}, {"language", language}});
    }
    answer["lectures"].push_back(std::move(entry));
  }
  return {.body = answer.dump()};
}

bool is_open(const Lecture& lecture, const Grant& grant) {
  return lecture.id < media::kFirstIngestedLecture || grant.finds_open(lecture.id, lecture.info());
}

HttpResponse unreadable(const DiskLibrary& library) {
  if (!library.catalogue()->listed && !library.lost()) {
    return net::text_response(
        503, "No lectures are here yet, or this edge lacks the library: try another");
  }
  return net::text_response(503, "This edge cannot read the lectures: try another");
}

std::optional<LectureId> take_id(std::string_view& text) {
  LectureId id = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id);
  if (error != std::errc()) return std::nullopt;
  text.remove_prefix(end - text.data());
  return id;
}

}  // namespace convoy
