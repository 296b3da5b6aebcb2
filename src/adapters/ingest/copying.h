#pragma once

#include <functional>

#include "adapters/ingest/unpacked.h"

// Makes a lecture's copies (docs/downloads.md). FFmpeg muxes the stored pictures, and converts only
// the sound. What it writes is stored without those pictures.

namespace convoy::media {

// It has none though it allows downloads, or outdated ones, or has them though it does not.
bool copies_are_due(const Lecture& lecture);

// The one step that runs FFmpeg. It touches nothing outside the folder.
void mux_copies(const Unpacked& unpacked);

// Makes or drops them, if that is due. It works in `folder`, and `mux` must call mux_copies.
// `check` is called before each read, and may throw to end it.
bool update_copies(const Storage& storage, const Lecture& lecture,
                   const std::filesystem::path& folder, const std::function<void()>& mux,
                   const std::function<void()>& check);
// The same, all in this process.
bool update_copies(const Storage& storage, const Lecture& lecture);

}  // namespace convoy::media
