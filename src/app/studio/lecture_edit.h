#pragma once

#include <nlohmann/json.hpp>

#include "adapters/media/lecture.h"

// What a teacher may do to a lecture. No I/O. Every function throws Refusal.

namespace convoy::studio {

inline constexpr std::int64_t kSecondsToUndo = std::chrono::seconds(std::chrono::weeks(1)).count();
// In place of the time of a removal, once the sweep has found its week to be over.
inline constexpr std::int64_t kBeyondUndo = 1;

// "now", "never", or a time with its zone.
std::int64_t read_release(const std::string& text);

// A lecture of other courses is refused as if it did not exist.
void require_listed(const media::Lecture& lecture, const std::string& course);
void require_owned(const media::Lecture& lecture, const std::string& course);

// What is absent stays as it is.
struct LectureEdit {
  static LectureEdit read(const nlohmann::json& fields);

  // For each of its courses.
  std::optional<std::int64_t> release;
  std::optional<double> order;
  bool unlink = false;

  // For its owner alone.
  std::optional<std::string> title;
  std::optional<std::vector<media::Chapter>> chapters;
  std::optional<bool> downloads;
  std::optional<media::Trim> trim;  // Empty for none. Its start moves on to a key frame.
  std::optional<bool> removed;

  // Whether it can shut a student out.
  bool may_close() const {
    return release.value_or(0) != 0 || unlink || trim || removed || downloads == false;
  }
  // `now` is in seconds since 1970.
  void apply(media::Lecture& lecture, const std::string& course, std::int64_t now) const;
};

}  // namespace convoy::studio
