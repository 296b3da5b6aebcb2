#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/core/library.h"

namespace convoy::media {

inline constexpr const char* kMp4Copy = "lecture.mp4";
inline constexpr const char* kHlsCopy = "lecture.m3u8";

// A file that is stored without the pictures in it, as a rendition's frames have those already.
struct HollowFile {
  std::uint64_t bytes = 0;  // When it is whole.
  std::uint32_t checksum = 0;
  std::uint32_t piece_bytes = 0;  // It is rebuilt so much at a time.
  std::uint64_t index = 0;        // Where the offsets of its pieces are stored.
  Rendition rendition = kStandardRendition;
};

// What students may have of a lecture, as an MP4 file and as HLS (docs/downloads.md).
struct Copies {
  std::string file;         // It holds them all. Empty if none were made.
  std::uint32_t cut = 0;    // The lecture's when they were made. With another, they are void.
  std::uint32_t texts = 0;  // The same for its captions and chapters.
  std::map<std::string, HollowFile> parts;
};

}  // namespace convoy::media
