#pragma once

#include "adapters/media/catalogue.h"
#include "adapters/uploads/uploads.h"

// What is deleted in time. `now` is in seconds since 1970. Any number of studios may sweep at once,
// and the next sweep finishes one that broke off.

namespace convoy::studio {

// Uploads that were discarded, or left unfinished for a week, and the records of old lectures'. An
// original that is whole goes only on a teacher's word, and never while it has a lecture.
void sweep_uploads(const media::Storage& storage, const uploads::Uploads& uploads,
                   std::int64_t now);

// Lectures whose removal can no longer be undone, with their originals.
void sweep_lectures(const media::Storage& storage, const media::Catalogue& catalogue,
                    const uploads::Uploads& uploads, std::int64_t now);

}  // namespace convoy::studio
