#pragma once

#include "base/core/random.h"
#include "tools/trace/trace.h"

namespace convoy {

inline constexpr double kLectureSeconds = 3600;

// Draws for workloads. Times and positions are in seconds.
class Dice {
 public:
  explicit Dice(std::uint32_t seed);
  double between(double low, double high);
  bool chance(double probability) { return between(0, 1) < probability; }
  double exponential(double mean);
  double log_normal(double median, double sigma);
  Random& random() { return random_; }

 private:
  Random random_;
};

// Writes one student's rows in order of time, and follows where they stand if their stream runs at
// the nominal rate. Steering makes the true position differ by up to 5% of the time played.
class Script {
 public:
  // Adds a student to the trace. Rows after `end` are left out.
  Script(Trace& trace, double now, double end);

  double now() const { return now_; }
  double position() const { return position_; }
  SpeedPercent speed() const { return speed_; }
  bool over() const { return now_ > end_; }
  bool watching() const { return !over() && position_ < kLectureSeconds; }

  // Lets time pass while playing, no further than the lecture's end. Returns watching().
  bool watch(double seconds);
  // Lets time pass while paused or stopped.
  void wait(double seconds) { now_ += seconds; }

  void play(LectureId lecture, double position);
  void continue_saved();
  void seek(double position);
  void skip(double seconds);
  void set_speed(SpeedPercent speed);
  void pause() { write(Action::kPause); }
  void resume() { write(Action::kResume); }
  void pause_for(double seconds);
  void stop() { write(Action::kStop); }

 private:
  void write(Action action, std::int32_t value = TraceRow::kNoValue);

  Trace& trace_;
  std::uint32_t student_;
  double now_;
  double end_;
  LectureId lecture_ = 0;
  double position_ = 0;
  double uncertainty_ = 0;
  SpeedPercent speed_ = kNormalSpeed;
};

}  // namespace convoy
