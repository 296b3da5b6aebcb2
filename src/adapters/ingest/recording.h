#pragma once

#include "adapters/ingest/transcode.h"
#include "adapters/media/lecture.h"

namespace convoy::media {

// Converts the source, and writes the files that the result names into `folder`.
Recording make_recording(const Source& source, Frame key_interval,
                         const std::filesystem::path& folder, const Progress& progress,
                         Warnings& warnings);

// Makes pieces for the crew's store, from which make_recording() takes them.
void help_with_recording(const Source& source, Frame key_interval,
                         const std::filesystem::path& folder);

}  // namespace convoy::media
