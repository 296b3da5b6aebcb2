#include "adapters/ingest/timed_text.h"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>

#include "adapters/ingest/text.h"
#include "adapters/ingest/ttml.h"
#include "base/core/file.h"

// A sample is a length, that much UTF-8, and then boxes. Numbers are big-endian.

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

// By the character from which they hold. Bit N stands for kFaceTags[N].
using Faces = std::map<std::size_t, std::size_t>;
constexpr std::string_view kFaceTags = "biu";

std::string_view take(std::string_view& bytes, std::size_t size) {
  if (size > bytes.size()) throw std::runtime_error("it is damaged");
  bytes.remove_prefix(size);
  return {bytes.data() - size, size};
}

std::size_t take_number(std::string_view& bytes, std::size_t size) {
  std::size_t number = 0;
  for (const unsigned char byte : take(bytes, size)) number = number << 8U | byte;
  return number;
}

Faces faces_in(std::string_view boxes) {
  constexpr std::size_t kBoxHeadBytes = 8;
  Faces faces;
  while (boxes.size() >= kBoxHeadBytes) {
    const std::size_t size = take_number(boxes, 4);
    const std::string_view kind = take(boxes, 4);
    if (size < kBoxHeadBytes || size - kBoxHeadBytes > boxes.size()) break;  // Padding.
    std::string_view box = take(boxes, size - kBoxHeadBytes);
    if (kind != "styl") continue;
    for (std::size_t left = take_number(box, 2); left > 0; --left) {
      const std::size_t first = take_number(box, 2);
      const std::size_t end = take_number(box, 2);
      take(box, 2);  // The font.
      faces[first] = take_number(box, 1);
      faces[std::max(first, end)] = 0;
      take(box, 5);  // Its size and colour.
    }
  }
  return faces;
}

// Writes the track's samples to a file, and lists them on the lecture's clock.
std::vector<ListedPacket> copy_samples(const Source& source, const Track& track,
                                       const fs::path& samples, Warnings& warnings) {
  std::vector<ListedPacket> packets;
  const auto copy = [&](Arguments arguments) {
    append(arguments, source.input());
    CopiedPackets copied = copy_packets(std::move(arguments), track.stream, samples);
    packets = std::move(copied.packets);
    return copied.messages;
  };
  // FFmpeg's usual reading begins an edit at the next sample, which may be minutes later. Its
  // simple one is exact, but knows only one edit.
  if (copy({"-advanced_editlist", "0"}).find("multiple edit list") != std::string::npos) {
    copy({});
    warnings.push_back(fmt::format(
        "it was cut in several places, so subtitle track {} may be out of step", track.number));
  }
  if (fs::file_size(samples) > kMaxCaptionBytes) throw std::runtime_error("it is too long");
  for (ListedPacket& packet : packets) packet.shown_at -= source.start_seconds;
  // Samples follow each other with no gap. In a file of fragments FFmpeg gives them no length.
  for (std::size_t next = 1; next < packets.size(); ++next) {
    ListedPacket& packet = packets[next - 1];
    if (packet.length <= 0) packet.length = packets[next].shown_at - packet.shown_at;
  }
  return packets;
}

}  // namespace

std::string timed_cue_text(std::string_view sample) {
  const std::string_view words = take(sample, take_number(sample, 2));
  if (!is_utf8(words)) throw std::runtime_error("it is not UTF-8");
  const Faces faces = faces_in(sample);
  std::string text;
  std::string closing;
  std::size_t character = 0;
  for (const char byte : words) {
    const bool begins_one = (static_cast<unsigned char>(byte) & 0xC0U) != 0x80U;
    if (const auto face = begins_one ? faces.find(character++) : faces.end(); face != faces.end()) {
      text += closing;
      closing.clear();
      for (std::size_t bit = 0; bit < kFaceTags.size(); ++bit) {
        if ((face->second >> bit & 1U) == 0) continue;
        text += fmt::format("<{}>", kFaceTags[bit]);
        closing.insert(0, fmt::format("</{}>", kFaceTags[bit]));
      }
    }
    if (byte == '<' || byte == '&') {
      text += byte == '<' ? "&lt;" : "&amp;";
    } else if (byte != '\0') {
      text += byte;
    }
  }
  return text + closing;
}

// Each sample is a document, with times from the start of the track. A cue that lasts into the
// next sample is repeated there.
Cues read_ttml_track(const Source& source, const Track& track, const fs::path& scratch,
                     Warnings& warnings) {
  const fs::path samples = scratch / "samples";
  const std::vector<ListedPacket> packets = copy_samples(source, track, samples, warnings);
  const std::string bytes = read_file(samples);
  std::string_view rest = bytes;
  const std::int64_t shift_ms = packets.empty() ? 0 : std::llround(packets[0].shown_at * 1000);
  std::set<std::tuple<std::int64_t, std::int64_t, std::string>> seen;
  Warnings found;
  Cues cues;
  for (const ListedPacket& packet : packets) {
    for (Cue& cue : parse_ttml(std::string(take(rest, packet.bytes)), found)) {
      if (!seen.emplace(cue.begin_ms, cue.end_ms, cue.text).second) continue;
      cues.push_back({std::max<std::int64_t>(cue.begin_ms + shift_ms, 0),
                      std::max<std::int64_t>(cue.end_ms + shift_ms, 0), std::move(cue.text)});
    }
  }
  for (const std::string& warning : std::set(found.begin(), found.end())) {
    warnings.push_back(fmt::format("subtitle track {}: {}", track.number, warning));
  }
  return cues;
}

Cues read_timed_text(const Source& source, const Track& track, const fs::path& scratch,
                     Warnings& warnings) {
  const fs::path samples = scratch / "samples";
  const std::vector<ListedPacket> packets = copy_samples(source, track, samples, warnings);
  const std::string bytes = read_file(samples);
  std::string_view rest = bytes;
  Cues cues;
  Spans unreadable;
  std::string reason;
  // A track's stated length leaves out what its edit cuts off, and may leave out a late start.
  // In a file of fragments it is only that of the first.
  const double cut_at = is_mp4_in_fragments(source.file)
                            ? HUGE_VAL
                            : std::max(track.seconds.value_or(HUGE_VAL),
                                       static_cast<double>(source.frames) / kFramesPerSecond);
  for (const ListedPacket& packet : packets) {
    const std::string_view sample = take(rest, packet.bytes);
    // An edit may have cut out the beginning, or the end.
    const Span span{std::max(packet.shown_at, 0.0), packet.shown_at + std::max(packet.length, 0.0)};
    if (sample.empty() || span.end <= 0 || span.begin >= cut_at) continue;
    try {
      std::string text = timed_cue_text(sample);
      if (text.empty()) continue;
      cues.push_back(
          {std::llround(span.begin * 1000), std::llround(span.end * 1000), std::move(text)});
    } catch (const std::runtime_error& error) {
      unreadable.push_back(span);
      reason = error.what();
    }
  }
  if (unreadable.empty()) return cues;
  if (cues.empty()) throw std::runtime_error(reason);
  warnings.push_back(fmt::format("subtitle track {} cannot be read {}: {}", track.number,
                                 describe_spans(joined(std::move(unreadable))), reason));
  return cues;
}

}  // namespace convoy::media
