#pragma once

#include <chrono>
#include <string_view>

#include "base/config/config.h"

namespace convoy::store {

// Between the replicas' clocks and a command's.
inline constexpr std::chrono::minutes kMostClockError{5};

// A store that is new, or has lost disks, cannot know which links were used, so it refuses all that
// exist. Prints the time up to which it does. If it fails, its message begins with `done`.
void refuse_existing_links(const Config& config, std::string_view done);

// A store with no quorum can record nothing, so etcd holds whether `accept-loss` has yet to make
// that call. If etcd does not answer, the command goes on with no note, and one may be owed.
void note_cut_off_owed(const Config& config, bool owed);
bool may_owe_cut_off(const Config& config);

}  // namespace convoy::store
