#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/core/types.h"

namespace convoy {

// What a token rests on, so that it can be withdrawn after it was verified.
struct Proof {
  std::uint64_t key = 0;  // Names the key within this process.
  std::uint64_t student = 0;
  std::uint64_t link = 0;       // 0 if it cannot be used as a link.
  std::uint64_t issued_us = 0;  // Since 1970. 0 if it does not say.
  std::uint64_t expiry_s = 0;
};

// What a viewer's verified token allows.
struct Grant {
  StudentId student;
  std::optional<std::vector<LectureId>> lectures;  // Absent means all.
  std::vector<std::string> courses;                // Their lectures are allowed too.
  bool preview = false;  // A teacher's: the allowed lectures are open before their release.
  Proof proof;

  bool allows(LectureId lecture, const std::vector<std::string>& its_courses) const {
    return !lectures || std::ranges::find(*lectures, lecture) != lectures->end() ||
           std::ranges::find_first_of(courses, its_courses) != courses.end();
  }
};

// Why a token is refused. `code` is for programs and metrics, and `message` for its bearer.
struct TokenFault {
  std::string_view code;
  std::string_view message;
  bool operator==(const TokenFault&) const = default;
};

using TokenVerdict = std::variant<Grant, TokenFault>;
// Why a grant no longer holds, if it does not.
using Withdrawal = std::function<std::optional<TokenFault>(const Grant&)>;

}  // namespace convoy
