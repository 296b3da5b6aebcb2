#include "adapters/ingest/takes.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <map>
#include <set>
#include <utility>

#include "adapters/ingest/framing.h"
#include "base/core/file.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kReadBytes = 1 << 20;
// How a packet with the table of programmes begins. A take opens with one.
constexpr std::string_view kTableStart("\x47\x40\0", 3);

// An encoder begins a little early, and FFmpeg would shift a take that began before 0.
constexpr double kClockStartSeconds = 1;

// Tracks that play together take turns more often.
constexpr std::size_t kFewestPacketsOfATake = 10;

struct StreamExtent {
  bool picture = false;
  std::uint64_t first_byte = 0;
  std::uint64_t last_byte = 0;  // Where its last packet begins.
  std::size_t packets = 0;

  void add(const PacketPlace& packet) {
    if (packets++ == 0) first_byte = packet.byte;
    picture = packet.picture;
    last_byte = packet.byte;
  }
};

// A later take may have an earlier one's numbers, so a stream counts anew after another's long run.
std::vector<StreamExtent> extents_of(std::vector<PacketPlace> packets) {
  std::ranges::sort(packets, {}, &PacketPlace::byte);
  std::vector<StreamExtent> extents;
  for (const bool picture : {true, false}) {
    std::map<int, StreamExtent> whole;
    std::vector<StreamExtent> runs;
    for (int stream = -1; const PacketPlace& packet : packets) {
      if (packet.picture != picture) continue;
      if (std::exchange(stream, packet.stream) != packet.stream) runs.emplace_back();
      runs.back().add(packet);
      whole[packet.stream].add(packet);
    }
    if (std::ranges::any_of(runs, [](auto& run) { return run.packets < kFewestPacketsOfATake; })) {
      for (const auto& [stream, extent] : whole) extents.push_back(extent);
    } else {
      extents.insert(extents.end(), runs.begin(), runs.end());
    }
  }
  return extents;
}

// A take begins where a stream takes over from all the earlier ones of its kind.
std::set<std::uint64_t> first_packets(const std::vector<StreamExtent>& streams) {
  std::set<std::uint64_t> firsts;
  for (const StreamExtent& stream : streams) {
    bool follows = false;
    bool overlaps = false;
    std::uint64_t ended = 0;
    for (const StreamExtent& other : streams) {
      if (other.first_byte >= stream.first_byte) continue;
      const bool over = other.last_byte < stream.first_byte;
      if (over) ended = std::max(ended, other.last_byte);
      if (other.picture == stream.picture) (over ? follows : overlaps) = true;
    }
    if (!follows || overlaps) continue;
    std::uint64_t first = stream.first_byte;
    for (const StreamExtent& other : streams) {
      if (other.first_byte > ended) first = std::min(first, other.first_byte);
    }
    firsts.insert(first);
  }
  return firsts;
}

std::uint64_t table_before(const File& bytes, std::uint64_t packet) {
  const std::uint64_t from = packet - std::min(packet, kReadBytes);
  const std::size_t table = bytes.read(from, packet - from).rfind(kTableStart);
  return table == std::string::npos ? packet : from + table;
}

double read_length(const fs::path& take) {
  double seconds = 0;
  ffprobe(
      take, {"-of", "compact=p=0", "-show_entries", "format=duration"},
      [&](std::string_view line) { seconds = number_after(line, "duration=").value_or(seconds); });
  return seconds;
}

void copy_bytes(const File& from, std::uint64_t begin, std::uint64_t end, File& to) {
  for (; begin < end; begin += kReadBytes) {
    to.append(from.read(begin, std::min(kReadBytes, end - begin)));
  }
}

}  // namespace

std::optional<JoinedTakes> join_takes(const fs::path& file, const Headers& headers,
                                      const std::vector<PacketPlace>& packets,
                                      const fs::path& scratch) {
  const File bytes(file, O_RDONLY);
  std::set<std::uint64_t> ends{fs::file_size(file)};
  if (headers.format == "mpegts") {
    for (const std::uint64_t packet : first_packets(extents_of(packets))) {
      ends.insert(table_before(bytes, packet));
    }
  }
  const bool ogg = headers.format == "ogg" && !headers.pictures.empty();
  if (ogg) {
    for (const std::uint64_t begin : later_ogg_takes(file)) ends.insert(begin);
  }
  ends.erase(0);
  if (ends.size() == 1) return std::nullopt;
  // Each take of Ogg has its own tables for decoding, so its packets cannot be copied.
  const Arguments coding =
      ogg ? Arguments{"-c:v",  "libx264",  "-preset", "ultrafast",     "-crf",
                      "10",    "-pix_fmt", "yuv444p", "-fps_mode",     "vfr",
                      "-c:a",  "aac",      "-b:a",    "256k",          "-ar",
                      "48000", "-ac",      "2",       "-mpegts_flags", "initial_discontinuity"}
          : Arguments{"-c", "copy", "-copyinkf"};
  bool damaged = false;
  double seconds = 0;
  const fs::path take = scratch / "take";
  const fs::path renumbered = scratch / "renumbered.ts";
  const fs::path all = scratch / "takes.ts";
  if (file == all) throw several_takes("other tracks");
  File joined(all, O_WRONLY | O_CREAT | O_TRUNC);
  std::vector<std::string> first_codecs;
  for (std::uint64_t begin = 0; const std::uint64_t end : ends) {
    File part(take, O_WRONLY | O_CREAT | O_TRUNC);
    copy_bytes(bytes, begin, end, part);
    const Headers own = read_headers(take);
    Arguments arguments = Source{.file = take, .longest_gap_seconds = kAnyGapSeconds}.input();
    std::vector<std::string> codecs;
    for (const auto* tracks : {&own.pictures, &own.sounds}) {
      for (const Track& track : *tracks) {
        codecs.push_back(!ogg ? track.codec : tracks == &own.pictures ? "h264" : "aac");
        append(arguments, {"-map", fmt::format("0:{}", track.stream)});
      }
    }
    if (begin == 0) first_codecs = codecs;
    if (codecs != first_codecs) throw several_takes("other tracks");
    append(arguments, coding);
    if (ogg)
      append(arguments, {"-output_ts_offset", fmt::format("{}", kClockStartSeconds + seconds)});
    append(arguments, {"-f", "mpegts", output_name(renumbered)});
    const std::string messages = ffmpeg(arguments).messages;
    if (ogg) {
      damaged |=
          messages.find("[error]") != std::string::npos || read_framing(take, own.format, 0).torn;
      seconds += read_length(renumbered);
    }
    copy_bytes(File(renumbered, O_RDONLY), 0, fs::file_size(renumbered), joined);
    begin = end;
  }
  fs::remove(take);
  fs::remove(renumbered);
  return JoinedTakes{all, damaged};
}

std::runtime_error several_takes(std::string_view difference) {
  return std::runtime_error(
      fmt::format("it is several recordings end to end, each with {}; add them one by one, or "
                  "join them with FFmpeg's concat",
                  difference));
}

}  // namespace convoy::media
