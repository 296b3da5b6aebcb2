#pragma once

#include "adapters/uploads/objects.h"
#include "base/config/config.h"
#include "protocol/positions/record.h"

namespace convoy::media {

// `convoy lectures restored`. False if some running edge has not confirmed it, or some lecture,
// upload or erasure could not be checked. It throws, and changes nothing, if the cluster cannot say
// what has happened since the backup. `backup_made` is 0 if that is unknown.
bool take_restored_library(const Storage& storage, const uploads::Objects& objects,
                           const std::optional<Config>& cluster, WallTime backup_made);

// `convoy lectures begin`. It begins a library in an empty folder, or names an unnamed one. That
// takes the library as it is, like the above.
bool begin_library(const Storage& storage, const std::optional<Config>& cluster);

}  // namespace convoy::media
