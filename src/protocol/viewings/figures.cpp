#include "protocol/viewings/figures.h"

#include <bitset>

#include "protocol/routing/hashing.h"

namespace convoy::viewings {
namespace {

constexpr std::uint32_t kLongMark = 1U << 31;

std::uint16_t short_form(std::uint32_t mark) { return mark; }

void stop_counting_students(Span& span) {
  span.set_enough_students(true);
  span.clear_students();
}

void add_span(Span& total, const Span& span) {
  total.set_frames(total.frames() + span.frames());
  total.set_frames_of_part(total.frames_of_part() + span.frames_of_part());
  total.set_times_of_part(total.times_of_part() + span.times_of_part());
  total.set_rewinds(total.rewinds() + span.rewinds());
  total.set_leavers(total.leavers() + span.leavers());
  if (span.enough_students()) stop_counting_students(total);
  for (const std::uint32_t mark : span.students()) count_student(total, mark);
}

}  // namespace

std::uint32_t mark_of(std::uint64_t student, LectureId lecture) {
  return static_cast<std::uint32_t>(mix(student, lecture)) | kLongMark;
}

void count_student(Span& span, std::uint32_t mark) {
  if (span.enough_students() ||
      std::ranges::count(span.students(), short_form(mark), short_form) != 0)
    return;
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
  std::bitset<1 << 16> short_marks;
  for (const std::uint32_t mark : marks) short_marks.set(short_form(mark));
  const auto is_theirs = [&](std::uint32_t mark) {
    return mark >= kLongMark ? marks.contains(mark) : short_marks.test(short_form(mark));
  };
  bool found = false;
  for (auto& [index, span] : *figures.mutable_spans()) {
    auto& students = *span.mutable_students();
    const auto gone = std::remove_if(students.begin(), students.end(), is_theirs);
    found = found || gone != students.end();
    students.erase(gone, students.end());
  }
  return found;
}

}  // namespace convoy::viewings
