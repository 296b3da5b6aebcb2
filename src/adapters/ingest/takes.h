#pragma once

#include "adapters/ingest/survey.h"

// MPEG-TS takes, end to end, whose streams have different numbers. FFmpeg sees them as tracks.

namespace convoy::media {

// A packet of picture or sound.
struct PacketPlace {
  std::uint64_t byte = 0;
  int stream = 0;
  bool picture = false;
};

// A copy in `scratch`, in which every take has the same numbers. Nothing if that is so already.
// Throws if the takes have different kinds of tracks.
std::optional<std::filesystem::path> renumber_takes(const std::filesystem::path& file,
                                                    std::vector<PacketPlace> packets,
                                                    const std::filesystem::path& scratch);

// The refusal of takes that cannot be joined, which differ in this way.
std::runtime_error several_takes(std::string_view difference);

}  // namespace convoy::media
