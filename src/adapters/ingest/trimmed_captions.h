#pragma once

#include "adapters/media/storage.h"

namespace convoy::media {

struct TooManyCaptions : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The file that has all its cues.
const std::string& whole_file(const CaptionTrack& track);

// For finding a track: as checked_language, but any name that the lecture has stands.
std::string stored_language(const Lecture& lecture, const std::string& name);

// For an edit that adds captions. Throws if the lecture now has more than it may.
void check_room_for_captions(const Lecture& lecture, const Storage& storage,
                             const Storage::Draft& draft);

// For an edit of a lecture's trim or captions. It leaves students only the cues that lie wholly
// within the trim as it was asked for, in new files of the draft, so that whatever reads captions
// need know no trim.
void fit_captions_to_trim(Lecture& lecture, const Storage& storage, const Storage::Draft& draft);

}  // namespace convoy::media
