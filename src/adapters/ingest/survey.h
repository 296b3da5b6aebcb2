#pragma once

#include "adapters/ingest/crew.h"
#include "adapters/ingest/ffmpeg.h"
#include "adapters/ingest/timeline.h"
#include "adapters/ingest/tracks.h"
#include "base/core/types.h"

namespace convoy::media {

inline constexpr Frame kMaxLectureFrames = 24 * 3600 * kFramesPerSecond;
inline constexpr double kAnyGapSeconds = 1e6;

// A file to be ingested, as one pass over its packets found it.
struct Source {
  std::filesystem::path file;
  std::optional<Track> picture;
  std::optional<Track> sound;
  std::vector<Track> subtitles;
  std::vector<Mark> chapters;
  double start_seconds = 0;  // Where the lecture begins, on the file's own clock.
  // FFmpeg mends such a clock by all the tracks that it reads, so each pass must read both.
  bool clock_may_jump = false;
  // FFmpeg closes any gap in the file's clock that is longer than this.
  double longest_gap_seconds = 0;
  // Where each track has packets, on the lecture's clock.
  Spans picture_spans;
  Spans sound_spans;
  // The same on FFmpeg's clock, which differs for a track with passages.
  Spans pictures_read;
  Spans picture_beginnings;
  Spans sound_read;
  Spans long_sound_packets;
  double first_key_seconds = 0;              // No picture can be relied on before then.
  std::vector<std::pair<Look, Span>> looks;  // Of the picture, one after another.
  // The key frames from which it can be read, in order. None if it must be read whole.
  std::vector<KeyFrame> entries;
  std::size_t picture_packets = 0;
  Frame frames = 0;  // To the end of the longer one.
  bool damaged = false;
  std::size_t threads = 0;  // For each decoder and encoder. 0 leaves it to FFmpeg.
  Crew crew;

  // Reads it on the lecture's clock.
  Arguments input() const { return input_from(0, threads); }
  // The same from a key frame at or before that time, which needs `entries` if it is above 0.
  Arguments input_from(double seconds, std::size_t decoders) const;
  // The time that FFmpeg must be asked for, to reach such a key frame.
  double seek_for(double seconds) const;
  // Up to a few stretches from one entry to another, which cover any time, to look through side by
  // side. They depend on the recording alone.
  Spans parts() const;
  // How many runs of FFmpeg on its picture the crew has room for.
  std::size_t processes() const;
};

// Track numbers, or 0 to leave the choice open.
struct TrackChoice {
  int picture = 0;
  int sound = 0;
};

// Reads the whole file, so that a truncated one is refused before any encoding. Throws with a
// reason for the operator. The result may name a file that it has made in `scratch`.
Source survey(const std::filesystem::path& file, TrackChoice choice,
              const std::filesystem::path& scratch, Warnings& warnings, const Crew& crew = {});

}  // namespace convoy::media
