#pragma once

#include "adapters/media/storage.h"

namespace convoy::media {

// `write` gets a path in a folder of its own. The file has its name only once it is whole and on
// the disk. Throws if it exists.
void write_new_file(const std::filesystem::path& file,
                    const std::function<void(const std::filesystem::path&)>& write);

// Writes the lecture's largest picture as it is stored, its sound as AAC, its chapters, and a
// subtitle track for each language. The file is on the disk when it returns. Throws if the file
// exists or a frame is damaged, and then leaves nothing.
void export_mp4(const Storage& storage, LectureId id, const std::filesystem::path& file);

// Throws unless the MP4 file has every picture of the lecture, and all its sound.
void check_exported(const Lecture& lecture, const std::filesystem::path& file);

}  // namespace convoy::media
