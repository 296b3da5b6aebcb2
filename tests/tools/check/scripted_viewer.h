#pragma once

#include <gmock/gmock.h>

#include "base/core/synthetic_library.h"
#include "tools/check/verdict.h"
#include "tools/check/viewer_checker.h"

namespace convoy::check {

inline constexpr LectureId kLecture = 7;

inline std::string payload_of(Frame frame, LectureId lecture = kLecture) {
  return std::string(SyntheticLibrary().open(lecture, frame)->next().value_or(Slice()));
}

// Acts out a flawless player with no buffer, on edge "edge:1" and stream server "stream-1". Each
// test spoils one thing.
class ScriptedViewer : public testing::Test {
 protected:
  Duration elapsed() const { return now - Time(1h); }

  void admit(std::optional<Frame> asked, bool recovery = false, const char* edge = "edge:1") {
    events.on_feed_started(now, asked, speed, kSyntheticFrames, recovery);
    events.on_served_by(now, edge, "stream-1");
    next = asked.value_or(next);
  }

  void play(std::optional<Frame> frame, Duration wait = 20ms) {
    events.on_play(now, kLecture, frame, speed);
    now += wait;
    admit(frame);
    show_first_frame();
  }

  void seek(Frame target, Duration wait = 20ms) {
    events.on_seek(now, target);
    events.on_feed_halted(now);
    now += wait;
    admit(target);
    show_first_frame();
  }

  void show_first_frame() {
    deliver();
    save();
  }

  void deliver() {
    const std::string payload = payload_of(next);
    if (receives) {
      events.on_batch(now);
      events.on_received(now, stream, next, payload);
    }
    if (shows) events.on_shown(now, next, payload);
    ++next;
  }

  void flow(Duration duration, double rate = 1) {
    for (const Time end = now + duration; now < end;) {
      now += from_seconds(1 / (rate * nominal_frames_per_second(speed)));
      deliver();
      if (saves && next - saved >= 5 * kFramesPerSecond) save();
    }
  }

  void save() { save(next); }
  void save(Frame position) {
    saved = position;
    events.on_save_sent(now, kLecture, ++sequence, position);
    if (acknowledges) events.on_saved(now, sequence, position);
  }

  void stop() {
    events.on_stop(now);
    events.on_feed_halted(now);
    save();
  }

  Verdict verdict(const std::vector<Fault>& faults = {}) {
    events.finish(now);
    return judge(findings, faults);
  }

  std::vector<std::string> violations(const std::vector<Fault>& faults = {}) {
    std::vector<std::string> lines;
    for (const Violation& violation : verdict(faults).examples)
      lines.push_back(describe(violation));
    return lines;
  }

  Time now{1h};
  Rules rules{.tracked_lectures = {kLecture}};
  Findings findings;
  ViewerChecker events{"ana", now, rules, findings};
  Frame next = 0;
  StreamId stream = 1;
  SpeedPercent speed = kNormalSpeed;
  std::uint64_t sequence = 0;
  Frame saved = 0;
  bool receives = true;
  bool shows = true;
  bool saves = true;
  bool acknowledges = true;
};

inline auto broke(const std::string& promise, const std::string& words) {
  return testing::AllOf(testing::StartsWith(promise), testing::HasSubstr(words));
}

using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

}  // namespace convoy::check
