#include "tools/check/order_checker.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "base/core/synthetic_library.h"

namespace convoy::check {
namespace {

// Written from docs/protocol.md, apart from the servers' code, so that they cannot share a mistake.
constexpr std::uint32_t kWordStep = 0xC2B2AE3D;

constexpr std::uint32_t base_of(LectureId lecture, Frame frame) {
  return lecture * 0x9E3779B1U + frame * 0x85EBCA77U;
}

std::uint32_t word_at(std::string_view payload, std::size_t index) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(payload.data()) +
                                        4 * index);
}

bool is_payload_of(LectureId lecture, Frame frame, std::string_view payload, std::size_t bytes) {
  const std::size_t words = std::max<std::size_t>(bytes / 4, 2);
  if (payload.size() != 4 * words) return false;
  std::uint32_t difference = (word_at(payload, 0) ^ lecture) | (word_at(payload, 1) ^ frame);
  const auto compare = [&, base = base_of(lecture, frame)](std::size_t first, std::size_t count) {
    std::uint32_t expected = base + static_cast<std::uint32_t>(first) * kWordStep;
    for (std::size_t index = 0; index < count; ++index, expected += kWordStep) {
      difference |= word_at(payload, first + index) ^ expected;
    }
  };
  // The compiler uses vector instructions for a fixed count. This one fits the usual frame.
  constexpr std::size_t kBlock = 28;
  std::size_t word = 2;
  for (; word + kBlock <= words; word += kBlock) compare(word, kBlock);
  compare(word, words - word);
  return difference == 0;
}

std::uint32_t digest_from(std::uint32_t base, std::size_t bytes, std::uint32_t last_word) {
  return base + static_cast<std::uint32_t>(bytes) * kWordStep + last_word * 0x27D4EB2FU;
}

std::uint32_t synthetic_digest(LectureId lecture, Frame frame, std::size_t bytes) {
  const auto words = static_cast<std::uint32_t>(std::max<std::size_t>(bytes / 4, 2));
  const std::uint32_t base = base_of(lecture, frame);
  return digest_from(base, 4 * words, words == 2 ? frame : base + (words - 1) * kWordStep);
}

bool is_right(Witness& witness, Place place, Frame frame, std::string_view payload) {
  const LectureId lecture = witness.lecture;
  const bool synthetic = lecture < kSyntheticLectures;
  std::uint32_t digest = 0;
  if (place == Place::kScreen && payload.size() == sizeof digest) {
    std::memcpy(&digest, payload.data(), sizeof digest);
    return synthetic ? digest == synthetic_digest(lecture, frame, witness.rules.frame_bytes)
                     : witness.findings.ingested.has_digest(lecture, frame, digest);
  }
  return synthetic ? is_payload_of(lecture, frame, payload, witness.rules.frame_bytes)
                   : witness.findings.ingested.note(lecture, frame, payload);
}

}  // namespace

std::uint32_t payload_digest(std::string_view payload) {
  if (payload.size() < 8) return ~0U;
  return digest_from(base_of(word_at(payload, 0), word_at(payload, 1)), payload.size(),
                     word_at(payload.substr(payload.size() - 4), 0));
}

void OrderChecker::on_frame(Duration time, Frame frame, std::string_view payload) {
  if (next_ && frame != *next_) {
    witness_.violation(
        Promise::kOrder, time,
        fmt::format("frame {} {}, where {} was due", frame, name_of(place_), *next_));
  } else if (!is_right(witness_, place_, frame, payload)) {
    witness_.violation(Promise::kOrder, time,
                       fmt::format("frame {} has the wrong content {}", frame, name_of(place_)));
  }
  next_ = frame + 1;
}

}  // namespace convoy::check
