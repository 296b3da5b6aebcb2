#pragma once

#include <set>

#include "base/core/types.h"
#include "protocol/viewings/viewings.pb.h"

namespace convoy::viewings {

inline constexpr Frame kSpanFrames = 5 * kFramesPerSecond;
// Totals of fewer would tell a teacher too much about each.
inline constexpr int kEnoughStudents = 5;

// What tells a lecture's first students apart. Release 0.5.0 kept only its low 16 bits.
std::uint32_t mark_of(std::uint64_t student, LectureId lecture);
void count_student(Span& span, std::uint32_t mark);
void add(Figures& sum, const Figures& more);
// Moves each span that has enough students to `disclosed`. False if there was none.
bool disclose(Figures& figures);
// What they watched stays in the totals. False if it had none of the marks.
bool forget_students(Figures& figures, const std::set<std::uint32_t>& marks);

}  // namespace convoy::viewings
