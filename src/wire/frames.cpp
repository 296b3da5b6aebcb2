#include <boost/endian/conversion.hpp>
#include <limits>

#include "core/invariant.h"
#include "wire/viewer_messages.h"

namespace convoy::wire {
namespace {

constexpr std::uint8_t kFramesKind = 1;
constexpr std::uint8_t kLeadInKind = 2;
constexpr std::uint8_t kSharedFlag = 1;
constexpr std::size_t kHeaderBytes = 20;
constexpr std::size_t kLengthBytes = 4;

template <typename Integer>
void append(std::string& out, Integer value) {
  boost::endian::native_to_little_inplace(value);
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
}

// Requires that `in` is long enough.
template <typename Integer>
Integer take(std::string_view& in) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(in.data());
  in.remove_prefix(sizeof(Integer));
  return boost::endian::endian_load<Integer, sizeof(Integer), boost::endian::order::little>(bytes);
}

}  // namespace

std::string encode(const Frames& frames) {
  invariant(frames.payloads.size() <= std::numeric_limits<std::uint16_t>::max(),
            "a message's count of frames fits 16 bits");
  std::size_t size = kHeaderBytes;
  for (const std::string_view payload : frames.payloads) size += kLengthBytes + payload.size();
  std::string out;
  out.reserve(size);
  append<std::uint8_t>(out, frames.lead_in ? kLeadInKind : kFramesKind);
  append<std::uint8_t>(out, frames.shared ? kSharedFlag : 0);
  append<std::uint16_t>(out, frames.payloads.size());
  append<std::uint32_t>(out, frames.first);
  append<std::uint64_t>(out, frames.stream);
  append<std::uint32_t>(out, frames.period.count());
  for (const std::string_view payload : frames.payloads) {
    append<std::uint32_t>(out, payload.size());
    out.append(payload);
  }
  return out;
}

bool decode_frames(std::string_view binary, Frames& frames) {
  if (binary.size() < kHeaderBytes) return false;
  const auto kind = take<std::uint8_t>(binary);
  if (kind != kFramesKind && kind != kLeadInKind) return false;
  frames.lead_in = kind == kLeadInKind;
  frames.shared = (take<std::uint8_t>(binary) & kSharedFlag) != 0;
  const auto count = take<std::uint16_t>(binary);
  frames.first = take<std::uint32_t>(binary);
  frames.stream = take<std::uint64_t>(binary);
  frames.period = Duration(take<std::uint32_t>(binary));
  if (count > std::numeric_limits<Frame>::max() - frames.first) return false;
  frames.payloads.clear();
  while (frames.payloads.size() < count) {
    if (binary.size() < kLengthBytes) return false;
    const auto length = take<std::uint32_t>(binary);
    if (binary.size() < length) return false;
    frames.payloads.push_back(binary.substr(0, length));
    binary.remove_prefix(length);
  }
  return binary.empty();
}

}  // namespace convoy::wire
