#pragma once

#include <string_view>

#include "base/config/config.h"

namespace convoy::store {

// A store that is new, or has lost disks, cannot know which links were used, so it refuses all that
// exist. Prints the time up to which it does. If it fails, its message begins with `done`.
void refuse_existing_links(const Config& config, std::string_view done);

}  // namespace convoy::store
