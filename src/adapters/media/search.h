#pragma once

#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "adapters/media/lecture.h"

namespace convoy::media {

// Text without what a search ignores: case, accents, Unicode form and punctuation. One space stands
// before and after each word.
std::string search_form(std::string_view text);

// Matches a lecture whose title and courses hold each of the query's words, in any order, also
// inside a longer word.
class Query {
 public:
  // The best first.
  enum class Match : std::uint8_t { kTitle, kTitleStart, kPhrase, kWords, kParts, kNone };
  // In search form.
  struct Text {
    std::string title;
    std::string with_courses;
    std::string joined;               // The words that punctuation divides, each in one piece.
    std::size_t joined_of_title = 0;  // So many bytes of that.
  };

  enum class In : std::uint8_t { kTitleAndCourses, kTitleAlone };

  explicit Query(std::string_view text, In in = In::kTitleAndCourses);
  bool empty() const { return words_.empty(); }
  Match match(const Text& text) const;

 private:
  bool in_courses_;
  std::string phrase_;
  std::vector<std::string> words_;
};

// Remembers the search form of each lecture's title and courses. For one thread.
class SearchForms {
 public:
  // All match an empty query equally.
  Query::Match match(const Query& query, const Lecture& lecture);

 private:
  struct Entry {
    std::string title;
    std::vector<std::string> courses;
    Query::Text text;
  };

  std::string form_of(const std::string& text, std::string& joined);

  std::unordered_map<LectureId, Entry> entries_;
  std::unordered_map<std::string, std::string> words_;
};

}  // namespace convoy::media
