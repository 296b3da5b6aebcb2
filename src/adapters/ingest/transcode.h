#pragma once

#include <filesystem>
#include <functional>

#include "adapters/ingest/ladder.h"

namespace convoy::media {

// In the folder, if there is a picture: each piece's PictureFiles::captioned, in the order of their
// names.
inline constexpr const char* kClosedCaptionsFolder = "closed-captions";

// Each file has exactly one packet for each of the lecture's frames.
struct Transcoded {
  std::vector<std::filesystem::path> pictures;  // H.264, Annex B. One for each rung.
  std::filesystem::path sound;                  // Opus, in MP4. Empty if there is none.
  bool flawed_picture = false;  // Some of it may not have been decoded as it was recorded.
};

// Writes into `folder`, and compares what was decoded with what the survey found. It warns of what
// is missing, and throws if that is most of a track.
Transcoded transcode(const Source& source, const std::vector<Rung>& ladder, Frame key_interval,
                     const std::filesystem::path& folder, const Progress& progress,
                     Warnings& warnings);

// A small JPEG of one frame of one of Transcoded::pictures.
void make_poster(const std::filesystem::path& picture, Frame frame,
                 const std::filesystem::path& poster);

}  // namespace convoy::media
