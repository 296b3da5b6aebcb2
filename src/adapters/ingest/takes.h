#pragma once

#include "adapters/ingest/survey.h"

// Takes, end to end, that FFmpeg does not follow: of Ogg video, and of MPEG-TS with different
// stream numbers.

namespace convoy::media {

// A packet of picture or sound.
struct PacketPlace {
  std::uint64_t byte = 0;
  int stream = 0;
  bool picture = false;
};

struct JoinedTakes {
  std::filesystem::path file;
  bool damaged = false;
};

// A copy in `scratch` that FFmpeg reads as one. Nothing if the file needs none. Throws if the takes
// have different kinds of tracks.
std::optional<JoinedTakes> join_takes(const std::filesystem::path& file, const Headers& headers,
                                      const std::vector<PacketPlace>& packets,
                                      const std::filesystem::path& scratch);

// The refusal of takes that cannot be joined, which differ in this way.
std::runtime_error several_takes(std::string_view difference);

}  // namespace convoy::media
