#include "adapters/media/take_over.h"

namespace convoy::media {
namespace {

// A course that borrows it already keeps what it has decided, and no take-over shuts anybody out.
Listing taken_listing(const Lecture& lecture, const std::string& course, const std::string& from) {
  const Listing old = lecture.listing_in(from);
  if (!lecture.in_course(course)) return {old.release, old.order};
  Listing own = lecture.listing_in(course);
  if (own.release == kUnscheduled && !lecture.listings.contains(course)) own.release = old.release;
  if (own.order == static_cast<double>(lecture.id)) own.order = old.order;
  return own;
}

}  // namespace

std::vector<LectureId> lacking_in(const Catalogue& catalogue, const std::string& course,
                                  const std::string& from) {
  std::vector<LectureId> ids;
  for (const auto& [id, lecture] : catalogue.lectures) {
    const bool lacks = !lecture->in_course(course) || lecture->owning_course() == from;
    if (from != course && lecture->in_course(from) && lacks) ids.push_back(id);
  }
  return ids;
}

std::vector<Lecture> take_over(const Storage& storage, const Catalogue& catalogue,
                               const std::string& course, const std::string& from,
                               const std::string& course_title) {
  const Storage::Draft draft(storage);
  std::vector<Lecture> taken;
  for (const LectureId id : lacking_in(catalogue, course, from)) {
    taken.push_back(storage.change(id, draft, [&](Lecture& latest) {
      if (latest.revision != catalogue.lectures.at(id)->revision) throw Overtaken(id);
      if (latest.owning_course() == from) latest.owner = course;
      latest.listings[course] = taken_listing(latest, course, from);
      if (!course_title.empty()) latest.listings[course].course_title = course_title;
      if (!latest.in_course(course)) latest.courses.push_back(course);
      std::erase(latest.former_courses, course);
    }));
  }
  return taken;
}

}  // namespace convoy::media
