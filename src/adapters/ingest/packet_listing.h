#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace convoy::media {

// Times are in seconds. An unknown one is far below 0.
struct ListedPacket {
  int stream = 0;  // As the output counts them.
  double decoded_at = 0;
  double shown_at = 0;
  double length = 0;
  std::size_t bytes = 0;
  bool key = false;        // It decodes alone.
  bool discarded = false;  // An edit has cut it out.
  bool zeros = false;      // It holds nothing else.
};

// Reads FFmpeg's `framecrc` format.
class PacketListing {
 public:
  // Nothing if the line is no packet's.
  std::optional<ListedPacket> read_line(std::string_view line);

 private:
  std::map<int, double> seconds_per_tick_;  // By stream.
};

struct CopiedPackets {
  std::vector<ListedPacket> packets;  // With the input's own times.
  std::string messages;
};

// Writes a stream's packets to a file, one after another. `input` are FFmpeg's arguments for it.
CopiedPackets copy_packets(std::vector<std::string> input, int stream,
                           const std::filesystem::path& file);

}  // namespace convoy::media
