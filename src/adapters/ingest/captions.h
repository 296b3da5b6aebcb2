#pragma once

#include "adapters/ingest/survey.h"

namespace convoy::media {

inline constexpr std::size_t kMaxCaptionBytes = 4 << 20;
// Of the cues that show at one moment.
inline constexpr std::size_t kMaxShownBytes = 16 << 10;
// Of all a lecture's tracks, as they are stored and by repeated_bytes().
inline constexpr std::size_t kMaxCaptionTextBytes = 16 << 20;

struct Cue {
  std::int64_t begin_ms = 0;
  std::int64_t end_ms = 0;
  std::string text;  // As WebVTT writes it.
};

using Cues = std::vector<Cue>;

// Reads WebVTT, SubRip or SubViewer as people write them. Every line is either used or known to be
// no cue's text: otherwise it throws, naming the line.
Cues parse_captions(const std::string& text);

// Reads those and the other usual formats. `scratch` is a folder to work in.
Cues read_captions(const std::filesystem::path& file, const std::filesystem::path& scratch,
                   Warnings& warnings);
// Of the one stream that these arguments of FFmpeg's open and choose.
Cues convert_captions(Arguments arguments, const std::filesystem::path& scratch,
                      const std::string& codec = "");
Cues extract_captions(const Source& source, const Track& track,
                      const std::filesystem::path& scratch, Warnings& warnings);

// With each cue counted again whenever another comes or goes beside it, as an MP4 needs.
std::size_t repeated_bytes(const Cues& cues);
// Throws if they pass the limits above.
void check_caption_size(const Cues& cues);
// The same, and if a lecture of this length shows none of them. Warns of those that it never shows.
void check_captions(const Cues& cues, Frame frames, const std::string& language,
                    Warnings& warnings);

// Strict WebVTT, of which a browser shows every cue in full.
std::string to_webvtt(const Cues& cues);
// For what is stored. Like a browser it guesses nothing, and it may find no cue.
Cues from_webvtt(const std::string& text);
// Into a new file of the folder, whose name it returns.
std::string write_captions(const std::filesystem::path& folder, const std::string& webvtt);

}  // namespace convoy::media
