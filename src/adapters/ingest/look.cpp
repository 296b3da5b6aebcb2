#include "adapters/ingest/look.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <numbers>
#include <sstream>

#include "adapters/ingest/ffmpeg.h"

namespace convoy::media {
namespace {

using nlohmann::json;

// The matrix takes the pixel (x, y) to (ax + cy, bx + dy). Each row of its text has a label.
Orientation orientation_by(const std::string& matrix) {
  double a = 0;
  double b = 0;
  double c = 0;
  double d = 0;
  std::string skipped;
  std::istringstream text(matrix);
  if (!(text >> skipped >> a >> b >> skipped >> skipped >> c >> d) || a * d == b * c) return {};
  const double degrees =
      std::round(std::atan2(b / std::hypot(b, d), a / std::hypot(a, c)) * 180 / std::numbers::pi);
  if (std::fmod(degrees, 90) != 0) return {fmt::format(",rotate={}*PI/180", degrees)};
  if (std::abs(degrees) != 90) {
    return {std::string(a < 0 ? ",hflip" : "") + (d < 0 ? ",vflip" : "")};
  }
  const char* way = b > 0 ? (c > 0 ? "cclock_flip" : "clock") : (c < 0 ? "clock_flip" : "cclock");
  return {fmt::format(",transpose={}", way), true};
}

}  // namespace

Look look_of(const json& fields, const Orientation& usual) {
  Look look{{.matrix = fields.value("color_space", "unknown"),
             .transfer = fields.value("color_transfer", "unknown"),
             .primaries = fields.value("color_primaries", "unknown")},
            usual};
  for (const json& data : fields.value("side_data_list", json::array())) {
    if (data.contains("displaymatrix")) look.orientation = orientation_by(data.at("displaymatrix"));
  }
  return look;
}

Size shown_size(const json& fields, const Orientation& orientation) {
  const std::string shape = fields.value("sample_aspect_ratio", "1:1");
  const double wide = number_after(shape, "").value_or(0) / number_after(shape, ":").value_or(1);
  Size size{fields.value("width", 0), fields.value("height", 0)};
  if (wide > 0.1 && wide < 10) size.width = static_cast<int>(std::lround(size.width * wide));
  if (orientation.sideways) std::swap(size.width, size.height);
  return size;
}

}  // namespace convoy::media
