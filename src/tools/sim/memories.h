#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "roles/frame_memory/frame_memory.h"
#include "tools/sim/directory.h"

namespace convoy::sim {

// Each edge's memory, and each stream's way through it.
class Memories {
 public:
  // Streams take their frames this often. A real one does so more often, to the same effect.
  static constexpr Duration kStep = FrameMemory::kRound / 2;

  Memories(std::size_t edges, double gigabytes);

  FrameMemory& of(EdgeIndex edge) { return memories_[edge]; }
  void open(StreamId stream, EdgeIndex edge, GroupKey group, const LectureInfo& lecture,
            Frame first);
  // The stream takes the frames before `end`. Returns how many of them came from memory.
  Frame advance(Time now, StreamId stream, Frame end);
  void close(StreamId stream) { taps_[stream].reset(); }
  // Its next frame is in memory.
  bool feeds(StreamId stream) const;
  void add_want(StreamId stream, const Want& want);

 private:
  struct Tap {
    FrameMemory::Cursor cursor;
    EdgeIndex edge = 0;
    Frame next = 0;
    Frame lead = 0;
    std::size_t frame_bytes = 0;
  };

  std::deque<FrameMemory> memories_;
  std::vector<std::optional<Tap>> taps_;  // By stream.
};

}  // namespace convoy::sim
