#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "adapters/ingest/look.h"
#include "adapters/ingest/passages.h"

// What a file's headers say, and which of its tracks to use.

namespace convoy::media {

using Warnings = std::vector<std::string>;

struct Track {
  int stream = 0;        // FFmpeg's index.
  int number = 0;        // Among the tracks of its kind, from 1.
  std::uint32_t id = 0;  // The container's number for it, if it has one.
  bool is_default = false;
  std::string codec;
  std::string language;
  std::optional<double> seconds;
  std::string mix;       // A filter that makes stereo of sound for which FFmpeg has no rule.
  Passages passages;     // If its edit list is more than FFmpeg can follow.
  double edits_end = 0;  // With any blank after the passages.
  // The rest is for pictures.
  Size shown;  // Upright, with square pixels.
  bool interlaced = false;
  bool changes_format = false;  // Its key frames differ in how their pixels are laid out.
  Look look;                    // At its beginning.
};

// Where a chapter begins, on the file's own clock.
struct Mark {
  double seconds = 0;
  std::string title;
};

struct Headers {
  std::string format;
  // Only a length that the file records, not one that FFmpeg estimates.
  std::optional<double> seconds;
  double start_seconds = 0;  // On the file's own clock.
  bool clock_may_jump = false;
  bool unheard_track = false;   // One that is announced, and has no sound near the start.
  std::vector<Track> pictures;  // Cover art is none.
  std::vector<Track> sounds;
  std::vector<Track> subtitles;
  std::vector<Mark> chapters;
};

// All throw with a reason for the operator.
Headers read_headers(const std::filesystem::path& file);

// `asked` is a track's number, or 0 for the one that a viewer would want. Each warns of what it
// leaves out.
std::optional<Track> choose_picture(const Headers& headers, int asked, Warnings& warnings);
std::optional<Track> choose_sound(const std::filesystem::path& file, const Headers& headers,
                                  int asked, Warnings& warnings);

// In decibels below full scale.
struct Loudness {
  static constexpr double kNothing = -91;

  double mean = kNothing;
  double peak = kNothing;

  bool silent() const { return peak < -60; }
  bool faint() const { return peak < -40; }
};

// How often its sample rate or its channels change on the way. Decodes it all.
int changes_of_format(const std::filesystem::path& file, const Track& sound);

// For an output of FFmpeg's: the track, in channels that it can mix.
std::vector<std::string> sound_options(const Track& sound);
// Sound in floating point may go above full scale. This is 8 of FLAC's 24 bits.
inline constexpr int kHeadroomDecibels = 48;
// For an output of FFmpeg's: the track as FLAC, in stereo at 48 kHz, quieter by that much.
std::vector<std::string> decoded_sound_options(const Track& sound);
// The filter that gives such sound its own level again.
std::string restored_level();

}  // namespace convoy::media
