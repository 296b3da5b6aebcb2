#pragma once

#include <filesystem>

#include "base/core/types.h"

// A stopped node is told of a new lecture's id by an empty file in its data folder.

namespace convoy {

// Throws if it cannot.
void leave_taken_id(const std::filesystem::path& data, LectureId id);
// The highest that was left there, or 0.
LectureId taken_id_in(const std::filesystem::path& data);

}  // namespace convoy
