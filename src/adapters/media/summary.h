#pragma once

#include "adapters/media/storage.h"

// A bucket's summary as it is stored (docs/library.md).

namespace convoy::media {

// A summary that lacks fewer descriptions is left as it is: reading them takes one round trip.
inline constexpr std::size_t kSummarySlack = 50;

std::string pack_summary(const Storage::Summary& summary);
// Throws if it is damaged.
Storage::Summary unpack_summary(const std::string& bytes);

}  // namespace convoy::media
