#pragma once

#include "adapters/ingest/survey.h"

namespace convoy::media {

struct Fitting {
  std::string filters;  // A graph of FFmpeg's, with one input and one output.
  std::string matrix;   // Of the result, by x264's name.
};

// Makes of each picture, at the lecture's rate, one that is upright, has a lecture's colours, and
// fills the canvas or stands between black bars.
Fitting fit_pictures(const Source& source, Size canvas, Warnings& warnings);

}  // namespace convoy::media
