#pragma once

#include "adapters/ingest/survey.h"

namespace convoy::media {

struct Fitting {
  std::string filters;  // A graph of FFmpeg's, with one input and one output.
  std::string matrix;   // Of the result, by x264's name.
};

// Makes of each picture, at the lecture's rate, one that is upright, has a lecture's colours, and
// fills the canvas or stands between black bars. Throws if it has too many looks.
Fitting fit_pictures(const Source& source, Size canvas);

// Filters that fit a picture of any size. `scaling` follows the options of the scale filter.
std::string between_bars(Size canvas, const std::string& scaling);

}  // namespace convoy::media
