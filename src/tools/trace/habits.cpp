#include "tools/trace/habits.h"

#include <array>
#include <boost/random/discrete_distribution.hpp>

namespace convoy {
namespace {

constexpr double kSecondsBetweenSeeks = 240;
constexpr double kPausesPerHour = 27;
constexpr double kSkipsPerHour = 18;
constexpr double kLongestPause = 900;

// Skips, or else returns the length of a pause that is to begin now.
double skip_or_choose_pause(Script& viewer, Dice& dice) {
  if (dice.chance(kPausesPerHour / (kPausesPerHour + kSkipsPerHour))) {
    return std::min(dice.log_normal(12, 1.65), kLongestPause);
  }
  viewer.skip(dice.chance(0.64) ? -dice.log_normal(12, 1.23) : dice.log_normal(37, 1.6));
  return 0;
}

void pause_or_skip(Script& viewer, Dice& dice) {
  if (const double pause = skip_or_choose_pause(viewer, dice); pause > 0) viewer.pause_for(pause);
}

double time_to_study(Dice& dice) {
  return dice.exponential(3600 / (kPausesPerHour + kSkipsPerHour));
}

// Dragging along the bar: seeks that mostly come faster than their first frames.
void scrub(Script& viewer, Dice& dice) {
  const double stride = dice.between(-90, 120);
  for (int steps = static_cast<int>(dice.between(3, 13)); steps > 0; --steps) {
    viewer.seek(std::clamp(viewer.position() + stride, 0.0, kLectureSeconds - 60));
    if (!viewer.watch(dice.log_normal(0.25, 0.9))) return;
  }
}

// The worked examples that everyone looks for.
void seek_hot_spot(Script& viewer, Dice& dice) {
  constexpr std::array kHotSpots{420.0, 1260.0, 1295.0, 2700.0};
  const double spot = kHotSpots.at(random_below(dice.random(), kHotSpots.size()));
  viewer.seek(dice.chance(0.5) ? spot : spot + dice.between(-8, 8));
}

// True if the viewer comes back.
bool leave(Script& viewer, Dice& dice) {
  viewer.stop();
  if (dice.chance(0.5)) return false;
  viewer.wait(dice.log_normal(45, 1.5));
  viewer.continue_saved();
  return true;
}

}  // namespace

SpeedPercent choose_speed(Dice& dice) {
  static const boost::random::discrete_distribution<> share{2, 58, 15, 15, 3, 7};
  return kSpeeds.at(share(dice.random()));
}

void follow_brief_habit(Script& viewer, Dice& dice) {
  while (viewer.watch(dice.exponential(kSecondsBetweenSeeks))) {
    viewer.seek(dice.between(0, kLectureSeconds));
  }
}

void follow_study_habit(Script& viewer, Dice& dice) {
  while (viewer.watch(time_to_study(dice))) pause_or_skip(viewer, dice);
}

double study_until(Script& viewer, Dice& dice, double time, double pause) {
  while (pause < time - viewer.now()) {
    if (pause > 0) {
      viewer.wait(pause);
      viewer.resume();
    }
    const double left = time - viewer.now();
    const double watched = std::min(time_to_study(dice), left);
    if (!viewer.watch(watched) || watched == left) return 0;
    pause = skip_or_choose_pause(viewer, dice);
    if (pause > 0) viewer.pause();
  }
  const double left = std::max(time - viewer.now(), 0.0);
  viewer.wait(left);
  return pause - left;
}

void stop_and_continue(Script& viewer, Dice& dice) {
  const SpeedPercent speed = viewer.speed();
  while (viewer.watch(dice.exponential(15))) {
    viewer.stop();
    viewer.wait(dice.exponential(3));
    viewer.continue_saved();
    viewer.set_speed(speed);
  }
}

void follow_rough_habit(Script& viewer, Dice& dice) {
  if (!viewer.watch(dice.log_normal(3, 1))) return;
  if (dice.chance(0.15) && !leave(viewer, dice)) return;
  viewer.set_speed(choose_speed(dice));
  while (viewer.watch(dice.exponential(60))) {
    const double draw = dice.between(0, 1);
    if (draw < 0.75) {
      pause_or_skip(viewer, dice);
    } else if (draw < 0.83) {
      seek_hot_spot(viewer, dice);
    } else if (draw < 0.89) {
      scrub(viewer, dice);
    } else if (draw < 0.94) {
      viewer.set_speed(choose_speed(dice));
    } else if (!leave(viewer, dice)) {
      return;
    }
  }
}

}  // namespace convoy
