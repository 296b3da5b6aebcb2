#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/types.h"

namespace convoy {

// A recording, and the frames of it that students may have.
struct RecordingCut {
  std::uint32_t recording = 0;  // As LectureInfo::untrimmed_recording.
  Frame first = 0;
  Frame end = 0;
  bool operator==(const RecordingCut&) const = default;
};

struct LectureInfo {
  Frame frames = 0;  // Where it ends, which a trim may put before the recording's end.
  // Frames 0, k, 2k... decode alone; any other needs those since the last such key frame.
  Frame key_interval = 1;
  // The share of one slot's bandwidth that a stream of the rendition that was asked for takes at
  // normal speed, in thousandths.
  std::uint32_t millislots = 1000;
  std::uint32_t frame_bytes = 0;  // Of a synthetic lecture, which takes a slot whatever its rate.
  std::uint32_t largest_frame_bytes = 0;  // 0 if that is not known, or all are of one size.
  Rendition renditions = 1;
  bool released = true;  // Its release time has come, in some course.
  // Stream servers fetch it from an object store, so it starts sooner on one that has sent it.
  bool fetched = false;
  // Changes when the recording is replaced or trimmed. A stream serves only one such number.
  std::uint32_t recording = 0;
  std::vector<std::string> courses;
  std::vector<std::string> closed_courses;  // Those of them in which it is not released.
  Frame first = 0;                          // A key frame. Those before it are trimmed away.
  // What teachers' figures go by.
  std::uint32_t untrimmed_recording = 0;
  std::string owner;
  RecordingCut first_cut;  // Before its first known trim or replacement. Empty if it has had none.
};

// Reads one lecture forwards. Never blocks. For one thread at a time.
class FrameReader {
 public:
  virtual ~FrameReader() = default;
  // Only a hint: so many frames are about to be taken.
  virtual void expect(Frame /*count*/) {}
  // The next frame's payload, or nothing if the disk has not delivered it yet.
  virtual std::optional<Slice> next() = 0;
  // The latest read met damage, so waiting is unlikely to help.
  virtual bool failing() const { return false; }
};

// The lectures that a node can serve. Never blocks.
class Library {
 public:
  virtual ~Library() = default;
  // Nothing if there is no such lecture, or it has no such rendition.
  virtual std::optional<LectureInfo> find(LectureId lecture,
                                          Rendition rendition = kStandardRendition) const = 0;
  // This node cannot read whether the lecture exists. Another node may have it.
  virtual bool unsure_of(LectureId /*lecture*/) const { return false; }
  // This node has lost its lectures, or has not got them yet, whatever other nodes have.
  virtual bool lost() const { return false; }
  // It has only the synthetic lectures. That is a fault if another node has more.
  virtual bool empty() const { return false; }
  // Requires that find(lecture, rendition) succeeds and `first` is one of its frames.
  virtual std::unique_ptr<FrameReader> open(LectureId lecture, Frame first,
                                            Rendition rendition = kStandardRendition) = 0;
};

}  // namespace convoy
