#pragma once

#include <filesystem>
#include <optional>

#include "adapters/ingest/program.h"
#include "base/core/types.h"

// How FFmpeg's programs are called, and their messages read.

namespace convoy::media {

using Arguments = std::vector<std::string>;
using OnLine = std::function<void(std::string_view)>;
// Takes the share of the work that is done, from 0 to 1. It may be empty.
using Progress = std::function<void(double)>;

// For a step that takes the whole from one share to another.
Progress part_of(const Progress& whole, double from, double to);

inline constexpr const char* kRecordingFormats =
    "mov,matroska,avi,mpegts,mpeg,flv,asf,mxf,dv,ogg,mp3,wav,aiff,flac,aac,h264,caf,amr,rm,w64,"
    "ac3,eac3";
// How far into a file a track may begin. FFmpeg holds that much in memory while it looks.
inline constexpr int kProbeMegabytes = 200;
// Filters that print a line with each picture's "pts:" as it passes.
inline constexpr const char* kPrintTimes =
    "metadata=add:key=passed:value=1,metadata=print:key=passed:file=-:direct=1";

void append(Arguments& arguments, const Arguments& more);

// As recorders write it, so that it survives a crash. It records no length.
bool is_mp4_in_fragments(const std::filesystem::path& file);

// The arguments that make FFmpeg read this one file: its name is no option, URL or pattern, and
// its content is no playlist that leads to others.
Arguments input_arguments(const std::filesystem::path& file,
                          const char* formats = kRecordingFormats);
std::string output_name(const std::filesystem::path& file);

// Both throw, with a reason for the operator, if the program fails.
ProgramResult ffprobe(const std::filesystem::path& file, Arguments arguments,
                      const OnLine& on_line);
ProgramResult ffmpeg(Arguments arguments, const OnLine& on_line = {});
// For a run that makes so many frames. It prints nothing but, if they have pictures, their times
// in frames, by kPrintTimes.
ProgramResult ffmpeg(Arguments arguments, Frame frames, const Progress& progress);

// FFmpeg's first complaint, fit for a one-line error.
std::string complaint(const ProgramResult& result);

// The number that follows `label` in `text`.
std::optional<double> number_after(std::string_view text, std::string_view label);

}  // namespace convoy::media
