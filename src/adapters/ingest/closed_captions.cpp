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
  return {"-copyts", "-f", "lavfi", "-i", fmt::format("movie={}[out0+subcc]", name)};
}

}  // namespace

std::vector<CaptionService> find_closed_captions(const fs::path& pictures) {
  if (read_file(pictures).find("GA94") == std::string::npos) return {};
  const fs::path data = pictures.parent_path() / "closed-captions.data";
  Arguments arguments = captions_input(pictures);
  append(arguments, {"-map", "0:1", "-c", "copy", "-f", "data", output_name(data)});
  ffmpeg(arguments);

  // A byte tells the kind of the next two: of CEA-608's two fields, or of CEA-708. Many cameras and
  // encoders send only padding, and the second field may hold a programme's details.
  constexpr unsigned kValid = 4;
  std::array<bool, 2> in_captions{};
  std::array<bool, 4> has_words{};
  const std::string bytes = read_file(data);
  for (std::size_t at = 0; at + 3 <= bytes.size(); at += 3) {
    const auto byte = [&](int which) { return static_cast<unsigned char>(bytes[at + which]); };
    if ((byte(0) & kValid) == 0) continue;
    const unsigned kind = byte(0) & 3U;
    const unsigned first = byte(1) & 0x7FU;
    if (kind < 2 && first != 0 && first < ' ') in_captions.at(kind) = first >= 0x10;
    has_words.at(kind) |= first >= 'A' && (kind >= 2 || in_captions.at(kind));
  }

  std::vector<CaptionService> services;
  for (const int field : {0, 1}) {
    if (!has_words.at(field)) continue;
    Arguments input{"-data_field", std::to_string(field)};
    append(input, captions_input(pictures));
    append(input, {"-map", "0:1"});
    services.push_back({fmt::format("the closed caption channel CC{}", 2 * field + 1),
                        [=] { return convert_captions(input, pictures.parent_path()); }});
  }
  // It is nearly always a copy of the others.
  if (services.empty() && has_words[2]) {
    services.push_back({"its closed caption service",
                        []() -> Cues { throw std::runtime_error("FFmpeg cannot read CEA-708"); }});
  }
  return services;
}

}  // namespace convoy::media
