#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/core/types.h"

namespace convoy {

// What a viewer's verified token allows.
struct Grant {
  StudentId student;
  std::optional<std::vector<LectureId>> lectures;  // Absent means all.
  std::vector<std::string> courses;                // Their lectures are allowed too.
  bool preview = false;  // A teacher's: the allowed lectures are open before their release.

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

}  // namespace convoy
