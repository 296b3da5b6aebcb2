#pragma once

#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace convoy::search {

// A sought word of this many letters also finds the longer words that begin with it.
inline constexpr std::size_t kShortestPrefix = 4;
// The index cannot tell apart words that differ only after so many letters.
inline constexpr std::size_t kLongestTerm = 12;

// Turns text into terms: its words in their `media::search_form`. In a script that
// is written without spaces, each character is a term. For one thread.
class Terms {
 public:
  // One space stands before and after each. A word with apostrophes also gives its parts, and a
  // compound such as e-mail or 1,000 also its whole. Other punctuation is a term that no query has.
  std::string of(std::string_view text);

 private:
  // ICU takes microseconds for a word, and speech repeats few words often.
  std::unordered_map<std::string, std::string> known_;
};

// What the index holds of these terms.
std::string index_form(std::string_view terms);

// One word of a query. In a script without spaces, it is a row of terms. Each part of a
// compound is one, and the whole compound stands in for it.
class Sought {
 public:
  // Its different words, the longest first.
  static std::vector<Sought> in(std::string_view query);

  bool is_in(std::string_view terms) const;
  // If it begins in one cue's terms and ends in a later one's, how many of the `next` it takes.
  // Otherwise 0.
  std::size_t runs_into(std::string_view terms, std::span<const std::string_view> next) const;
  // In the query language of SQLite's FTS5. It may match more than is_in() does.
  std::string pattern() const;

 private:
  Sought(const std::string& terms, const std::string& compound);

  std::string spaced_;    // As it stands among terms.
  std::string compound_;  // Likewise, or empty.
};

}  // namespace convoy::search
