#include "adapters/ingest/text.h"

#include <fmt/format.h>
#include <unicode/locid.h>
#include <unicode/ucnv.h>

#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <boost/regex.hpp>

#include "base/core/file.h"

namespace convoy::media {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxCourseBytes = 128;
constexpr std::size_t kMaxLanguageBytes = 35;

std::string valid_part(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char>(text.begin(), text.end(), boost::locale::conv::skip);
}

std::string checked_line(std::string text, std::string_view name, std::size_t max_bytes) {
  boost::trim(text);
  if (text.size() > max_bytes || !is_utf8(text) || std::ranges::any_of(text, boost::is_cntrl())) {
    throw std::runtime_error(
        fmt::format("a {} is one line of UTF-8, of at most {} bytes", name, max_bytes));
  }
  return text;
}

}  // namespace

bool is_utf8(std::string_view text) { return valid_part(text).size() == text.size(); }

std::string read_text(const fs::path& file, std::size_t max_bytes, const std::string& encoding) {
  if (!fs::is_regular_file(file)) throw std::runtime_error("it is not a file");
  if (fs::file_size(file) > max_bytes) {
    throw std::runtime_error(fmt::format("it is over {} MiB", max_bytes >> 20));
  }
  std::string text = read_file(file);
  UErrorCode status = U_ZERO_ERROR;
  std::int32_t mark = 0;
  const auto size = static_cast<std::int32_t>(text.size());
  const char* marked = ucnv_detectUnicodeSignature(text.data(), size, &mark, &status);
  text.erase(0, mark);
  const char* name = marked != nullptr ? marked : encoding.c_str();
  if (ucnv_compareNames(name, "UTF-8") != 0) {
    const icu::UnicodeString decoded(text.data(), size - mark, name);
    if (decoded.isBogus()) {
      // Debian 12's libfmt cannot quote a C string.
      throw std::runtime_error(fmt::format("there is no encoding {:?}", std::string_view(name)));
    }
    text.clear();
    decoded.toUTF8String(text);
  }
  text = boost::regex_replace(text, boost::regex("\r++\n?"), [](const boost::smatch& ends) {
    return std::string(*std::prev(ends[0].second) == '\n' ? 1 : ends.length(), '\n');
  });
  std::vector<std::string> lines;
  boost::split(lines, text, boost::is_any_of("\n"));
  for (std::size_t line = 0; line < lines.size(); ++line) {
    if (is_utf8(lines[line]) && lines[line].find('\0') == std::string::npos) continue;
    // UTF-16 with no mark has one at each line's end, and never three in a row.
    if (const auto zeros = std::ranges::count(text, '\0');
        zeros != 0 &&
        (zeros + 1 < std::ssize(lines) || boost::contains(text, std::string(3, '\0')))) {
      throw std::runtime_error(
          fmt::format("line {} is not text: the file is of another kind, or damaged", line + 1));
    }
    throw NotUtf8(fmt::format("line {} is not UTF-8; save the file as UTF-8", line + 1));
  }
  return text;
}

std::string checked_title(std::string title) {
  title = checked_line(std::move(title), "title", kMaxTitleBytes);
  if (title.empty()) throw std::runtime_error("a title cannot be empty");
  return title;
}

std::string checked_course(std::string course) {
  return checked_line(std::move(course), "course", kMaxCourseBytes);
}

std::string checked_language(const std::string& tag) {
  static const boost::regex form("[A-Za-z]{2,3}(([-_]u)?[-_][A-Za-z0-9]{2,8})*");
  UErrorCode status = U_ZERO_ERROR;
  const auto is_tag = [](const std::string& text) {
    return text.size() <= kMaxLanguageBytes && boost::regex_match(text, form);
  };
  if (is_tag(tag)) {
    auto usual = icu::Locale::createCanonical(tag.c_str()).toLanguageTag<std::string>(status);
    if (U_SUCCESS(status) && is_tag(usual)) return usual;
  }
  throw std::runtime_error(
      fmt::format("a language is a tag such as en or pt-BR, not {:?}", valid_part(tag)));
}

std::string as_title(std::string_view text) {
  std::string title = valid_part(text.substr(0, kMaxTitleBytes));
  std::ranges::replace_if(title, boost::is_cntrl(), ' ');
  return boost::trim_copy(title);
}

std::string title_for(const fs::path& file) {
  const std::string title = as_title(file.stem().string());
  return title.empty() ? "Untitled" : title;
}

}  // namespace convoy::media
