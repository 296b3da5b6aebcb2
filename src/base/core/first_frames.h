#pragma once

#include <map>

#include "base/core/types.h"

namespace convoy {

// Where lectures begin. Only those whose start is trimmed away are listed.
struct FirstFrames {
  std::map<LectureId, Frame> trimmed;

  Frame of(LectureId lecture) const { return trimmed.contains(lecture) ? trimmed.at(lecture) : 0; }
};

}  // namespace convoy
