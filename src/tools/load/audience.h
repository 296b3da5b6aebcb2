#pragma once

#include <set>

#include "tools/trace/trace.h"

namespace convoy::load {

// What a trace asks of a generator, if every stream ran at its nominal rate.
struct AudienceForecast {
  std::size_t peak_viewers = 0;  // Paused ones too.
  LectureId top_lecture = 0;     // The one with the most viewer-seconds.
  // The top lecture, and all that might have enough viewers for promise 5.
  std::set<LectureId> busy_lectures;
};

AudienceForecast forecast_audience(const Trace& trace, Duration end);

// Of the position store, as docs/store.md advises.
std::size_t shards_for(std::size_t viewers);

}  // namespace convoy::load
