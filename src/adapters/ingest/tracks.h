#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

// What a file's headers say, and which of its tracks to use.

namespace convoy::media {

using Warnings = std::vector<std::string>;

struct Size {
  int width = 0;
  int height = 0;

  int longer_side() const { return std::max(width, height); }
  bool operator==(const Size&) const = default;
};

struct Track {
  int stream = 0;  // FFmpeg's index.
  int number = 0;  // Among the tracks of its kind, from 1.
  bool is_default = false;
  std::string codec;
  std::string language;
  std::optional<double> seconds;
  std::string mix;  // A filter that makes stereo of sound for which FFmpeg has no rule.
  // The rest is for pictures.
  Size shown;  // Upright, with square pixels.
  bool interlaced = false;
  std::string matrix;
  std::string transfer;
  std::string primaries;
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
// For an output of FFmpeg's: the track as FLAC, in stereo at 48 kHz.
std::vector<std::string> decoded_sound_options(const Track& sound);

}  // namespace convoy::media
