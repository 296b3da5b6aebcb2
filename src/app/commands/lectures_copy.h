#pragma once

#include "adapters/uploads/objects.h"

namespace convoy::media {

// `convoy lectures copy`. `storage` and `objects` are those of the bucket. Throws on failure.
void copy_library(const std::filesystem::path& from, const Storage& storage,
                  const uploads::Objects& objects,
                  const std::function<void(const Lecture&)>& on_copied);

}  // namespace convoy::media
