#include "adapters/ingest/timed_text.h"

#include <fmt/format.h>

#include <boost/regex.hpp>
#include <cmath>
#include <map>

#include "adapters/ingest/text.h"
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

std::string cue_text(std::string_view sample) {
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

}  // namespace

Cues read_timed_text(const Source& source, const Track& track, const fs::path& scratch) {
  const fs::path samples = scratch / "samples";
  Arguments arguments = source.input();
  for (const auto& [format, output] :
       {std::pair("data", output_name(samples)), std::pair("framecrc", std::string("-"))}) {
    append(arguments,
           {"-map", fmt::format("0:{}", track.stream), "-c", "copy", "-f", format, output});
  }
  std::vector<std::string> listing;
  ffmpeg(arguments, [&](std::string_view line) { listing.emplace_back(line); });
  if (fs::file_size(samples) > kMaxCaptionBytes) throw std::runtime_error("it is too long");
  const std::string bytes = read_file(samples);
  std::string_view rest = bytes;
  static const boost::regex packet(R"(0, *-?\d+, *(-?\d+), *(-?\d+), *(\d+),.*)");
  double ms_per_tick = 0;
  Cues cues;
  for (const std::string& line : listing) {
    if (line.starts_with("#tb ")) {
      ms_per_tick =
          1000 * number_after(line, ": ").value_or(0) / number_after(line, "/").value_or(1);
    }
    boost::smatch fields;
    if (!boost::regex_match(line, fields, packet)) continue;
    const std::string_view sample = take(rest, std::stoul(fields[3]));
    const double begin = std::stod(fields[1]) * ms_per_tick;
    const double end = begin + std::max(std::stod(fields[2]), 0.0) * ms_per_tick;
    // An edit may have cut out the beginning.
    if (sample.empty() || end <= 0) continue;
    cues.push_back({std::llround(std::max(begin, 0.0)), std::llround(end), cue_text(sample)});
  }
  return cues;
}

}  // namespace convoy::media
