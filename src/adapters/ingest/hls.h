#pragma once

#include "adapters/ingest/unpacked.h"

// A lecture as HLS (RFC 8216), in its unpacked folder. Each picture, and the sound, is one
// MPEG-TS file, whose playlist names the segments by their bytes. In fragmented MP4, players that
// are built on FFmpeg 5.1 cannot seek.

namespace convoy::media {

// Those that have a picture.
std::vector<Rendition> pictures_of(const Recording& recording);

// The files' names, each with the rendition whose pictures it holds, if any.
std::map<std::string, std::optional<Rendition>> hls_files(const Lecture& lecture);

// The main playlist and the captions.
void write_hls_texts(const Unpacked& unpacked, const Storage& storage);
// The rest. The sound is that of `mp4`.
void mux_hls(const Unpacked& unpacked, const std::filesystem::path& mp4);
// Throws unless that wrote every file whole. FFmpeg passes over failed writes of HLS.
void check_hls(const Unpacked& unpacked);

inline constexpr int kAacBitsPerSecond = 96'000;
inline constexpr int kSegmentSeconds = 4;

}  // namespace convoy::media
