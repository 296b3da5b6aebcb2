#pragma once

#include <algorithm>
#include <nlohmann/json_fwd.hpp>
#include <string>

// What a player needs to know of a decoded picture, to show it.

namespace convoy::media {

struct Size {
  int width = 0;
  int height = 0;

  int longer_side() const { return std::max(width, height); }
  bool operator==(const Size&) const = default;
};

// By FFmpeg's names.
struct Colours {
  std::string matrix;
  std::string transfer;
  std::string primaries;

  bool operator==(const Colours&) const = default;
};

// What sets it upright, and mirrors it.
struct Orientation {
  std::string filters;    // Each begins with a comma.
  bool sideways = false;  // Its width becomes its height.

  bool operator==(const Orientation&) const = default;
};

struct Look {
  Colours colours;
  Orientation orientation;

  bool operator==(const Look&) const = default;
};

// Both take ffprobe's fields of a stream or a frame. `usual` is for one that states no orientation.
Look look_of(const nlohmann::json& fields, const Orientation& usual = {});
// Upright, with square pixels.
Size shown_size(const nlohmann::json& fields, const Orientation& orientation);

}  // namespace convoy::media
