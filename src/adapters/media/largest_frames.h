#pragma once

#include "adapters/media/storage.h"

namespace convoy::media {

// Reads a lecture whose description lacks its largest frames, and writes them into it. False if it
// had them. Throws if a frame is damaged.
bool record_largest_frames(const Storage& storage, const Lecture& lecture);

}  // namespace convoy::media
