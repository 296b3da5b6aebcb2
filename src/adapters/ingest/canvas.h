#pragma once

#include "adapters/ingest/survey.h"

namespace convoy::media {

// Reads the key frames, at which a picture may change its size, orientation and colours. It sets
// the source's looks, and the picture's size to the largest that is shown for more than a moment.
void survey_pictures(Source& source, Warnings& warnings);

}  // namespace convoy::media
