#pragma once

#include <iosfwd>
#include <limits>
#include <map>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/first_frames.h"
#include "base/core/synthetic_library.h"
#include "base/core/time.h"
#include "base/core/types.h"

// What viewers do and when. docs/measuring.md gives the file format. Whoever replays a trace:
//   - starts each `play` at normal speed, and ends that student's earlier viewing;
//   - ignores any other row of a student who is not watching (stopped, finished or refused);
//   - clamps positions to the lecture.

namespace convoy {

enum class Action : std::uint8_t { kPlay, kSeek, kSkip, kSpeed, kPause, kResume, kStop };

std::string_view name_of(Action action);

struct TraceRow {
  static constexpr std::int32_t kNoValue = std::numeric_limits<std::int32_t>::min();

  Duration time{};
  std::uint32_t student = 0;  // An index into Trace::students.
  LectureId lecture = 0;
  // Frames for play, seek and skip (signed). A percentage for speed. A play with kNoValue
  // continues from the saved position.
  std::int32_t value = kNoValue;
  Action action = Action::kPlay;

  bool operator==(const TraceRow&) const = default;
};

struct Trace {
  std::vector<TraceRow> rows;  // Sorted by time.
  std::vector<StudentId> students;
  // The ends of the lectures that are not synthetic. The reader leaves them 0, for whoever has the
  // library to fill in.
  std::map<LectureId, Frame> ingested;
  FirstFrames first_frames;

  Frame frames_of(LectureId lecture) const {
    return lecture < kSyntheticLectures ? kSyntheticFrames : ingested.at(lecture);
  }
  Duration end() const { return rows.empty() ? Duration{} : rows.back().time; }
};

// The message names the line, the cause and the fix.
class TraceError : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Reads the rows up to and including `until`. Throws TraceError.
Trace read_trace(std::istream& input, Duration until = Duration::max());
// The path "-" is standard input.
Trace read_trace_file(const std::string& path, Duration until = Duration::max());

void write_trace(const Trace& trace, std::ostream& output);
// In quotes, if it needs them.
std::string csv_field(std::string_view text);

}  // namespace convoy
