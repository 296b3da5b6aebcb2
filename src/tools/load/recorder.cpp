#include "tools/load/recorder.h"

#include <fmt/format.h>

#include <boost/crc.hpp>
#include <ostream>

#include "tools/trace/trace.h"

namespace convoy::load {
namespace {

std::string or_empty(std::optional<Frame> frame) { return frame ? std::to_string(*frame) : ""; }

std::uint32_t crc32_of(std::string_view payload) {
  boost::crc_32_type crc;
  crc.process_bytes(payload.data(), payload.size());
  return crc.checksum();
}

}  // namespace

Recorder::Recorder(const StudentId& student, Time start, std::ostream& output, ViewerEvents& next)
    : student_(csv_field(student)), start_(start), output_(output), next_(next) {}

template <typename... Values>
void Recorder::write(Time now, std::string_view event, const Values&... values) {
  constexpr std::size_t kValueColumns = 4;
  fmt::memory_buffer line;
  fmt::format_to(fmt::appender(line), "{},{},{}", (now - start_).count(), student_, event);
  (fmt::format_to(fmt::appender(line), ",{}", values), ...);
  fmt::format_to(fmt::appender(line), "{:,<{}}\n", "", kValueColumns - sizeof...(values));
  output_.write(line.data(), static_cast<std::streamsize>(line.size()));
}

void Recorder::on_play(Time now, LectureId lecture, std::optional<Frame> frame,
                       SpeedPercent speed) {
  write(now, "play", lecture, or_empty(frame), speed);
  next_.on_play(now, lecture, frame, speed);
}

void Recorder::on_seek(Time now, Frame target) {
  write(now, "seek", target);
  next_.on_seek(now, target);
}

void Recorder::on_pause(Time now) {
  write(now, "pause");
  next_.on_pause(now);
}

void Recorder::on_resume(Time now) {
  write(now, "resume");
  next_.on_resume(now);
}

void Recorder::on_speed(Time now, SpeedPercent speed) {
  write(now, "speed", speed);
  next_.on_speed(now, speed);
}

void Recorder::on_called(Time now) {
  write(now, "called");
  next_.on_called(now);
}

void Recorder::on_speed_deferred(Time now, SpeedPercent speed) {
  write(now, "speed_deferred", speed);
  next_.on_speed_deferred(now, speed);
}

void Recorder::on_stop(Time now) {
  write(now, "stop");
  next_.on_stop(now);
}

void Recorder::on_absorbed(Time now) {
  write(now, "absorbed");
  next_.on_absorbed(now);
}

void Recorder::on_refused(Time now, std::string_view reason, Duration retry) {
  write(now, "refused", csv_field(reason), retry.count());
  next_.on_refused(now, reason, retry);
}

void Recorder::on_feed_halted(Time now) {
  write(now, "feed_halted");
  next_.on_feed_halted(now);
}

void Recorder::on_feed_started(Time now, std::optional<Frame> asked, SpeedPercent speed,
                               Frame lecture_frames, bool recovery) {
  write(now, "feed_started", or_empty(asked), speed, lecture_frames, recovery);
  next_.on_feed_started(now, asked, speed, lecture_frames, recovery);
}

void Recorder::on_served_by(Time now, std::string_view edge, std::string_view stream_server) {
  write(now, "served_by", csv_field(edge), csv_field(stream_server));
  next_.on_served_by(now, edge, stream_server);
}

void Recorder::on_feed_lost(Time now, std::string_view cause) {
  write(now, "feed_lost", csv_field(cause));
  next_.on_feed_lost(now, cause);
}

void Recorder::on_rewound(Time now, Frame frame) {
  write(now, "rewound", frame);
  next_.on_rewound(now, frame);
}

void Recorder::on_received(Time now, StreamId stream, Frame frame, std::string_view payload) {
  write(now, "received", frame, stream, payload.size(), crc32_of(payload));
  next_.on_received(now, stream, frame, payload);
}

void Recorder::on_shown(Time now, Frame frame, std::string_view payload) {
  write(now, "shown", frame);
  next_.on_shown(now, frame, payload);
}

void Recorder::on_ended(Time now) {
  write(now, "ended");
  next_.on_ended(now);
}

void Recorder::on_save_sent(Time now, LectureId lecture, std::uint64_t sequence, Frame position) {
  write(now, "save_sent", sequence, position);
  next_.on_save_sent(now, lecture, sequence, position);
}

void Recorder::on_saved(Time now, std::uint64_t sequence, Frame position) {
  write(now, "saved", sequence, position);
  next_.on_saved(now, sequence, position);
}

void Recorder::on_unsaved(Time now, std::uint64_t sequence, bool superseded) {
  write(now, "unsaved", sequence, superseded);
  next_.on_unsaved(now, sequence, superseded);
}

}  // namespace convoy::load
