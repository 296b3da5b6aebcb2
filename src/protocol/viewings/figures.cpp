#include "protocol/viewings/figures.h"

#include "protocol/routing/hashing.h"

namespace convoy::viewings {
namespace {

void stop_counting_students(Span& span) {
  span.set_enough_students(true);
  span.clear_students();
}

void add_span(Span& total, const Span& span) {
  total.set_frames(total.frames() + span.frames());
  total.set_rewinds(total.rewinds() + span.rewinds());
  total.set_leavers(total.leavers() + span.leavers());
  if (span.enough_students()) stop_counting_students(total);
  for (const std::uint32_t mark : span.students()) count_student(total, mark);
}

}  // namespace

std::uint16_t mark_of(std::uint64_t student, LectureId lecture) { return mix(student, lecture); }

void count_student(Span& span, std::uint16_t mark) {
  if (span.enough_students() || std::ranges::count(span.students(), mark) != 0) return;
  span.add_students(mark);
  if (span.students_size() >= kEnoughStudents) stop_counting_students(span);
}

void add(Figures& sum, const Figures& more) {
  for (const auto& [index, span] : more.spans()) add_span((*sum.mutable_spans())[index], span);
}

bool disclose(Figures& figures) {
  std::vector<std::uint32_t> moved;
  for (const auto& [index, span] : figures.spans()) {
    if (!span.enough_students()) continue;
    add_span((*figures.mutable_disclosed())[index], span);
    moved.push_back(index);
  }
  for (const std::uint32_t index : moved) figures.mutable_spans()->erase(index);
  return !moved.empty();
}

bool forget_students(Figures& figures, const std::set<std::uint32_t>& marks) {
  bool found = false;
  for (auto& [index, span] : *figures.mutable_spans()) {
    auto& students = *span.mutable_students();
    const auto gone = std::remove_if(students.begin(), students.end(),
                                     [&](std::uint32_t mark) { return marks.contains(mark); });
    found = found || gone != students.end();
    students.erase(gone, students.end());
  }
  return found;
}

}  // namespace convoy::viewings
