#pragma once

#include "adapters/ingest/survey.h"

// MPEG-TS takes, end to end, whose streams have different numbers. FFmpeg sees them as tracks.

namespace convoy::media {

// Where in its file a stream of picture or sound has packets.
struct StreamExtent {
  bool picture = false;
  std::uint64_t first_byte = 0;
  std::uint64_t last_byte = 0;  // Where its last packet begins.
};

// A copy in `scratch`, in which every take has the same numbers. Nothing if that is so already.
// Throws if the takes have different kinds of tracks.
std::optional<std::filesystem::path> renumber_takes(const std::filesystem::path& file,
                                                    const std::vector<StreamExtent>& streams,
                                                    const std::filesystem::path& scratch);

// The refusal of takes that cannot be joined, which differ in this way.
std::runtime_error several_takes(std::string_view difference);

}  // namespace convoy::media
