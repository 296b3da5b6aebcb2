#pragma once

#include "adapters/media/frame_file.h"

// The file of a lecture's copies, as docs/downloads.md lays it out.

namespace convoy::media {

inline constexpr std::uint32_t kLargestPieceBytes = 512 << 10;

class HollowWriter {
 public:
  explicit HollowWriter(const std::filesystem::path& path);

  // Each file is given from front to back, between `begin` and `finish`.
  void begin(Rendition rendition, std::uint32_t piece_bytes);
  void keep(std::string_view bytes) { append(bytes, std::nullopt); }
  // The same bytes lie at `offset` of the rendition's frames. Offsets must rise.
  void refer(std::string_view bytes, std::uint64_t offset) { append(bytes, offset); }
  HollowFile finish();

 private:
  struct Piece {
    std::uint32_t bytes = 0;
    std::uint32_t checksum = 0;
    std::uint64_t source = 0;
    std::uint32_t source_bytes = 0;
    std::string runs;
  };

  void append(std::string_view bytes, std::optional<std::uint64_t> offset);
  void write_piece();
  void write(std::string_view bytes);

  File output_;
  std::uint64_t written_ = 0;
  HollowFile file_;
  Piece piece_;
  std::string index_;
};

// The file's bytes from `offset` to the end of their piece. Throws if they are damaged.
Slice read_piece(const ReadRange& read, const Lecture& lecture, const HollowFile& file,
                 std::uint64_t offset);

}  // namespace convoy::media
