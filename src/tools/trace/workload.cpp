#include "tools/trace/workload.h"

#include <fmt/format.h>

#include <boost/random/discrete_distribution.hpp>
#include <cmath>
#include <functional>
#include <map>

#include "tools/trace/habits.h"

namespace convoy {
namespace {

constexpr double kLargestScale = 20;

using Habit = void (*)(Script&, Dice&);

// The catalogue without the new lecture. Lecture 0 is the most popular.
boost::random::discrete_distribution<LectureId> zipf_catalogue(double exponent) {
  std::vector<double> weights(kNewLecture);
  for (std::size_t rank = 0; rank < weights.size(); ++rank) {
    weights[rank] = std::pow(rank + 1.0, -exponent);
  }
  return {weights.begin(), weights.end()};
}

class Audience {
 public:
  Audience(const WorkloadOptions& options, double seconds)
      : dice(options.seed),
        scale_(options.scale),
        mixed_speeds_(options.mixed_speeds),
        seconds_(seconds) {}

  long scaled(int viewers) const { return std::max(1L, std::lround(viewers * scale_)); }

  Script arrive(double time, LectureId lecture, double position) {
    Script viewer(trace_, time, seconds_);
    viewer.play(lecture, position);
    if (mixed_speeds_) viewer.set_speed(choose_speed(dice));
    return viewer;
  }

  // One viewer at a random position, and after each who goes, a new one at the start. The
  // replacement comes when the nominal rate would end the lecture. Steering ends it a little
  // earlier for some and later for others, so the audience keeps its size.
  void fill_seat(double arrival_span, LectureId lecture, Habit habit) {
    double time = dice.between(0, arrival_span);
    for (double position = dice.between(0, kLectureSeconds); time <= seconds_; position = 0) {
      Script viewer = arrive(time, lecture, position);
      habit(viewer, dice);
      time = viewer.now();
    }
  }

  void fill_catalogue(long seats, double arrival_span) {
    const auto catalogue = zipf_catalogue(1);
    for (; seats > 0; --seats)
      fill_seat(arrival_span, catalogue(dice.random()), follow_study_habit);
  }

  void rush(long viewers, double from, double to, Habit habit) {
    for (; viewers > 0; --viewers) {
      Script viewer = arrive(dice.between(from, to), kNewLecture, 0);
      habit(viewer, dice);
    }
  }

  // Makes the viewers a sample of so many students.
  void enrol(long students) {
    const double stride =
        static_cast<double>(students) / static_cast<double>(trace_.students.size());
    double place = 0;
    for (StudentId& student : trace_.students) {
      student = fmt::format("s{}", std::lround(place += std::max(stride, 1.0)));
    }
  }

  Trace finish(Duration until) && {
    std::erase_if(trace_.rows, [&](const TraceRow& row) { return row.time > until; });
    std::ranges::stable_sort(trace_.rows, {}, &TraceRow::time);
    return std::move(trace_);
  }

  Dice dice;

