#pragma once

#include "adapters/media/frame_file.h"
#include "adapters/media/storage.h"

namespace convoy::media {

// Either part may be empty.
using OnFrame = std::function<void(Frame frame, std::string_view sound, std::string_view picture)>;

// The storage must outlive it.
ReadRange reader_of(const Storage& storage, LectureId id);

// Goes through a whole rendition, in large reads. Throws at a damaged frame.
void read_frames(const ReadRange& read, const Recording& recording, Rendition rendition,
                 const OnFrame& on_frame);

}  // namespace convoy::media
