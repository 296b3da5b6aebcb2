#include "adapters/ingest/closed_captions.h"

#include <fmt/format.h>

#include <array>
#include <boost/regex.hpp>

#include "base/core/file.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

// The captions are its stream 1. A name in a graph is escaped twice.
Arguments captions_input(const fs::path& pictures) {
  static const boost::regex special(R"([\\':,;\[\]=\s])");
  std::string name = output_name(pictures);
  for (int level = 0; level < 2; ++level) name = boost::regex_replace(name, special, R"(\\$&)");
  return {"-f", "lavfi", "-i", fmt::format("movie={}[out0+subcc]", name)};
}

// Sorts CEA-608 into its four channels, each as a file in the format SCC. FFmpeg would mix two of
// them, and lose the words that are still on the screen at the end.
class Channels {
 public:
  struct Channel {
    std::string text = "Scenarist_SCC V1.0\n";
    bool has_words = false;  // Many cameras and encoders send only padding.

    void add(double seconds, unsigned first, unsigned second) {
      const auto frames = static_cast<std::int64_t>(std::max(seconds, 0.0) * 30);
      text += fmt::format("\n{:02}:{:02}:{:02}:{:02}\t{:02x}{:02x}\n", frames / 108'000,
                          frames / 1800 % 60, frames / 30 % 60, frames % 30, first, second);
    }
  };

  // A byte tells whether the next two are valid, and of which field, or of CEA-708.
  void add(double seconds, std::string_view triple) {
    const auto byte = [&](int at) -> unsigned { return static_cast<unsigned char>(triple[at]); };
    const unsigned field = byte(0) & 3U;
    const unsigned code = byte(1) & 0x7FU;  // Less its parity.
    if ((byte(0) & 4U) == 0 || code == 0) return;
    has_708 |= field == 2 && code >= 'A';
    if (field >= 2) return;
    // An order names its channel, and words follow the last. Lower codes begin a programme's
    // details.
    const bool order = code < ' ';
    const bool second_channel = order && (code & 8U) != 0;
    Channel*& channel = current_.at(field);
    if (order) channel = code < 0x10 ? nullptr : &all.at(2 * field + (second_channel ? 1 : 0));
    if (channel == nullptr) return;
    channel->has_words |= !order;
    channel->add(seconds, second_channel ? byte(1) ^ 0x88U : byte(1), byte(2));
  }

  std::array<Channel, 4> all;
  bool has_708 = false;

 private:
  std::array<Channel*, 2> current_{};
};

}  // namespace

std::vector<CaptionService> find_closed_captions(const fs::path& pictures, Frame frames) {
  if (read_file(pictures).find("GA94") == std::string::npos) return {};
  const fs::path folder = pictures.parent_path();
  const auto packets = copy_packets(captions_input(pictures), 1, folder / "samples").packets;
  const std::string bytes = read_file(folder / "samples");
  Channels channels;
  for (std::size_t begin = 0; const ListedPacket& packet : packets) {
    for (std::size_t at = 0; at + 3 <= packet.bytes; at += 3) {
      channels.add(packet.shown_at, bytes.substr(begin + at, 3));
    }
    begin += packet.bytes;
  }
  std::vector<CaptionService> services;
  for (int number = 1; Channels::Channel & channel : channels.all) {
    const std::string name = fmt::format("the closed caption channel CC{}", number++);
    if (!channel.has_words) continue;
    channel.add(static_cast<double>(frames) / kFramesPerSecond, 0x94, 0x2C);  // Clears the screen.
    services.push_back({name, [folder, text = channel.text] {
                          write_file(folder / "captions.scc", text);
                          Arguments input = input_arguments(folder / "captions.scc", "scc");
                          input.insert(input.begin(), "-copyts");
                          return convert_captions(input, folder);
                        }});
  }
  // It is nearly always a copy of the others.
  if (services.empty() && channels.has_708) {
    services.push_back({"its closed caption service",
                        []() -> Cues { throw std::runtime_error("FFmpeg cannot read CEA-708"); }});
  }
  return services;
}

}  // namespace convoy::media
