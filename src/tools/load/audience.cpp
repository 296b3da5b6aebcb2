#include "tools/load/audience.h"

#include "tools/check/fraction.h"

namespace convoy::load {
namespace {

struct Sitting {
  Duration since{};
  Duration updated{};
  double position = 0;
  LectureId lecture = 0;
  SpeedPercent speed = kNormalSpeed;
  bool watching = false;
  bool paused = false;
};

class Forecaster {
 public:
  explicit Forecaster(const Trace& trace) : trace_(trace) {}

  void apply(Sitting& sitting, const TraceRow& row) {
    advance(sitting, row.time);
    if (row.action == Action::kPlay || row.action == Action::kStop) leave(sitting, row.time);
    if (row.action == Action::kPlay) {
      const double kept = row.lecture == sitting.lecture ? sitting.position : 0;
      const double position = row.value == TraceRow::kNoValue ? kept : row.value;
      sitting = {row.time, row.time, position, row.lecture, kNormalSpeed, true};
      ++plays[row.lecture];
    }
    if (row.action == Action::kSeek) sitting.position = row.value;
    if (row.action == Action::kSkip) sitting.position = std::max(sitting.position + row.value, 0.0);
    if (row.action == Action::kSpeed) sitting.speed = static_cast<SpeedPercent>(row.value);
    if (row.action == Action::kPause) sitting.paused = true;
    if (row.action == Action::kResume) sitting.paused = false;
  }

  void advance(Sitting& sitting, Duration time) {
    const Duration before = std::exchange(sitting.updated, time);
    if (!sitting.watching || sitting.paused) return;
    const double rate = nominal_frames_per_second(sitting.speed);
    const Duration left =
        from_seconds(std::max(trace_.frames_of(sitting.lecture) - sitting.position, 0.0) / rate);
    sitting.position += rate * to_seconds(time - before);
    if (before + left <= time) leave(sitting, before + left);
  }

  void leave(Sitting& sitting, Duration time) {
    if (!std::exchange(sitting.watching, false)) return;
    arrivals.add(sitting.since, 1);
    arrivals.add(time + 1s, -1);
    watched[sitting.lecture] += time - sitting.since;
  }

  check::Series arrivals;  // Less departures.
  std::map<LectureId, std::size_t> plays;
  std::map<LectureId, Duration> watched;

 private:
  const Trace& trace_;
};

}  // namespace

AudienceForecast forecast_audience(const Trace& trace, Duration end) {
  Forecaster forecaster(trace);
  std::vector<Sitting> sittings(trace.students.size());
  for (const TraceRow& row : trace.rows) forecaster.apply(sittings[row.student], row);
  for (Sitting& sitting : sittings) {
    forecaster.advance(sitting, end);
    forecaster.leave(sitting, end);
  }
  AudienceForecast forecast;
  std::int64_t present = 0;
  for (const std::int64_t change : forecaster.arrivals.seconds) {
    forecast.peak_viewers = std::max<std::size_t>(forecast.peak_viewers, present += change);
  }
  const auto top =
      std::ranges::max_element(forecaster.watched, {}, [](auto& e) { return e.second; });
  if (top != forecaster.watched.end()) forecast.top_lecture = top->first;
  forecast.busy_lectures = {forecast.top_lecture};
  for (const auto& [lecture, plays] : forecaster.plays) {
    if (static_cast<double>(plays) >= check::kFractionAudience)
      forecast.busy_lectures.insert(lecture);
  }
  return forecast;
}

std::size_t shards_for(std::size_t viewers) {
  constexpr std::size_t kViewersPerShard = 150'000;
  return std::max<std::size_t>(1, (viewers + kViewersPerShard - 1) / kViewersPerShard);
}

}  // namespace convoy::load
