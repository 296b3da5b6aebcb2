#pragma once

#include "adapters/ingest/ffmpeg.h"
#include "adapters/ingest/tracks.h"

namespace convoy::media {

// Puts decoded sound on the lecture's clock, in place.
void retime_sound(const std::filesystem::path& decoded, const Passages& passages);

inline constexpr std::uint64_t kSampleRate = 48'000;
inline constexpr std::uint64_t kSamplesPerFrame = kSampleRate / kFramesPerSecond;

// Turns the output of decoded_sound_options into one Opus packet for each frame, in an MP4 file. It
// mends channels that are wired wrongly, so that a phone's one speaker and either earphone all play
// the voice.
void encode_sound(const std::filesystem::path& decoded, Frame frames,
                  const std::filesystem::path& output, const Progress& progress,
                  Warnings& warnings);

}  // namespace convoy::media
