#pragma once

#include "adapters/media/storage.h"

// A recording's extras are its rendition of the sound alone, and its thumbnails. Both are made from
// the stored frames, so they need no source, and the sound is not converted again.

namespace convoy::media {

// For a recording whose files are in `folder`, where the new ones go too.
void add_extras(Recording& recording, const std::filesystem::path& folder);

// For a lecture that an earlier release stored. False if it lacks none.
bool add_extras(const Storage& storage, const Lecture& lecture);

}  // namespace convoy::media
