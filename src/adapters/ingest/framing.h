#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

// Steps through a container's parts by their stated sizes, for losses that FFmpeg passes over
// without a word. What is inside a part is not looked at, as silence and black may be zeros too.

namespace convoy::media {

struct Framing {
  // Where its recording ends, by its own word. 0 if it does not say.
  std::uint64_t stated_bytes = 0;
  // Its writer could not go back to fill in the size, so any length in its header is made up.
  bool open_ended = false;
  bool torn = false;   // It ends within a part.
  bool zeros = false;  // They stand where a part should begin.
  // Where its parts end, and with them what FFmpeg reads. 0 if that is not known.
  std::uint64_t end = 0;
};

// `format` is FFmpeg's name. A format with no parts is searched for zeros from `first_packet`.
Framing read_framing(const std::filesystem::path& file, const std::string& format,
                     std::uint64_t first_packet);

// Where each take of an Ogg file begins, after the first.
std::vector<std::uint64_t> later_ogg_takes(const std::filesystem::path& file);

}  // namespace convoy::media
