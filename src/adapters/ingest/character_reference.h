#pragma once

#include <string>

namespace convoy::media {

// The text that a browser shows for "&leq;" or "&#233;". Empty if HTML has no such name.
std::string referenced_text(const std::string& reference);

}  // namespace convoy::media
