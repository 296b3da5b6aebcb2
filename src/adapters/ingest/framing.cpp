#include "adapters/ingest/framing.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <string>

#include "base/core/file.h"

namespace convoy::media {
namespace {

constexpr std::uint64_t kHeadBytes = 8;

const unsigned char* bytes_of(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

bool is_zeros(const std::string& text) { return text.find_first_not_of('\0') == std::string::npos; }

}  // namespace

bool avi_lacks_packets(const std::filesystem::path& file) {
  constexpr std::uint64_t kListHeadBytes = 12;
  constexpr std::uint64_t kUnknownSize = 0xFFFFFFFF;  // It was written to a pipe.
  constexpr std::uint64_t kBeyondPaddingBytes = 4096;
  const File bytes(file, O_RDONLY);
  const std::uint64_t size = std::filesystem::file_size(file);
  std::uint64_t packets_end = 0;
  for (std::uint64_t at = 0; at + kListHeadBytes <= size;) {
    const std::string head = bytes.read(at, kListHeadBytes);
    if (head[0] == '\0') {
      return at + kBeyondPaddingBytes <= packets_end &&
             is_zeros(bytes.read(at, std::min(kBeyondPaddingBytes, size - at)));
    }
    const std::uint64_t length = boost::endian::load_little_u32(bytes_of(head) + 4);
    if (head.starts_with("LIST") && head.ends_with("movi") && length != kUnknownSize) {
      packets_end = at + kHeadBytes + length;
      // The last chunk may lack the byte that makes its length even.
      if (packets_end > size + 1) return true;
    }
    const bool is_list = head.starts_with("RIFF") || head.starts_with("LIST");
    at += is_list ? kListHeadBytes : kHeadBytes + length + length % 2;
  }
  return false;
}

std::optional<std::uint64_t> zeros_after_fragments(const std::filesystem::path& file) {
  const File bytes(file, O_RDONLY);
  const std::uint64_t size = std::filesystem::file_size(file);
  bool more_may_follow = false;
  for (std::uint64_t at = 0; at + 2 * kHeadBytes <= size;) {
    const std::string head = bytes.read(at, 2 * kHeadBytes);
    if (is_zeros(head)) return more_may_follow ? std::optional(at) : std::nullopt;
    const std::string type = head.substr(4, 4);
    if (type == "moof") more_may_follow = true;
    if (type == "mfra") more_may_follow = false;  // The index, which closes the file.
    std::uint64_t length = boost::endian::load_big_u32(bytes_of(head));
    if (length == 1) length = boost::endian::load_big_u64(bytes_of(head) + kHeadBytes);
    if (length < kHeadBytes || length > size - at) break;
    at += length;
  }
  return std::nullopt;
}

}  // namespace convoy::media
