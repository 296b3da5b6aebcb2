#pragma once

#include "adapters/ingest/survey.h"

namespace convoy::media {

// The size into which a picture that changes its size is fitted: the largest that it has for more
// than a moment. A file's header tells only of the first. Requires a picture.
Size choose_canvas(const Source& source);

}  // namespace convoy::media
