#include "protocol/viewings/figures.h"

namespace convoy::viewings {
namespace {

void stop_counting_students(Figures& figures) {
  figures.set_enough_students(true);
  figures.clear_students();
}

}  // namespace

void count_student(Figures& figures, std::uint16_t mark) {
  if (figures.enough_students() || std::ranges::count(figures.students(), mark) != 0) return;
  figures.add_students(mark);
  if (figures.students_size() >= kEnoughStudents) stop_counting_students(figures);
}

void add(Figures& sum, const Figures& more) {
  if (more.enough_students()) stop_counting_students(sum);
  for (const std::uint32_t mark : more.students()) count_student(sum, mark);
  for (const auto& [index, span] : more.spans()) {
    Span& total = (*sum.mutable_spans())[index];
    total.set_frames(total.frames() + span.frames());
    total.set_rewinds(total.rewinds() + span.rewinds());
    total.set_leavers(total.leavers() + span.leavers());
  }
}

}  // namespace convoy::viewings