 private:
  double scale_;
  bool mixed_speeds_;
  double seconds_;
  Trace trace_;
};

Audience steady(const WorkloadOptions& options, Habit habit) {
  Audience audience(options, 5400);
  for (long seat = audience.scaled(20'000); seat > 0; --seat) audience.fill_seat(20, 0, habit);
  return audience;
}

Audience release_night(const WorkloadOptions& options) {
  Audience audience(options, 3300);
  audience.fill_catalogue(audience.scaled(70'000), 300);
  audience.rush(audience.scaled(20'000), 300, 900, follow_study_habit);
  return audience;
}

Audience national(WorkloadOptions options) {
  options.mixed_speeds = true;
  Audience audience(options, 900);
  audience.fill_catalogue(audience.scaled(200'000), 240);
  audience.rush(audience.scaled(100'000), 300, 720, follow_study_habit);
  audience.enrol(audience.scaled(1'500'000));
  return audience;
}

// A school hour begins. Each class starts a lecture of its own, within one second.
Audience classes(WorkloadOptions options) {
  constexpr double kArrivalSpan = 40;
  options.mixed_speeds = true;
  Audience audience(options, 120);
  Dice& dice = audience.dice;
  const long pupils = audience.scaled(160'000);
  for (long seated = 0, lecture = 0; seated < pupils; ++lecture) {
    const double bell = kArrivalSpan * static_cast<double>(seated) / static_cast<double>(pupils);
    for (long left = std::lround(dice.between(20, 40)); left > 0; --left) {
      Script viewer = audience.arrive(bell + dice.between(0, 1), lecture % kSyntheticLectures, 0);
      (++seated % 3 == 0 ? stop_and_continue : follow_study_habit)(viewer, dice);
    }
  }
  return audience;
}

// A member of the herd follows each cue after a delay of their own, and studies in between.
void attend_premiere(Audience& audience) {
  constexpr double kPlaceSought = 1800;
  Dice& dice = audience.dice;
  const auto soon_after = [&](double cue) { return cue + dice.exponential(3); };
  Script viewer = audience.arrive(soon_after(240), kNewLecture, 0);
  double pause = study_until(viewer, dice, soon_after(420));
  if (!viewer.watching()) return;
  viewer.seek(kPlaceSought);
  pause = study_until(viewer, dice, soon_after(540), pause);
  if (!viewer.watching()) return;
  if (pause == 0) viewer.pause();
  viewer.wait(std::max(soon_after(600) - viewer.now(), 0.0));
  viewer.resume();
  follow_study_habit(viewer, dice);
}

Audience premiere(const WorkloadOptions& options) {
  Audience audience(options, 780);
  audience.fill_catalogue(audience.scaled(40'000), 180);
  for (long waiting = audience.scaled(20'000); waiting > 0; --waiting) attend_premiere(audience);
  return audience;
}

Audience exam_eve(const WorkloadOptions& options) {
  Audience audience(options, 780);
  const auto catalogue = zipf_catalogue(1);
  for (long seat = audience.scaled(180'000); seat > 0; --seat) {
    const LectureId lecture = seat % 3 == 0 ? kNewLecture : catalogue(audience.dice.random());
    audience.fill_seat(180, lecture, follow_study_habit);
  }
  return audience;
}

// A class follows its teacher: everyone plays, pauses, resumes and seeks within the same second.
void hold_class(Audience& audience, double start, LectureId lecture) {
  Dice& dice = audience.dice;
  const double position = dice.between(0, 2400);
  const double next_topic = position + dice.between(200, 600);
  const double until_question = dice.between(20, 90);
  const double discussion = dice.between(5, 40);
  for (long pupil = audience.scaled(500); pupil > 0; --pupil) {
    Script viewer = audience.arrive(start + dice.between(0, 1), lecture, position);
    viewer.watch(until_question);
    viewer.pause_for(discussion);
    viewer.watch(until_question);
    viewer.seek(next_topic);
    viewer.watch(180);
    viewer.stop();
  }
}

Audience rough(const WorkloadOptions& options) {
  Audience audience(options, 1800);
  const auto catalogue = zipf_catalogue(0.8);
  for (long seat = audience.scaled(10'000); seat > 0; --seat) {
    audience.fill_seat(60, catalogue(audience.dice.random()), follow_rough_habit);
  }
  audience.rush(audience.scaled(2'000), 60, 70, follow_rough_habit);
  audience.rush(audience.scaled(8'000), 70, 360, follow_rough_habit);
  for (int start = 30; start < 1800; start += 90) {
    hold_class(audience, start, catalogue(audience.dice.random()));
  }
  return audience;
}

using Builder = std::function<Audience(const WorkloadOptions&)>;

const std::map<std::string, Builder>& workloads() {
  static const std::map<std::string, Builder> all{
      {"steady-brief", [](const WorkloadOptions& o) { return steady(o, follow_brief_habit); }},
      {"steady-study", [](const WorkloadOptions& o) { return steady(o, follow_study_habit); }},
      {"release-night", release_night},
      {"national", national},
      {"classes", classes},
      {"premiere", premiere},
      {"exam-eve", exam_eve},
      {"rough", rough}};
  return all;
}

}  // namespace

std::vector<std::string> workload_names() {
  std::vector<std::string> names;
  for (const auto& [name, build] : workloads()) names.push_back(name);
  return names;
}

Trace make_workload(const WorkloadOptions& options) {
  const auto workload = workloads().find(options.name);
  if (workload == workloads().end()) {
    throw std::invalid_argument(fmt::format("there is no workload {:?}; choose one of {}",
                                            options.name, fmt::join(workload_names(), ", ")));
  }
  if (!(options.scale > 0 && options.scale <= kLargestScale)) {
    throw std::invalid_argument(
        fmt::format("the scale must be above 0 and at most {}", kLargestScale));
  }
  return workload->second(options).finish(options.until);
}

}  // namespace convoy
