#pragma once

#include "base/config/config.h"
#include "tools/check/findings.h"
#include "tools/trace/trace.h"

// What a run needs from the files of ingested lectures. Neither opens the library for a run that
// has only synthetic ones.

namespace convoy::load {

// Fills in Trace::ingested. Throws std::runtime_error for a lecture that the library lacks.
// It returns them in their standard rendition.
std::map<LectureId, LectureInfo> find_lectures(Trace& trace, const Config& config);

// Adds an order violation for each frame that arrived with other content than the library has.
void verify_content(const check::ContentLedger& arrived, const Config& config,
                    check::Findings& findings);

}  // namespace convoy::load
