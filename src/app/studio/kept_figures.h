#pragma once

#include <map>
#include <set>

#include "adapters/media/lecture.h"
#include "protocol/viewings/figures.h"

// How one lecture's stored figures change. No I/O. Each function returns whether they did, and may
// be repeated on its own result.

namespace convoy::studio {

// When each student was last erased, in seconds since 1970.
struct Erasure {
  std::int64_t time = 0;
  std::set<std::uint64_t> rows;  // The ids of those that were stored by then, but dated later.

  bool operator<(const Erasure& other) const {
    return std::tie(time, rows) < std::tie(other.time, other.rows);
  }
};
using Erasures = std::map<std::uint64_t, Erasure>;
// By sender, the sequence numbers of batches that are stored but could not be read.
using Unread = std::map<std::uint64_t, std::vector<std::uint64_t>>;

// Of a batch.
struct Part {
  std::uint64_t sender;
  std::uint64_t sequence;
  std::string figures;  // Encoded, as decoded they would take several times the memory.
};

// Each sender's parts must be in order.
bool add_new(viewings::LectureFigures& kept, const std::vector<Part>& parts, const Unread& unread,
             std::int64_t now);
// Gives totals that name no recording or course to the lecture's present ones.
bool attribute(viewings::LectureFigures& kept, const media::Lecture& lecture);
// Adds to what the course's teachers may see each span's news, once those are of enough students.
bool disclose(viewings::LectureFigures& kept, const media::Lecture& lecture,
              const std::string& course);

// An edge's batch does not say when a student watched. So one who was erased does not count towards
// a span's five for as long as the erasure is noted.
bool forget_erased(viewings::Figures& figures, LectureId lecture, const Erasures& erasures);
bool forget_erased(viewings::LectureFigures& kept, LectureId lecture, const Erasures& erasures);

}  // namespace convoy::studio
