#pragma once

#include "adapters/ingest/survey.h"
#include "adapters/media/lecture.h"

namespace convoy::media {

inline constexpr std::size_t kMaxChapters = 500;

// The source's chapters on the lecture's clock. It warns of those that it leaves out or shortens.
std::vector<Chapter> chapters_of(const Source& source, Warnings& warnings);

// In FFmpeg's format `ffmetadata`.
std::string to_chapter_file(const Lecture& lecture);

}  // namespace convoy::media
