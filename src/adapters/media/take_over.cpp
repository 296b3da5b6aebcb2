#include "adapters/media/take_over.h"

namespace convoy::media {

std::vector<LectureId> lacking_in(const Catalogue& catalogue, const std::string& course,
                                  const std::string& from) {
  std::vector<LectureId> ids;
  for (const auto& [id, lecture] : catalogue.lectures) {
    if (lecture->in_course(from) && !lecture->in_course(course)) ids.push_back(id);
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
      latest.courses.push_back(course);
      std::erase(latest.former_courses, course);
      latest.listings[course] = latest.listing_in(from);
      latest.listings[course].course_title = course_title;
    }));
  }
  return taken;
}

}  // namespace convoy::media
