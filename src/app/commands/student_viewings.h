#pragma once

#include <nlohmann/json.hpp>

#include "base/config/config.h"

// The summaries of one student's viewings, which studios keep. `issuer` is the one on the command
// line, if any. Each throws std::runtime_error if the config has studios, and none can answer.

namespace convoy {

// The oldest first.
nlohmann::ordered_json find_viewings(const Config& config, const std::string& issuer,
                                     const StudentId& student);
void erase_viewings(const Config& config, const std::string& issuer, const StudentId& student);

}  // namespace convoy
