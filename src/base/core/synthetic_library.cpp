#include "base/core/synthetic_library.h"

#include <boost/endian/conversion.hpp>

namespace convoy {
namespace {

class SyntheticReader : public FrameReader {
 public:
  SyntheticReader(LectureId lecture, Frame first, std::size_t words)
      : lecture_(lecture), frame_(first), words_(words) {}

  void expect(Frame count) override {
    space_ = std::make_shared_for_overwrite<char[]>(count * words_ * 4);
    places_left_ = count;
  }

  std::optional<Slice> next() override {
    if (places_left_ == 0) expect(1);
    char* const place = space_.get() + --places_left_ * words_ * 4;
    const std::string_view content(place, words_ * 4);
    auto* bytes = reinterpret_cast<unsigned char*>(place);
    const std::uint32_t seed = lecture_ * 0x9E3779B1U + frame_ * 0x85EBCA77U;
    const auto fill = [bytes, seed](std::size_t first, std::size_t count) {
      for (std::size_t index = 0; index < count; ++index) {
        const auto word = static_cast<std::uint32_t>(first + index);
        boost::endian::store_little_u32(bytes + 4 * (first + index), seed + word * 0xC2B2AE3DU);
      }
    };
    // The compiler uses vector instructions for a fixed count.
    constexpr std::size_t kBlock = 32;
    for (std::size_t block = 0; block < words_ / kBlock; ++block) fill(block * kBlock, kBlock);
    fill(words_ - words_ % kBlock, words_ % kBlock);
    boost::endian::store_little_u32(bytes, lecture_);
    boost::endian::store_little_u32(bytes + 4, frame_);
    ++frame_;
    return Slice(places_left_ == 0 ? std::move(space_) : space_, content);
  }

 private:
  LectureId lecture_;
  Frame frame_;
  std::size_t words_;
  std::shared_ptr<char[]> space_;
  Frame places_left_ = 0;
};

}  // namespace

std::optional<LectureInfo> SyntheticLibrary::find(LectureId lecture, Rendition rendition) const {
  if (lecture >= kSyntheticLectures || rendition != kStandardRendition) return std::nullopt;
  return LectureInfo{.frames = frames_, .frame_bytes = static_cast<std::uint32_t>(frame_bytes_)};
}

std::unique_ptr<FrameReader> SyntheticLibrary::open(LectureId lecture, Frame first, Rendition) {
  return std::make_unique<SyntheticReader>(lecture, first,
                                           std::max<std::size_t>(frame_bytes_ / 4, 2));
}

}  // namespace convoy
