#include "adapters/ingest/ready_picture.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "adapters/ingest/picture_pass.h"
#include "adapters/media/lecture.h"
#include "base/core/file.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;
using namespace std::string_view_literals;

// Matroska counts in milliseconds.
constexpr double kRoundingSeconds = 0.002;
constexpr std::string_view kStartCode = "\0\0\1"sv;
constexpr int kSlice = 1;
constexpr int kKeySlice = 5;
constexpr int kSequenceSet = 7;
constexpr int kPictureSet = 8;

bool is_at(double seconds, std::size_t frame) {
  return std::abs(seconds - static_cast<double>(frame) / kFramesPerSecond) < kRoundingSeconds;
}

// What the survey shows. A container may say more of the orientation and colours than the stream.
bool may_be_ready(const Source& source, Frame key_interval) {
  if (source.picture->codec != "h264" || source.picture_packets != source.frames ||
      source.looks.size() != 1 ||
      source.entries.size() != (source.frames + key_interval - 1) / key_interval)
    return false;
  const auto& [colours, orientation] = source.looks.front().first;
  return orientation == Orientation() && colours.transfer == "bt709" &&
         colours.primaries == "bt709" &&
         (colours.matrix == "bt709" || colours.matrix == "smpte170m");
}

// An access unit's parameter sets and kinds of slice, without their contents.
std::string outline_of(std::string_view unit) {
  std::string outline;
  for (std::size_t at = unit.find(kStartCode); at != std::string_view::npos;) {
    const std::size_t begin = at + kStartCode.size();
    at = unit.find(kStartCode, begin);
    const std::string_view part = unit.substr(begin, at - begin);
    const int kind = part.empty() ? 0 : part.front() & 0x1F;
    outline += static_cast<char>(kind);
    if (kind == kSequenceSet || kind == kPictureSet)
      outline += part.substr(0, part.find_last_not_of('\0') + 1);
  }
  return outline;
}

Arguments without_remarks() {
  return {"-bsf:v", fmt::format("h264_mp4toannexb,filter_units=pass_types={}|{}|{}|{}", kSlice,
                                kKeySlice, kSequenceSet, kPictureSet)};
}

// The parameter sets fix the size, profile, colours and order of pictures, and how soon a decoder
// gives them out. So a stream with our own is one that players are known to take.
std::string own_key_outline(const Source& source, const Rung& rung, Frame key_interval,
                            const fs::path& file) {
  const std::vector<Rung> ladder{rung};
  const PicturePass pass(source, ladder, key_interval);
  Arguments arguments{
      "-f", "lavfi", "-i",
      fmt::format("color=s={}x{}:r={}", rung.size.width, rung.size.height, kFramesPerSecond)};
  append(arguments, pass.encoder(pass.whole(), rung));
  append(arguments, without_remarks());
  append(arguments, {"-threads", "1", "-frames:v", "1", "-f", "h264", output_name(file)});
  ffmpeg(arguments);
  return outline_of(read_file(file));
}

// The encoder's buffer holds one second.
bool keeps_ceiling(const std::vector<ListedPacket>& packets, const Rung& rung) {
  std::vector<double> kbit_before{0};
  for (const ListedPacket& packet : packets)
    kbit_before.push_back(kbit_before.back() + static_cast<double>(packet.bytes) * 8 / 1000);
  for (const std::size_t seconds : {std::size_t{1}, kPeakSeconds}) {
    const double most = static_cast<double>(seconds + 1) * rung.ceiling_kbit_s;
    for (std::size_t first = 0; first < packets.size(); ++first) {
      const std::size_t end = std::min(first + seconds * kFramesPerSecond, packets.size());
      if (kbit_before[end] - kbit_before[first] > most) return false;
    }
  }
  return true;
}

std::vector<ListedPacket> copy_picture(const Source& source, const fs::path& file) {
  Arguments arguments = source.input();
  for (const auto& [format, output] :
       {std::pair("data", output_name(file)), std::pair("framecrc", std::string("-"))}) {
    append(arguments, {"-map", fmt::format("0:{}", source.picture->stream), "-c", "copy"});
    append(arguments, without_remarks());
    append(arguments, {"-f", format, output});
  }
  PacketListing listing;
  std::vector<ListedPacket> packets;
  ffmpeg(arguments, [&](std::string_view line) {
    if (const auto packet = listing.read_line(line)) packets.push_back(*packet);
  });
  return packets;
}

bool is_ready(const Source& source, const Rung& rung, Frame key_interval, const fs::path& file) {
  const std::string key = own_key_outline(source, rung, key_interval, file);
  const std::vector<ListedPacket> packets = copy_picture(source, file);
  if (packets.size() != source.frames || !keeps_ceiling(packets, rung)) return false;
  const File copy(file, O_RDONLY);
  std::uint64_t offset = 0;
  for (std::size_t frame = 0; frame < packets.size(); offset += packets[frame++].bytes) {
    const std::string wanted = frame % key_interval == 0 ? key : std::string(1, kSlice);
    if (packets[frame].discarded || !is_at(packets[frame].shown_at, frame) ||
        outline_of(copy.read(offset, packets[frame].bytes)) != wanted)
      return false;
  }
  return true;
}

}  // namespace

std::optional<ReadyPicture> find_ready_picture(const Source& source,
                                               const std::vector<Rung>& ladder, Frame key_interval,
                                               const fs::path& folder) {
  if (!source.picture) return std::nullopt;
  const auto rung = std::ranges::find(ladder, source.picture->shown, &Rung::size);
  if (rung == ladder.end() || !may_be_ready(source, key_interval)) return std::nullopt;
  const fs::path file = folder / "ready.h264";
  try {
    if (is_ready(source, *rung, key_interval, file))
      return ReadyPicture{static_cast<std::size_t>(rung - ladder.begin()), file};
  } catch (const std::runtime_error&) {
    // What cannot be copied may still be decoded.
  }
  fs::remove(file);
  return std::nullopt;
}

}  // namespace convoy::media
