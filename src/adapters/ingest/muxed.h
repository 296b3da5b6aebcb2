#pragma once

#include <deque>

#include "adapters/media/hollow_files.h"

namespace convoy::media {

// Passes a muxer's file to the writer, from front to back. It finds the pictures by their bytes.
class Muxed {
 public:
  // `in_packets` if it is MPEG-TS with pictures, which the packets' headers interrupt.
  Muxed(const std::filesystem::path& path, bool in_packets, HollowWriter& writer);

  // Up to the end of `unit`, which lies at `offset` of the frames. Throws if the file lacks it.
  void pass_through(std::string_view unit, std::uint64_t offset);
  void pass_rest();

 private:
  // Bytes that are taken out of the content while it is searched.
  struct Framing {
    std::uint64_t at = 0;
    std::string bytes;
  };

  void pass(std::size_t bytes, std::optional<std::uint64_t> offset = std::nullopt);
  bool read_more();

  const File file_;
  const std::uint64_t size_;
  const bool in_packets_;
  HollowWriter& writer_;
  std::uint64_t read_ = 0;
  std::uint64_t passed_ = 0;  // Of the content.
  std::string held_;
  std::string_view rest_ = held_;
  std::deque<Framing> framing_;
};

}  // namespace convoy::media
