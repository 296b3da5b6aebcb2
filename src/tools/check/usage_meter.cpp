#include "tools/check/usage_meter.h"

namespace convoy::check {

void UsageMeter::on_feed_started(Duration time, SpeedPercent speed, bool recovery) {
  flush();
  sighting_.group = {witness_.lecture, speed};
  frame_time_ = from_seconds(1 / nominal_frames_per_second(speed));
  Usage::Group* group = tracked_group(speed);
  if (group != nullptr && !recovery) group->starts.add(time, 1);
}

void UsageMeter::on_batch(Duration time) {
  witness_.findings.usage.messages.add(time, 1);
  sent_ahead_ = {};
}

void UsageMeter::on_received(Duration time, StreamId stream, std::size_t bytes) {
  if (stream != stream_) {
    flush();
    stream_ = stream;
    sighting_.from = time;
  }
  // A stream lasts until its last frame is due, however early that was sent.
  sighting_.to = time + sent_ahead_;
  sent_ahead_ += frame_time_;
  witness_.findings.usage.payload_bytes.add(time, static_cast<std::int64_t>(bytes));
  if (!witness_.rules.own_edges.empty()) witness_.findings.listed_frames.count(time, in_own_zone_);
}

void UsageMeter::on_screen_started(SpeedPercent speed) {
  screen_group_ = tracked_group(speed);
  last_shown_.reset();
}

void UsageMeter::on_shown(Duration time) {
  const Duration played = time - last_shown_.value_or(time);
  last_shown_ = time;
  if (played > kSilence) return;  // A stalled viewer is not playing.
  witness_.findings.usage.playing.add(time, played.count());
  if (screen_group_ != nullptr) screen_group_->playing.add(time, played.count());
}

void UsageMeter::flush() {
  if (stream_ != 0) witness_.findings.usage.add_sighting(stream_, sighting_);
  stream_ = 0;
}

Usage::Group* UsageMeter::tracked_group(SpeedPercent speed) {
  if (!witness_.rules.tracked_lectures.contains(witness_.lecture)) return nullptr;
  return &witness_.findings.usage.groups[{witness_.lecture, speed}];
}

}  // namespace convoy::check
