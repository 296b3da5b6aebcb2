#pragma once

#include "adapters/ingest/ladder.h"

// One run of FFmpeg that decodes pictures once, and encodes them for every rung.

namespace convoy::media {

// Some of the lecture's frames.
struct Piece {
  Frame first = 0;  // A key frame.
  Frame end = 0;    // One past the last.

  bool operator==(const Piece&) const = default;
};

// What a pass writes.
struct PictureFiles {
  PictureFiles(const std::filesystem::path& folder, std::size_t rungs);

  std::vector<std::filesystem::path> pictures;  // H.264, Annex B. One for each rung.
  // The time of each picture that was decoded, in FFmpeg's `framecrc` format.
  std::filesystem::path times;
  // Tiny copies of the first picture and of those that carry closed captions, at their times. The
  // renditions drop and repeat pictures, so they cannot carry them.
  std::filesystem::path captioned;
  // Not for a whole recording: a hash of the picture at `first`, and one of that at `end`.
  std::filesystem::path seams;
};

class PicturePass {
 public:
  // Both must outlive it.
  PicturePass(const Source& source, const std::vector<Rung>& ladder, Frame key_interval);

  const Source& source() const { return source_; }
  std::size_t rungs() const { return ladder_.size(); }
  Frame key_interval() const { return key_interval_; }
  Piece whole() const { return {0, source_.frames}; }

  // For FFmpeg. It writes the filters into `folder`.
  Arguments arguments(Piece piece, const std::filesystem::path& folder, std::size_t threads) const;
  Arguments encoder(Piece piece, const Rung& rung) const;
  // All that decides what it makes of the source.
  std::string recipe(Piece piece) const;
  // Whether the decoder complained, by FFmpeg's messages.
  bool met_damage(const ProgramResult& result) const;

 private:
  std::string graph(Piece piece) const;

  const Source& source_;
  const std::vector<Rung>& ladder_;
  Frame key_interval_;
  Size canvas_;
  std::string fitting_;
  std::string matrix_;
};

// How long before its first frame a piece needs pictures: for the deinterlacer, and for rounding.
inline constexpr double kRunUpSeconds = 0.2;

}  // namespace convoy::media
