#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/core/library.h"
#include "base/core/time.h"

namespace convoy {

// What a token rests on, so that it can be withdrawn after it was verified.
struct Proof {
  std::uint64_t key = 0;  // Names the key within this process.
  std::uint64_t student = 0;
  std::uint64_t link = 0;       // 0 if it is no link.
  std::uint64_t issued_us = 0;  // Since 1970. 0 if it does not say.
  std::uint64_t expiry_s = 0;
};

// What a viewer's verified token allows.
struct Grant {
  StudentId student;
  std::optional<std::vector<LectureId>> lectures;  // Absent means all.
  std::vector<std::string> courses;                // Their lectures are allowed too.
  bool preview = false;  // A teacher's: the allowed lectures are open before their release.
  bool teacher = false;  // It may add and change the lectures of its courses.
  bool made_up = false;  // A load test's student, who is in no teacher's figures.
  Proof proof;
  std::string zone;       // The one whose networks list the bearer's address, if any.
  Time expires = kNever;  // On the edge's monotonic clock, once it has a connection.

  bool names(LectureId lecture) const {
    return !lectures || std::ranges::count(*lectures, lecture) != 0;
  }
  bool allows(LectureId lecture, const std::vector<std::string>& its_courses) const {
    return names(lecture) || std::ranges::find_first_of(courses, its_courses) != courses.end();
  }
  // Whether a lecture that it allows has been released to its bearer. For one who is in some of its
  // courses only those count, even if the token also names it.
  bool finds_open(LectureId lecture, const LectureInfo& info) const {
    const auto has_it = [&](const std::string& course) {
      return std::ranges::count(info.courses, course) != 0;
    };
    const auto open_in = [&](const std::string& course) {
      return has_it(course) && std::ranges::count(info.closed_courses, course) == 0;
    };
    const bool by_name = names(lecture) && std::ranges::none_of(courses, has_it);
    return preview || (info.released && (by_name || std::ranges::any_of(courses, open_in)));
  }
  bool teaches(const std::string& course) const {
    return teacher && std::ranges::count(courses, course) != 0;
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
