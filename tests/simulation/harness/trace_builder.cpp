#include "simulation/harness/trace_builder.h"

#include <algorithm>

namespace convoy::testing {

std::uint32_t TraceBuilder::add_student() {
  trace_.students.push_back(prefix_ + std::to_string(trace_.students.size()));
  return trace_.students.size() - 1;
}

void TraceBuilder::add(Duration time, std::uint32_t student, Action action, LectureId lecture,
                       std::int32_t value) {
  trace_.rows.push_back({time, student, lecture, value, action});
}

void TraceBuilder::add_cohort(int viewers, Duration time, LectureId lecture, Frame frame) {
  for (int viewer = 0; viewer < viewers; ++viewer) {
    add(time, add_student(), Action::kPlay, lecture, frame);
  }
}

void TraceBuilder::add_loners(int viewers, Duration from, Duration to, LectureId first_lecture) {
  for (int viewer = 0; viewer < viewers; ++viewer) {
    add_cohort(1, random_between(random_, from, to), first_lecture + viewer, 0);
  }
}

void TraceBuilder::add_restless(int viewers, Duration from, Duration to, int lectures,
                                Frame lecture_frames) {
  for (int viewer = 0; viewer < viewers; ++viewer) {
    const std::uint32_t student = add_student();
    LectureId lecture = 0;
    for (Duration time = from + random_between(random_, 0s, (to - from) / 8); time < to;) {
      if (chance(25)) lecture = random_below(random_, lectures);
      time = add_sitting(student, time, to, lecture, lecture_frames);
      time += chance(30) ? random_between(random_, 0s, 50ms) : random_between(random_, 0s, 8s);
    }
  }
}

void TraceBuilder::add_visitors(int viewers, Duration from, Duration to) {
  for (int viewer = 0; viewer < viewers; ++viewer) {
    const std::uint32_t student = add_student();
    for (Duration time = from; (time += random_between(random_, 0s, 8s)) < to - 1s;) {
      add(time, student, Action::kPlay, 0);
      time += random_between(random_, 100ms, 500ms);
      add(time, student, Action::kStop, 0);
    }
  }
}

std::int32_t TraceBuilder::draw_frame(Duration time, Frame lecture_frames) {
  const auto in_phase = static_cast<Frame>(time * kFramesPerSecond / 1s);
  if (chance(70)) return (in_phase + random_below(random_, 20)) % lecture_frames;
  if (chance(20)) return lecture_frames - 100 + random_below(random_, 110);
  return random_below(random_, lecture_frames);
}

Duration TraceBuilder::add_sitting(std::uint32_t student, Duration time, Duration to,
                                   LectureId lecture, Frame lecture_frames) {
  const auto act = [&](Action action, std::int32_t value = TraceRow::kNoValue) {
    if (time < to) add(time, student, action, lecture, value);
  };
  act(Action::kPlay, chance(50) ? TraceRow::kNoValue : draw_frame(time, lecture_frames));
  bool paused = false;
  while (time < to) {
    // Bursts overtake each other. Long spells give the rate checker its 10 s windows.
    const Duration longest = chance(30) ? 60ms : paused || chance(50) ? 4s : 25s;
    time += random_between(random_, 0s, longest);
    const std::uint64_t choice = random_below(random_, 100);
    if (choice < 20) break;
    if (choice < 45 || (paused && choice < 75)) {
      paused = !paused;
      act(paused ? Action::kPause : Action::kResume);
    } else if (choice < 75) {
      act(Action::kSkip, static_cast<std::int32_t>(random_below(random_, 400)) - 250);
    } else if (choice < 92) {
      act(Action::kSeek, draw_frame(time, lecture_frames));
    } else {
      act(Action::kSpeed, kSpeeds[random_below(random_, kSpeeds.size())]);
    }
  }
  act(Action::kStop);
  return time;
}

Trace TraceBuilder::build() {
  std::ranges::stable_sort(trace_.rows, {}, &TraceRow::time);
  return trace_;
}

}  // namespace convoy::testing
