#include "adapters/ingest/framing.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <map>
#include <optional>
#include <utility>

#include "adapters/ingest/matroska.h"
#include "base/core/file.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;
using namespace std::string_view_literals;

constexpr std::uint64_t kHeadBytes = 27 + 255;  // The longest is an Ogg page's.
constexpr std::size_t kZeroHeadBytes = 16;
constexpr std::uint64_t kReadBytes = 1 << 20;
constexpr std::string_view kOggPage = "OggS\0"sv;
constexpr unsigned kFirstOggPage = 2;
constexpr unsigned kLastOggPage = 4;

// The bytes that a part should take, or those of its head if it holds others. 0 if it is no part.
using Length = std::uint64_t;

// Sizes that programs write to a pipe: the most that they allow, less some room.
bool is_made_up(std::uint64_t size) {
  constexpr std::uint64_t kRoom = 1 << 17;
  const auto near = [&](std::uint64_t most) { return size + kRoom - most < 2 * kRoom; };
  return size == 0 || near(0x7F00'0000) || near(1ULL << 31U) || near(1ULL << 32U) ||
         size >= 1ULL << 62U;
}

// Where an ID3v1 tag begins, which programs append to a file of any format. With none, its size.
std::uint64_t start_of_tag(const fs::path& path) {
  constexpr std::uint64_t kTagBytes = 128;
  const std::uint64_t size = fs::file_size(path);
  const bool tagged = size > kTagBytes && File(path, O_RDONLY).read(size - kTagBytes, 3) == "TAG";
  return tagged ? size - kTagBytes : size;
}

class Walk {
 public:
  using Step = Length (Walk::*)();

  explicit Walk(const fs::path& file)
      : file_(file, O_RDONLY), size_(fs::file_size(file)), tag_(start_of_tag(file)) {}

  Framing run(Step step) {
    // The last part may lack the byte that makes its length even.
    while (at_ + 1 < tag_) {
      head_ = file_.read(at_, std::min(kHeadBytes, size_ - at_));
      if (head_.find_first_not_of('\0') >= kZeroHeadBytes) {
        found_.zeros = more_is_due_ || at_ < found_.stated_bytes;
        if (found_.zeros) found_.end = at_;
        return found_;
      }
      head_.resize(kHeadBytes);
      const Length length = (this->*step)();
      if (length == 0) break;
      found_.torn = length > size_ - at_ + 1;
      at_ += std::min(length, size_ - at_);
    }
    found_.end = may_have_trailer_ ? 0 : at_;
    return found_;
  }

  Length avi() {
    may_have_trailer_ = true;
    if (!is_name(0)) return 0;
    if (!is(0, "RIFF") && !is(0, "LIST")) return 8 + even(little(4, 4));
    if (is(8, "movi")) {
      recording(8, little(4, 4));
      more_is_due_ = found_.open_ended;
    }
    return 12;
  }

  Length wav() {
    if (at_ == 0) return is(0, "RIFX") ? 0 : 12;
    if (is(0, "ds64")) long_size_ = little(16, 8);
    if (is(0, "data")) {
      const std::uint64_t stated = long_size_.value_or(little(4, 4));
      // Some recorders put the size of the file there, or that of its outermost part.
      const bool counts_header = stated == size_ || stated + 8 == size_;
      return even(recording(8, counts_header ? size_ - at_ - 8 : stated));
    }
    return is_name(0) && !is(8, "WAVE") ? whole(8 + even(little(4, 4))) : 0;
  }

  Length aiff() {
    if (at_ == 0) return 12;
    if (is(0, "SSND")) return even(recording(8, big(4, 4)));
    return is_name(0) && !is(0, "FORM") ? whole(8 + even(big(4, 4))) : 0;
  }

  Length w64() {
    if (at_ == 0) return 40;
    const Length length = is(0, "data") ? recording(24, little(16, 8) - 24) : whole(little(16, 8));
    return is(0, "riff") ? 0 : std::min((length + 7) / 8 * 8, size_ - at_);
  }

  Length caf() {
    if (at_ == 0) return 8;
    if (is(0, "data")) return recording(12, big(4, 8));
    return is_name(0) && !is(0, "caff") ? whole(12 + big(4, 8)) : 0;
  }

  Length mp4() {
    may_have_trailer_ = true;
    const Length length = big(0, 4) == 1 ? big(8, 8) : big(0, 4);
    if (!is_name(4) || length < 8) return 0;
    if (is(4, "moof")) more_is_due_ = true;
    if (is(4, "mfra")) more_is_due_ = false;  // The index, which closes a file of fragments.
    if (!is(4, "mdat") && !is(4, "moof")) return whole(length);
    if (!more_is_due_) recording(0, length);
    return length;
  }

  Length asf() {
    constexpr unsigned kLiveStream = 1;  // Its sizes mean nothing.
    if (is(0, "\x30\x26\xB2\x75")) return at_ == 0 ? 30 : 0;
    if (at_ < found_.stated_bytes || more_is_due_) return std::min(packet_bytes_, size_ - at_);
    if (is(0, "\xA1\xDC\xAB\x8C")) {
      found_.open_ended = (little(88, 4) & kLiveStream) != 0;
      packet_bytes_ = std::max(little(92, 4), kZeroHeadBytes);
    }
    if (!is(0, "\x36\x26\xB2\x75")) return whole(little(16, 8));
    if (!found_.open_ended) recording(0, little(16, 8));
    more_is_due_ = found_.open_ended;
    return 50;
  }

  Length flv() {
    if (at_ == 0) return big(5, 4) + 4;
    more_is_due_ = true;
    const bool is_tag = (is(0, "\x08") || is(0, "\x09") || is(0, "\x12")) && big(8, 3) == 0;
    // The last may lack the size that follows it.
    const Length length = 11 + big(1, 3);
    return !is_tag ? 0 : length == size_ - at_ ? length : length + 4;
  }

  Length mxf() {
    if (!is(0, "\x06\x0E\x2B\x34")) return 0;
    more_is_due_ = !is(4, "\x02\x05\x01\x01\x0D\x01\x02\x01\x01\x11");  // Its closing index.
    const std::uint64_t first = big(16, 1);
    const std::size_t digits = first < 0x80 ? 0 : first - 0x80;
    return digits > 8 ? 0 : 17 + digits + (digits == 0 ? first : big(17, digits));
  }

  Length real_media() {
    const bool known = is_name(0) && (at_ == 0 || !is(0, ".RMF"));
    return known ? std::min(big(4, 4), size_ - at_) : 0;
  }

  Length ogg() {
    if (!is(0, kOggPage)) return 0;
    more_is_due_ = (big(5, 1) & kLastOggPage) == 0;
    Length length = 27 + big(26, 1);
    for (std::size_t segment = 0; segment < big(26, 1); ++segment) length += big(27 + segment, 1);
    return length;
  }

  Length mpeg() {
    const std::uint64_t code = big(3, 1);
    if (!is(0, "\0\0\1"sv) || code < 0xB9) return 0;
    if (code == 0xB9) return 4;  // A take's end.
    if (code == 0xBA)
      return big(4, 1) < 0x40 ? 12 : 14 + big(13, 1) % 8;  // MPEG-1's pack, or MPEG-2's.
    return 6 + big(4, 2);
  }

  Length ac3() {
    constexpr std::array<Length, 19> kKbitS{32,  40,  48,  56,  64,  80,  96,  112, 128, 160,
                                            192, 224, 256, 320, 384, 448, 512, 576, 640};
    constexpr std::array<Length, 3> kRates{48'000, 44'100, 32'000};
    const std::uint64_t rate = big(4, 1) / 64;
    const std::uint64_t code = big(4, 1) % 64;
    if (!is(0, "\x0B\x77")) return 0;
    if (big(5, 1) / 8 > 10) return 2 * (big(2, 2) % 2048 + 1);  // The enhanced form states it.
    if (rate >= kRates.size() || code / 2 >= kKbitS.size()) return 0;
    return 2 * (kKbitS.at(code / 2) * 96'000 / kRates.at(rate) + (rate == 1 ? code % 2 : 0));
  }

 private:
  static Length even(Length length) { return length + length % 2; }

  static std::uint64_t number(const auto& digits) {
    std::uint64_t sum = 0;
    for (const unsigned char digit : digits) sum = sum << 8U | digit;
    return sum;
  }
  std::uint64_t big(std::size_t at, std::size_t size) const {
    return number(head_.substr(at, size));
  }
  std::uint64_t little(std::size_t at, std::size_t size) const {
    std::string digits = head_.substr(at, size);
    std::ranges::reverse(digits);
    return number(digits);
  }
  bool is(std::size_t at, std::string_view mark) const {
    return head_.compare(at, mark.size(), mark) == 0;
  }
  bool is_name(std::size_t at) const {
    return boost::all(head_.substr(at, 4), boost::is_from_range(' ', '~'));
  }

  // Bytes that only look like a part's head seldom give a length that fits.
  Length whole(Length length) const { return length <= size_ - at_ + 1 ? length : 0; }

  // For the part that holds the recording.
  Length recording(std::uint64_t head, std::uint64_t content) {
    found_.open_ended = is_made_up(content) && (content == 0 || whole(content) == 0);
    if (found_.open_ended) return size_ - at_;
    found_.stated_bytes = at_ + head + content;
    return head + content;
  }

  File file_;
  std::uint64_t size_;
  std::uint64_t tag_;
  std::uint64_t at_ = 0;
  std::string head_;
  Framing found_;
  bool more_is_due_ = false;       // Otherwise zeros after the recording are padding.
  bool may_have_trailer_ = false;  // Cameras add their own data.
  std::optional<std::uint64_t> long_size_;
  std::uint64_t packet_bytes_ = 0;
};

// A copy leaves whole blocks of a disk unfilled. Compressed frames and their padding are smaller.
bool has_block_of_zeros(const fs::path& path, std::uint64_t from) {
  constexpr std::size_t kBlockBytes = 4096;
  const File file(path, O_RDONLY);
  const std::uint64_t size = fs::file_size(path);
  for (std::size_t run = 0; from < size; from += kReadBytes) {
    for (const char byte : file.read(from, std::min(kReadBytes, size - from))) {
      run = byte == 0 ? run + 1 : 0;
      if (run == kBlockBytes) return true;
    }
  }
  return false;
}

}  // namespace

Framing read_framing(const fs::path& file, const std::string& format, std::uint64_t first_packet) {
  static const std::map<std::string, Walk::Step> steps{
      {"avi", &Walk::avi}, {"wav", &Walk::wav},       {"aiff", &Walk::aiff}, {"w64", &Walk::w64},
      {"caf", &Walk::caf}, {"mov", &Walk::mp4},       {"asf", &Walk::asf},   {"flv", &Walk::flv},
      {"mxf", &Walk::mxf}, {"rm", &Walk::real_media}, {"ogg", &Walk::ogg}};
  const std::string name = format.substr(0, format.find(','));
  if (steps.contains(name)) return Walk(file).run(steps.at(name));
  // FFmpeg itself complains of zeros there.
  if (name == "matroska") return {.stated_bytes = stated_matroska_bytes(file)};
  // FFmpeg finds its way back into these after any flaw, so the end of a walk tells nothing.
  const std::uint64_t size = start_of_tag(file);
  const auto made_of = [&](std::uint64_t unit) {
    return size % unit == 0 || fs::file_size(file) % unit == 0;
  };
  const Framing packs = name == "mpeg" ? Walk(file).run(&Walk::mpeg) : Framing();
  const bool torn = packs.torn || (name.ends_with("ac3") && Walk(file).run(&Walk::ac3).torn) ||
                    (name == "mpegts" && !made_of(188) && !made_of(192) && !made_of(204)) ||
                    (name == "dv" && !made_of(120'000) && !made_of(144'000));
  // Where every part is in its place, zeros are stuffing.
  return {.torn = torn, .zeros = packs.end < size && has_block_of_zeros(file, first_packet)};
}

// By a search, as a take may break off within a page.
std::vector<std::uint64_t> later_ogg_takes(const fs::path& path) {
  const File file(path, O_RDONLY);
  const std::uint64_t size = fs::file_size(path);
  std::vector<std::uint64_t> takes;
  bool opening = true;
  for (std::uint64_t from = 0; from < size; from += kReadBytes) {
    const std::string bytes = file.read(from, std::min(kReadBytes + kOggPage.size(), size - from));
    for (std::size_t at = 0; (at = bytes.find(kOggPage, at)) < kReadBytes; ++at) {
      const bool first = bytes[at + kOggPage.size()] == kFirstOggPage;
      if (!std::exchange(opening, first) && first) takes.push_back(from + at);
    }
  }
  return takes;
}

}  // namespace convoy::media
