#pragma once

#include "adapters/media/catalogue.h"

namespace convoy::media {

// The lectures of one course that another lacks, or only borrows from it.
std::vector<LectureId> lacking_in(const Catalogue& catalogue, const std::string& course,
                                  const std::string& from);

// Puts those into `course`, with the order and the releases that they have in `from`, where they
// stay too. `course` comes to own what `from` owned. It throws Overtaken at one that has changed
// since the catalogue was read. A second run finishes one that broke off.
std::vector<Lecture> take_over(const Storage& storage, const Catalogue& catalogue,
                               const std::string& course, const std::string& from,
                               const std::string& course_title = "");

}  // namespace convoy::media
