#include "adapters/media/thumbnails.h"

#include <stdexcept>

#include "base/core/little_endian.h"

namespace convoy::media {

Frame thumbnail_interval(const Recording& recording) {
  // One for each 10 s of an hour, and for each three pixels of a laptop's bar.
  constexpr Frame kMostThumbnails = 360;
  return ((recording.frames - 1) / recording.key_interval / kMostThumbnails + 1) *
         recording.key_interval;
}

void append_thumbnail(std::string& file, Frame frame, std::string_view jpeg) {
  little_endian::put(file, frame);
  little_endian::put(file, static_cast<std::uint32_t>(jpeg.size()));
  file += jpeg;
}

std::string_view find_thumbnail(std::string_view file, Frame frame, Trim bounds) {
  const auto require = [&](std::size_t bytes) {
    if (file.size() < bytes) throw std::runtime_error("the file of thumbnails is damaged");
  };
  std::string_view found;
  while (!file.empty()) {
    require(sizeof(Frame) + sizeof(std::uint32_t));
    const auto shown = little_endian::take<Frame>(file);
    const auto size = little_endian::take<std::uint32_t>(file);
    require(size);
    if (shown >= bounds.end || (shown > frame && !found.empty())) break;
    if (shown >= bounds.first) found = file.substr(0, size);
    file.remove_prefix(size);
  }
  return found;
}

}  // namespace convoy::media
