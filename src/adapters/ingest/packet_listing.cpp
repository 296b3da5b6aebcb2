#include "adapters/ingest/packet_listing.h"

#include <boost/algorithm/string.hpp>

#include "adapters/ingest/ffmpeg.h"

namespace convoy::media {

// "#tb 0: 1/90000" gives a stream's tick. A packet is
// "stream, dts, pts, length, size, CRC[, F=0x..]".
std::optional<ListedPacket> PacketListing::read_line(std::string_view line) {
  constexpr int kKey = 1;
  constexpr int kDiscarded = 4;
  std::vector<std::string> fields;
  boost::split(fields, line, boost::is_any_of(", "), boost::token_compress_on);
  if (const auto stream = number_after(line, "#tb ")) {
    seconds_per_tick_[static_cast<int>(*stream)] =
        number_after(line, ": ").value_or(0) / number_after(line, "/").value_or(1);
  }
  if (line.starts_with('#') || fields.size() < 6) return std::nullopt;
  const int stream = std::stoi(fields[0]);
  const double tick = seconds_per_tick_[stream];
  const auto flags = static_cast<int>(number_after(line, "F=0x").value_or(kKey));
  return ListedPacket{.stream = stream,
                      .decoded_at = std::stod(fields[1]) * tick,
                      .shown_at = std::stod(fields[2]) * tick,
                      .length = std::stod(fields[3]) * tick,
                      .bytes = std::stoul(fields[4]),
                      .key = (flags & kKey) != 0,
                      .discarded = (flags & kDiscarded) != 0,
                      .zeros = fields[5] == "0x00000000"};
}

CopiedPackets copy_packets(Arguments input, int stream, const std::filesystem::path& file) {
  for (const auto& [format, output] :
       {std::pair("data", output_name(file)), std::pair("framecrc", std::string("-"))}) {
    append(input,
           {"-copyts", "-map", "0:" + std::to_string(stream), "-c", "copy", "-f", format, output});
  }
  PacketListing listing;
  CopiedPackets copied;
  copied.messages = ffmpeg(input, [&](std::string_view line) {
                      if (const auto packet = listing.read_line(line))
                        copied.packets.push_back(*packet);
                    }).messages;
  return copied;
}

}  // namespace convoy::media
