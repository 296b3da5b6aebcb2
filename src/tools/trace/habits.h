#pragma once

#include "tools/trace/script.h"

// Each habit carries a playing viewer on until they finish, leave or the trace ends.

namespace convoy {

// One seek per 240 s to a random position.
void follow_brief_habit(Script& viewer, Dice& dice);

// Per playing hour, 27 pauses and 18 skips.
void follow_study_habit(Script& viewer, Dice& dice);
// The same up to `time`, for a viewer with `pause` seconds of a pause still to go. Returns what is
// left of the pause that they are in by then, or 0.
double study_until(Script& viewer, Dice& dice, double time, double pause = 0);

// The study habit with what real logs add: other speeds, hot spots, scrubbing, leaving early and
// coming back.
void follow_rough_habit(Script& viewer, Dice& dice);

// Stops about every 15 s, and continues from the saved position a few seconds later.
void stop_and_continue(Script& viewer, Dice& dice);

// An assumed mix: 58% keep the normal speed, and most others choose 1.25 or 1.5.
SpeedPercent choose_speed(Dice& dice);

}  // namespace convoy
