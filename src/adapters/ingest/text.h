#pragma once

#include <filesystem>
#include <stdexcept>
#include <string>
#include <vector>

namespace convoy::media {

inline constexpr std::size_t kMaxTitleBytes = 300;

bool is_utf8(std::string_view text);

class NotUtf8 : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A file's text as UTF-8, with every line ended by \n. It is in `encoding` unless it begins with
// a byte order mark. Throws if it is too long, or at the first line that is not in that encoding.
std::string read_text(const std::filesystem::path& file, std::size_t max_bytes,
                      const std::string& encoding = "UTF-8");

// Each returns the text as it is stored, or throws with the rule that it breaks.
std::string checked_title(std::string title);
std::string checked_course(std::string course);
std::string checked_language(const std::string& tag);

// As much of any bytes as a title can hold.
std::string as_title(std::string_view text);
// From a file's name, which may hold anything.
std::string title_for(const std::filesystem::path& file);

}  // namespace convoy::media
