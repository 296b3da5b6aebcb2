#include "tools/trace/script.h"

#include <boost/random/exponential_distribution.hpp>
#include <boost/random/lognormal_distribution.hpp>
#include <boost/random/seed_seq.hpp>
#include <boost/random/uniform_real_distribution.hpp>
#include <cmath>

namespace convoy {
namespace {

constexpr double kLargestDrift = 0.05;

std::int32_t to_frames(double seconds) {
  return static_cast<std::int32_t>(seconds * kFramesPerSecond);
}

}  // namespace

Dice::Dice(std::uint32_t seed) {
  // The generator drops a plain seed's low bits, so that seeds 1 and 2 would give one trace.
  boost::random::seed_seq mixed{seed};
  random_.seed(mixed);
}

double Dice::between(double low, double high) {
  return boost::random::uniform_real_distribution<double>(low, high)(random_);
}

double Dice::exponential(double mean) {
  return boost::random::exponential_distribution<double>(1 / mean)(random_);
}

double Dice::log_normal(double median, double sigma) {
  return boost::random::lognormal_distribution<double>(std::log(median), sigma)(random_);
}

Script::Script(Trace& trace, double now, double end)
    : trace_(trace), student_(trace.students.size()), now_(now), end_(end) {
  trace.students.push_back("s" + std::to_string(student_ + 1));
}

bool Script::watch(double seconds) {
  const double rate = speed_ / 100.0;
  const double left = kLectureSeconds - position_;
  const double played = std::min(seconds * rate, left);
  now_ += played / rate;
  position_ = played < left ? position_ + played : kLectureSeconds;
  uncertainty_ += played * kLargestDrift;
  return watching();
}

void Script::play(LectureId lecture, double position) {
  lecture_ = lecture;
  position_ = position;
  uncertainty_ = 0;
  speed_ = kNormalSpeed;
  write(Action::kPlay, to_frames(position));
}

void Script::continue_saved() {
  speed_ = kNormalSpeed;
  write(Action::kPlay);
}

void Script::seek(double position) {
  // A viewer whom steering has already taken to the end would ignore a seek, and the audience
  // would shrink. A play has the same effect whether or not they have finished.
  if (position_ + uncertainty_ >= kLectureSeconds) {
    const SpeedPercent speed = speed_;
    play(lecture_, position);
    set_speed(speed);
    return;
  }
  position_ = position;
  uncertainty_ = 0;
  write(Action::kSeek, to_frames(position));
}

void Script::skip(double seconds) {
  seconds = std::clamp(seconds, -kLectureSeconds, kLectureSeconds);
  position_ = std::clamp(position_ + seconds, 0.0, kLectureSeconds);
  write(Action::kSkip, to_frames(seconds));
}

void Script::set_speed(SpeedPercent speed) {
  if (speed != speed_) write(Action::kSpeed, speed);
  speed_ = speed;
}

void Script::pause_for(double seconds) {
  pause();
  wait(seconds);
  resume();
}

void Script::write(Action action, std::int32_t value) {
  if (over()) return;
  const std::chrono::milliseconds time(std::llround(now_ * 1000));
  trace_.rows.push_back({time, student_, lecture_, value, action});
}

}  // namespace convoy
