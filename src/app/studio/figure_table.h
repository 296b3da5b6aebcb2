#pragma once

#include <nlohmann/json.hpp>

#include "adapters/media/lecture.h"
#include "protocol/viewings/figures.h"

namespace convoy::studio {

// What the teachers of `course` may see of a lecture's figures, as docs/studio.md describes it.
nlohmann::json figure_table(const viewings::LectureFigures& kept, const media::Lecture& lecture,
                            const std::string& course);
std::string as_csv(const nlohmann::json& table);

}  // namespace convoy::studio
