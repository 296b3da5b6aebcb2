#pragma once

#include "adapters/ingest/captions.h"
#include "adapters/media/frame_file.h"
#include "adapters/media/storage.h"

namespace convoy::media {

// What a lecture's trim leaves, as files that FFmpeg reads. Their times begin at 0.
struct Unpacked {
  const Lecture& lecture;
  std::filesystem::path folder;

  // The largest picture's brings the sound. Throws at a damaged frame.
  void write_rendition(const ReadRange& read, Rendition rendition) const;
  // The captions and the chapters. Throws if all tracks' repeated_bytes() pass `room`.
  void write_texts(const Storage& storage, std::size_t room = kMaxCaptionTextBytes) const;

  std::filesystem::path picture_file(Rendition rendition) const;
  Arguments picture_input(Rendition rendition) const;
  // Of the largest picture as it is stored, the sound as AAC, and the texts.
  void mux_mp4(Arguments options, const std::filesystem::path& output) const;
};

// Or the one rendition of a recording that has no picture.
Rendition largest_picture(const Recording& recording);

// With their times from the trim's beginning.
Cues kept_cues(const Storage& storage, const Lecture& lecture, const CaptionTrack& track);

}  // namespace convoy::media
