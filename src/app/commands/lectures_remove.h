#pragma once

#include "adapters/uploads/objects.h"

namespace convoy::media {

// `convoy lectures remove`. False if some edges may not know. Throws on failure.
bool remove_lecture(const Storage& storage, const uploads::Objects& objects,
                    const std::optional<Config>& cluster, LectureId id, bool json);

}  // namespace convoy::media
