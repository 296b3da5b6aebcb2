#pragma once

#include "adapters/media/lecture.h"

namespace convoy::media {

// The one with the sound alone, of a recording that has a picture. It comes last.
inline std::optional<Rendition> sound_rendition(const Recording& recording) {
  const auto& all = recording.renditions;
  if (all.empty() || all.front().picture_codec.empty() || !all.back().picture_codec.empty()) {
    return std::nullopt;
  }
  return static_cast<Rendition>(all.size() - 1);
}

}  // namespace convoy::media
