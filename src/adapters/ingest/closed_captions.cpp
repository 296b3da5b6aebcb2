#include "adapters/ingest/closed_captions.h"

#include <fmt/format.h>

#include <array>
#include <boost/regex.hpp>
#include <utility>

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

// One channel of CEA-608, as a file in the format SCC. FFmpeg begins a cue at the last return or
// clearing, however long before its words. So orders wait for the words that they place, and a
// blank screen is cleared once more as they come.
class Channel {
 public:
  static constexpr unsigned kClear = 0x942C;

  // The two bytes have their parity.
  void add(double seconds, unsigned pair) {
    const unsigned code = pair & 0x7F7FU;
    const bool words = code >= 0x2000 || (code >= 0x1130 && code < 0x1140);  // Or a sign, as ♪.
    // In the second field these have one more bit.
    const bool clears = (code | 0x100U) == 0x152C;
    const bool shows = (code | 0x100U) == 0x152F;
    // The first does nothing, but FFmpeg skips an order that repeats the last.
    if (words && blank_) waiting_.insert(waiting_.end(), {0x94A2, kClear});
    waiting_.push_back(pair);
    if (!words && !clears && !shows) return;
    blank_ = clears;
    has_words |= words;
    const auto frames = static_cast<std::int64_t>(std::max(seconds, 0.0) * 30);
    for (const unsigned due : std::exchange(waiting_, {})) {
      text += fmt::format("\n{:02}:{:02}:{:02}:{:02}\t{:04x}\n", frames / 108'000,
                          frames / 1800 % 60, frames / 30 % 60, frames % 30, due);
    }
  }

  std::string text = "Scenarist_SCC V1.0\n";
  bool has_words = false;  // Many cameras and encoders send only padding.

 private:
  std::vector<unsigned> waiting_;
  bool blank_ = true;
};

// Sorts CEA-608 into its four channels. FFmpeg would mix two of them, and lose the words that are
// still on the screen at the end.
class Channels {
 public:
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
    channel->add(seconds, (second_channel ? byte(1) ^ 0x88U : byte(1)) << 8U | byte(2));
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
  for (int number = 1; Channel & channel : channels.all) {
    const std::string name = fmt::format("the closed caption channel CC{}", number++);
    if (!channel.has_words) continue;
    channel.add(static_cast<double>(frames) / kFramesPerSecond, Channel::kClear);
    services.push_back({name, [folder, text = channel.text] {
                          write_file(folder / "captions.scc", text);
                          Arguments input = input_arguments(folder / "captions.scc", "scc");
                          input.insert(input.begin(), "-copyts");
                          Cues cues = convert_captions(input, folder);
                          // Between two orders that waited together. Their words are in the cue
                          // before.
                          std::erase_if(cues,
                                        [](const Cue& cue) { return cue.begin_ms == cue.end_ms; });
                          return cues;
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
