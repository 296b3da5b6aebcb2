#pragma once

#include "adapters/media/lecture.h"

// The file of small pictures that a player shows over its bar, as docs/library.md lays it out.

namespace convoy::media {

// The frames between two of them. Each is of a key frame.
Frame thumbnail_interval(const Recording& recording);

void append_thumbnail(std::string& file, Frame frame, std::string_view jpeg);

// Of the pictures within `bounds`, the last one up to `frame`, or else the first. Empty if there is
// none. Throws if the file is damaged.
std::string_view find_thumbnail(std::string_view file, Frame frame, Trim bounds);

}  // namespace convoy::media
