#pragma once

#include <functional>
#include <string>
#include <vector>

#include "adapters/media/lecture.h"
#include "base/core/bytes.h"
#include "base/core/file.h"

// A rendition's `frames` and `index` files, as docs/library.md lays them out.

namespace convoy::media {

// The unit of reading, and of the index.
inline constexpr Frame kBlockFrames = kFramesPerSecond;
// Ingest's rate control stays well below this.
inline constexpr std::size_t kMaxBlockBytes = 1 << 20;

inline constexpr std::size_t kRecordHeaderBytes = 8;

constexpr std::uint64_t index_bytes(Frame frames) {
  return ((frames + kBlockFrames - 1) / kBlockFrames + 1) * sizeof(std::uint64_t);
}

// One frame's payload, from an Opus packet and an H.264 access unit. Either may be empty.
std::string make_payload(std::string_view sound, std::string_view picture);

class FrameFileWriter {
 public:
  FrameFileWriter(const std::filesystem::path& folder, std::uint32_t salt);
  void append(std::string_view payload);
  // Writes what is left. The result says nothing of the picture.
  StoredRendition finish();

 private:
  void write_block();

  StoredRendition rendition_;
  File frames_;
  File index_;
  Frame count_ = 0;
  std::string block_;
  std::vector<std::uint64_t> offsets_{0};
};

// Of the record that `bytes` begin with, or 0 if they lack its header.
std::size_t record_bytes(std::string_view bytes);
// Takes that record off and gives its payload, if it is whole, sound and that frame's.
std::optional<std::string_view> take_record(std::string_view& bytes, std::uint32_t salt,
                                            Frame frame);

// Gives exactly those bytes of one of a lecture's files, or throws.
using ReadRange =
    std::function<std::string(const std::string& file, std::uint64_t offset, std::size_t size)>;

// The payloads from `first` to the end of its block. Throws if any of them is damaged.
std::vector<Slice> read_block(const ReadRange& read, const Recording& recording,
                              Rendition rendition, Frame first);

}  // namespace convoy::media
