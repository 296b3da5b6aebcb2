#pragma once

#include <optional>
#include <string>

#include "base/config/config.h"

namespace convoy::store {

// After a restore. A store that is not the backup's source cannot know which links were used since
// the backup, so it refuses all that exist. Prints the time up to which it does.
void refuse_links_after_restore(const Config& config, std::optional<std::uint64_t> source);

}  // namespace convoy::store
