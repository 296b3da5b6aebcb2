#pragma once

#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace convoy::search {

// A sought word of this many letters also finds the longer words that begin with it.
inline constexpr std::size_t kShortestPrefix = 4;
// Words that differ only after so many letters are one term.
inline constexpr std::size_t kLongestTerm = 12;

// Turns text into what the index holds: its words in their `media::search_form`. In a script that
// is written without spaces, each character is a word. For one thread.
class Terms {
 public:
  // One space stands before and after each.
  std::string of(std::string_view text);

 private:
  // ICU takes microseconds for a word, and speech repeats few words often.
  std::unordered_map<std::string, std::string> known_;
};

// One word of a query.
class Sought {
 public:
  // The different words among these terms, up to a limit.
  static std::vector<Sought> among(const std::string& terms);

  bool is_in(const std::string& terms) const;
  // In the query language of SQLite's FTS5.
  std::string pattern() const;

 private:
  explicit Sought(std::string term);

  std::string term_;
  bool prefix_;
};

}  // namespace convoy::search
