#include "roles/edge/admission/passes.h"

#include <fmt/format.h>

#include <charconv>
#include <numeric>

namespace convoy {
namespace {

// An edge notes how far a viewer has come once a second, and two edges' clocks differ a little.
constexpr Duration kSlack = 3s;
constexpr SpeedPercent kFastest = kSpeeds.back() + kSpeeds.back() / 20;

bool equal_in_constant_time(std::string_view left, std::string_view right) {
  return left.size() == right.size() && std::inner_product(left.begin(), left.end(), right.begin(),
                                                           0, std::bit_or{}, std::bit_xor{}) == 0;
}

template <typename Number>
Number take_number(std::string_view& text) {
  Number number = 0;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), number).ptr;
  text.remove_prefix(std::min<std::size_t>(end - text.data() + 1, text.size()));
  return number;
}

}  // namespace

bool Pass::covers(Duration clock, Frame frame) const {
  return frame >= from &&
         frame - std::min(frame, reached) <= frames_in(clock - issued + kSlack, kFastest);
}

void Pass::stretch_to(Frame frame) {
  from = std::min(from, frame);
  reached = std::max(reached, frame);
}

std::string Passes::write(const Pass& pass, const StudentId& student, LectureId lecture) const {
  if (!sign_) return {};
  const std::string facts =
      fmt::format("{}.{}.{}.{}.", pass.since / 1ms, pass.from, pass.reached, pass.issued / 1ms);
  return facts + sign_(fmt::format("{}{}.{}", facts, lecture, student));
}

std::optional<Pass> Passes::read(Duration clock, std::string_view text, const StudentId& student,
                                 LectureId lecture) const {
  if (!sign_ || text.empty()) return std::nullopt;
  std::string_view rest = text;
  const auto take_time = [&rest] {
    return std::min(take_number<std::uint64_t>(rest), std::uint64_t{1} << 50) * Duration(1ms);
  };
  const Pass pass{take_time(), take_number<Frame>(rest), take_number<Frame>(rest), take_time()};
  const bool good = equal_in_constant_time(text, write(pass, student, lecture)) &&
                    abs(clock - pass.issued) <= Pass::kLifetime;
  return good ? std::optional(pass) : std::nullopt;
}

}  // namespace convoy
