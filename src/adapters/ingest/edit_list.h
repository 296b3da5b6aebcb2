#pragma once

#include "adapters/ingest/survey.h"

// The edit lists of MP4 and MOV, which say what a player shows of each track, when, and how fast.
// FFmpeg follows a late start and one plain cut between pictures. Beyond that it fills a blank with
// the track's beginning, knows no change of speed, and shifts pictures that are stored out of
// order.

namespace convoy::media {

// Gives passages to each track whose list has more. The source then becomes a copy in `scratch`,
// whose list has FFmpeg read that track from its beginning: once, and again wherever it goes back.
// It throws for a list that cannot be followed.
void follow_edit_lists(Source& source, const std::filesystem::path& scratch, Warnings& warnings);

}  // namespace convoy::media
