#pragma once

#include "base/core/types.h"
#include "protocol/viewings/viewings.pb.h"

namespace convoy::viewings {

inline constexpr Frame kSpanFrames = 5 * kFramesPerSecond;
// Totals of fewer would tell a teacher too much about each.
inline constexpr int kEnoughStudents = 5;

void count_student(Span& span, std::uint16_t mark);
void add(Figures& sum, const Figures& more);

}  // namespace convoy::viewings
