#include "adapters/ingest/matroska.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

#include "base/core/file.h"

// A file is a header and a segment. These and all within them are elements: an id, a size, and
// that many bytes. A recorder that cannot seek leaves the sizes of segments and clusters open.

namespace convoy::media {
namespace {

constexpr std::string_view kHeaderId = "\x1A\x45\xDF\xA3";
constexpr std::uint64_t kSegment = 0x18538067;
constexpr std::uint64_t kCluster = 0x1F43B675;
constexpr std::uint64_t kAttachments = 0x1941A469;
// The others are the seek head, information, tracks, cues, chapters and tags.
constexpr std::array<std::uint64_t, 8> kSections{kCluster,   kAttachments, 0x114D9B74, 0x1549A966,
                                                 0x1654AE6B, 0x1C53BB6B,   0x1043A770, 0x1254C367};
// Padding, a checksum, and a cluster's time, position, predecessor's size and two kinds of blocks.
constexpr std::array<std::uint64_t, 7> kDetails{0xEC, 0xBF, 0xE7, 0xA7, 0xAB, 0xA3, 0xA0};
constexpr std::uint64_t kLongestHeadBytes = 12;
constexpr std::uint64_t kSearchedBytes = 1 << 20;

bool is_among(const auto& ids, std::uint64_t id) { return std::ranges::find(ids, id) != ids.end(); }

// An id or a size. The first bit that is set tells its length.
std::optional<std::uint64_t> take_number(std::string_view& bytes) {
  if (bytes.empty() || bytes.front() == 0) return std::nullopt;
  const std::size_t length = std::countl_zero(static_cast<unsigned char>(bytes.front())) + 1;
  if (length > bytes.size()) return std::nullopt;
  std::uint64_t number = 0;
  for (const unsigned char byte : bytes.substr(0, length)) number = number << 8U | byte;
  bytes.remove_prefix(length);
  return number;
}

struct Walk {
  // The section in or after which comes something that no segment holds, or else the file's end.
  std::uint64_t sound_until = 0;
  std::uint64_t attachments_begin = 0;
  std::uint64_t attachments_end = 0;
};

class Elements {
 public:
  explicit Elements(const std::filesystem::path& file)
      : file_(file, O_RDONLY), size_(std::filesystem::file_size(file)) {}

  // Where the content begins of the next segment that follows a header, wherever that stands.
  std::optional<std::uint64_t> find_segment(std::uint64_t from) const {
    for (; from < size_; from += kSearchedBytes) {
      const std::string bytes = read(from, kSearchedBytes + kHeaderId.size() - 1);
      for (std::size_t at = 0; (at = bytes.find(kHeaderId, at)) != std::string::npos; ++at) {
        const auto header = element_at(from + at);
        const auto next = header && header->end ? element_at(*header->end) : std::nullopt;
        if (next && next->id == kSegment) return next->content;
      }
    }
    return std::nullopt;
  }

  std::uint64_t end_of_first_segment() const {
    const auto header = element_at(0);
    const auto segment = header && header->end ? element_at(*header->end) : std::nullopt;
    return segment && segment->id == kSegment ? segment->end.value_or(0) : 0;
  }

  // Steps through a segment's content, and on beyond its stated size.
  Walk walk_from(std::uint64_t at) const {
    Walk walk{.sound_until = at};
    while (at != size_) {
      const auto element = element_at(at);
      if (!element) return walk;
      if (is_among(kSections, element->id)) {
        walk.sound_until = at;
      } else if (!is_among(kDetails, element->id)) {
        return walk;
      }
      if (!element->end && element->id != kCluster) return walk;
      at = element->end.value_or(element->content);
      if (element->id == kAttachments) {
        walk.attachments_begin = element->content;
        walk.attachments_end = at;
      }
    }
    walk.sound_until = size_;
    return walk;
  }

 private:
  struct Element {
    std::uint64_t id = 0;
    std::uint64_t content = 0;
    std::optional<std::uint64_t> end;  // It may be open, or beyond the file's.
  };

  std::string read(std::uint64_t at, std::uint64_t most) const {
    return at < size_ ? file_.read(at, std::min(most, size_ - at)) : "";
  }

  std::optional<Element> element_at(std::uint64_t at) const {
    const std::string head = read(at, kLongestHeadBytes);
    std::string_view rest = head;
    const auto id = take_number(rest);
    const auto marked_size = take_number(rest);
    if (!id || !marked_size) return std::nullopt;
    Element element{.id = *id, .content = at + head.size() - rest.size()};
    const std::uint64_t mark = std::bit_floor(*marked_size);
    const std::uint64_t size = *marked_size - mark;
    if (size != mark - 1) element.end = element.content + size;
    return element;
  }

  File file_;
  std::uint64_t size_;
};

}  // namespace

std::uint64_t stated_matroska_bytes(const std::filesystem::path& file) {
  return Elements(file).end_of_first_segment();
}

// A take that breaks off claims the next one's header as part of its last element, which may even
// end where one of the next take's does. So a later segment is a take if the file makes sense at
// least as far by it as by the first. Such bytes in a frame stop making sense at the frame's end.
bool holds_second_matroska(const std::filesystem::path& file) {
  const Elements elements(file);
  auto segment = elements.find_segment(0);
  if (!segment) return false;
  const Walk first = elements.walk_from(*segment);
  while ((segment = elements.find_segment(*segment))) {
    const bool attached = *segment > first.attachments_begin &&
                          *segment <= std::min(first.attachments_end, first.sound_until);
    if (!attached && elements.walk_from(*segment).sound_until >= first.sound_until) return true;
  }
  return false;
}

}  // namespace convoy::media
