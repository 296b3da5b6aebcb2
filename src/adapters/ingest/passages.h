#pragma once

#include <string>

#include "adapters/ingest/timeline.h"

// Where the parts of a track that FFmpeg reads belong in the lecture.

namespace convoy::media {

struct Passage {
  Span read;  // On FFmpeg's clock.
  Span shown;
};

// In order on both clocks. What is read between two is cut out, and what is shown between two is a
// blank. There are none for a track that is shown as it is read.
using Passages = std::vector<Passage>;

// What is cut out counts as the beginning of the next passage.
double shown_at(const Passages& passages, double read_at);
// Without what is cut out.
Spans shown_spans(const Passages& passages, const Spans& read);

// An expression of FFmpeg's, which is 0 for a picture that is cut out.
std::string during_passages(const Passages& passages);
// Filters that end in a comma. They give pictures the times of shown_at(), so the last before a
// passage is shown until its first.
std::string picture_retiming(const Passages& passages);
// A graph for sound at 48 kHz that has no gaps. It keeps its pitch, and blanks are silent. There
// must be passages.
std::string sound_retiming(const Passages& passages);

}  // namespace convoy::media
