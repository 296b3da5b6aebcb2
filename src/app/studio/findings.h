#pragma once

#include <nlohmann/json.hpp>

namespace convoy::studio {

inline constexpr const char* kOutOfTime = "its conversion took too long";

// The kind of one of ingest's warnings or refusals, for which pages have a teacher's words. "other"
// if it has none: such a failure may be the machine's and not the file's.
std::string kind_of(const std::string& message);

// A list of {"code", "detail"}.
nlohmann::json findings(const std::vector<std::string>& messages);

}  // namespace convoy::studio
