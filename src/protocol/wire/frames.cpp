#include <limits>

#include "base/core/invariant.h"
#include "base/core/little_endian.h"
#include "protocol/wire/viewer_messages.h"

namespace convoy::wire {
namespace {

using little_endian::put;
using little_endian::take;

constexpr std::uint8_t kFramesKind = 1;
constexpr std::uint8_t kLeadInKind = 2;
constexpr std::uint8_t kSharedFlag = 1;
constexpr std::uint8_t kStampFlag = 2;
constexpr std::uint8_t kApartFlag = 4;
constexpr std::uint8_t kRepairFlag = 8;
constexpr int kRenditionShift = 4;
constexpr std::size_t kHeaderBytes = 20;
constexpr std::size_t kLengthBytes = 4;

template <typename Payloads>
Parcel pack(const BasicFrames<Payloads>& frames, bool with_stamp) {
  const bool stamped = with_stamp && frames.stamp;
  invariant(frames.payloads.size() <= std::numeric_limits<std::uint16_t>::max(),
            "a message's count of frames fits 16 bits");
  std::size_t copied = kHeaderBytes + sizeof(Stamp);
  for (const auto& payload : frames.payloads) {
    copied += kLengthBytes + (payload.size() < kLeastBytesUncopied ? payload.size() : 0);
  }
  std::string out;
  out.reserve(copied);
  put<std::uint8_t>(out, frames.lead_in ? kLeadInKind : kFramesKind);
  put<std::uint8_t>(out, (frames.shared ? kSharedFlag : 0) | (stamped ? kStampFlag : 0) |
                             (stamped && frames.apart ? kApartFlag : 0) |
                             frames.rendition << kRenditionShift);
  put<std::uint16_t>(out, frames.payloads.size());
  put<std::uint32_t>(out, frames.first);
  put<std::uint64_t>(out, frames.stream);
  put<std::uint32_t>(out, frames.period.count());
  if (stamped) put<Stamp>(out, *frames.stamp);
  Parcel parcel(std::move(out));
  for (const auto& payload : frames.payloads) {
    std::string length;
    put<std::uint32_t>(length, payload.size());
    parcel.append(length);
    parcel.append(payload);
  }
  return parcel;
}

}  // namespace

std::string as_repair(std::string binary) {
  binary.at(1) = static_cast<char>(binary.at(1) | kRepairFlag);
  return binary;
}

bool is_repair(std::string_view binary) {
  return binary.size() >= kHeaderBytes && (binary[1] & kRepairFlag) != 0;
}

std::string encode(const Frames& frames, bool with_stamp) {
  return pack(frames, with_stamp).joined();
}

Bytes encode(const OutgoingFrames& frames, bool with_stamp) {
  return std::make_shared<const Parcel>(pack(frames, with_stamp));
}

bool decode_frames(std::string_view binary, Frames& frames) {
  if (binary.size() < kHeaderBytes) return false;
  const auto kind = take<std::uint8_t>(binary);
  if (kind != kFramesKind && kind != kLeadInKind) return false;
  frames.lead_in = kind == kLeadInKind;
  const auto flags = take<std::uint8_t>(binary);
  frames.shared = (flags & kSharedFlag) != 0;
  frames.rendition = flags >> kRenditionShift;
  const auto count = take<std::uint16_t>(binary);
  frames.first = take<std::uint32_t>(binary);
  frames.stream = take<std::uint64_t>(binary);
  frames.period = Duration(take<std::uint32_t>(binary));
  frames.apart = (flags & kApartFlag) != 0;
  frames.stamp.reset();
  if ((flags & kStampFlag) != 0) {
    if (binary.size() < sizeof(Stamp)) return false;
    frames.stamp = take<Stamp>(binary);
  }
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
