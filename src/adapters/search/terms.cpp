#include "adapters/search/terms.h"

#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <cstring>
#include <deque>
#include <set>
#include <sstream>
#include <utility>

#include "adapters/media/search.h"

namespace convoy::search {
namespace {

constexpr std::size_t kMostKnown = 200'000;
constexpr std::size_t kLongestKnownBytes = 64;
constexpr std::array<std::size_t, 2> kIndexedRows{3, 2};
// No script before it in Unicode is written without spaces.
constexpr unsigned char kFirstByteOfThai = 0xE0;

bool stands_alone(UChar32 letter) {
  const auto breaks = u_getIntPropertyValue(letter, UCHAR_LINE_BREAK);
  return breaks == U_LB_IDEOGRAPHIC || breaks == U_LB_CONDITIONAL_JAPANESE_STARTER ||
         breaks == U_LB_COMPLEX_CONTEXT;
}

// With a space after each.
std::string terms_in(std::string_view word) {
  const auto form = icu::UnicodeString::fromUTF8(media::search_form(word));
  icu::UnicodeString terms;
  bool begun = false;
  const auto end_term = [&] {
    if (std::exchange(begun, false)) terms.append(u' ');
  };
  for (int at = 0; at < form.length(); at = form.moveIndex32(at, 1)) {
    const UChar32 letter = form.char32At(at);
    const bool of_a_word = (U_GET_GC_MASK(letter) & (U_GC_L_MASK | U_GC_N_MASK | U_GC_M_MASK)) != 0;
    if (!of_a_word || stands_alone(letter)) end_term();
    if (of_a_word) terms.append(letter);
    begun = of_a_word;
    if (stands_alone(letter)) end_term();
  }
  std::string text;
  return terms.toUTF8String(text);
}

std::string terms_and_parts_in(const std::string& word) {
  std::string parts = word;
  for (const char* apostrophe : {"'", "’"}) boost::replace_all(parts, apostrophe, " ");
  return terms_in(parts == word ? word : word + ' ' + parts);
}

bool begins_letter(char byte) { return (static_cast<unsigned char>(byte) & 0xC0) != 0x80; }

std::size_t letters_in(std::string_view term) { return std::ranges::count_if(term, begins_letter); }

bool stands_alone(std::string_view term) {
  return !term.empty() && static_cast<unsigned char>(term[0]) >= kFirstByteOfThai &&
         stands_alone(icu::UnicodeString::fromUTF8(term).char32At(0));
}

std::string shortened(std::string_view terms) {
  std::string kept;
  for (std::size_t letters = 0; const char byte : terms) {
    if (begins_letter(byte)) letters = byte == ' ' ? 0 : letters + 1;
    if (letters <= kLongestTerm) kept += byte;
  }
  return kept;
}

// Each `length` neighbours that stand alone, as one term. Single characters are too common to go
// by, and in Thai so are pairs.
std::set<std::string> rows_in(std::string_view terms, std::size_t length) {
  std::set<std::string> rows;
  for (std::deque<std::string> row; !terms.empty();) {
    const std::string_view term = terms.substr(0, terms.find(' '));
    terms.remove_prefix(std::min(term.size() + 1, terms.size()));
    if (term.empty()) continue;
    stands_alone(term) ? void(row.emplace_back(term)) : row.clear();
    if (row.size() < length) continue;
    rows.insert(boost::join(row, ""));
    row.pop_front();
  }
  return rows;
}

}  // namespace

std::string Terms::of(std::string_view text) {
  if (known_.size() > kMostKnown) known_.clear();
  std::string terms = " ";
  while (!text.empty()) {
    const std::string word(text.substr(0, text.find(' ')));
    text.remove_prefix(std::min(word.size() + 1, text.size()));
    if (const auto known = known_.find(word); known != known_.end()) {
      terms += known->second;
    } else if (word.size() > kLongestKnownBytes) {
      terms += terms_and_parts_in(word);
    } else {
      terms += known_[word] = terms_and_parts_in(word);
    }
  }
  return terms;
}

std::string index_form(std::string_view terms) {
  std::string form = shortened(terms);
  for (const std::size_t length : kIndexedRows) {
    for (const std::string& row : rows_in(terms, length)) form += ' ' + row;
  }
  return form;
}

Sought::Sought(const std::string& terms)
    : prefix_(!stands_alone(terms) && letters_in(terms) >= kShortestPrefix),
      spaced_(' ' + terms + (prefix_ ? "" : " ")) {}

std::vector<Sought> Sought::in(std::string_view query) {
  std::set<std::string> different;
  std::istringstream words(media::search_form(query));
  for (std::string word; words >> word;) {
    std::vector<std::string> parts;
    std::istringstream terms(terms_in(word));
    for (std::string term; terms >> term;) {
      if (!parts.empty() && stands_alone(parts.back()) && stands_alone(term)) {
        parts.back() += ' ' + term;
      } else {
        parts.push_back(term);
      }
    }
    different.insert(parts.begin(), parts.end());
  }
  std::vector<Sought> all;
  all.reserve(different.size());
  for (const std::string& terms : different) all.push_back(Sought(terms));
  std::ranges::sort(all, std::greater(), [](const Sought& word) { return word.spaced_.size(); });
  return all;
}

bool Sought::is_in(std::string_view terms) const {
  return ::memmem(terms.data(), terms.size(), spaced_.data(), spaced_.size()) != nullptr;
}

std::size_t Sought::runs_into(std::string_view terms,
                              std::span<const std::string_view> next) const {
  if (!stands_alone(std::string_view(spaced_).substr(1))) return 0;
  // Neither side of the cue's end is long enough to hold it alone.
  const std::size_t reach = spaced_.size() - 1;
  std::string around(terms.substr(terms.size() - std::min(reach, terms.size())));
  const std::size_t longest = around.size() + reach - 1;
  for (std::size_t taken = 0; taken < next.size() && around.size() < longest;) {
    around += next[taken++].substr(1, longest - around.size());
    if (is_in(around)) return taken;
  }
  return 0;
}

std::string Sought::pattern() const {
  for (const std::size_t length : kIndexedRows) {
    if (const auto rows = rows_in(spaced_, length); !rows.empty())
      return '"' + boost::join(rows, "\" \"") + "\" ";
  }
  const std::string term = boost::trim_copy_if(shortened(spaced_), boost::is_any_of(" "));
  return '"' + term + (prefix_ && letters_in(term) < kLongestTerm ? "\"* " : "\" ");
}

}  // namespace convoy::search
