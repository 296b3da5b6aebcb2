#include "adapters/search/terms.h"

#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cstring>
#include <set>
#include <sstream>
#include <utility>

#include "adapters/media/search.h"

namespace convoy::search {
namespace {

constexpr std::size_t kMostKnown = 200'000;
constexpr std::size_t kLongestKnownBytes = 64;
// Before each character of a script without spaces. The index takes it for a word's end.
constexpr char kUnspacedMark = '-';

bool is_unspaced(UChar32 letter) {
  const auto breaks = u_getIntPropertyValue(letter, UCHAR_LINE_BREAK);
  return breaks == U_LB_IDEOGRAPHIC || breaks == U_LB_CONDITIONAL_JAPANESE_STARTER ||
         breaks == U_LB_COMPLEX_CONTEXT;
}

// With a space after each.
std::string terms_in(std::string_view word) {
  const auto form = icu::UnicodeString::fromUTF8(media::search_form(word));
  icu::UnicodeString terms;
  enum class Kind : std::uint8_t { kNone, kSpaced, kUnspaced } last = Kind::kNone;
  for (int at = 0; at < form.length(); at = form.moveIndex32(at, 1)) {
    const UChar32 letter = form.char32At(at);
    Kind kind = Kind::kNone;
    if ((U_GET_GC_MASK(letter) & (U_GC_L_MASK | U_GC_N_MASK | U_GC_M_MASK)) != 0)
      kind = is_unspaced(letter) ? Kind::kUnspaced : Kind::kSpaced;
    if (last != Kind::kNone && kind != last) terms.append(u' ');
    if (kind == Kind::kUnspaced) terms.append(UChar32{kUnspacedMark});
    if (kind != Kind::kNone) terms.append(letter);
    last = kind;
  }
  if (last != Kind::kNone) terms.append(u' ');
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

std::string shortened(std::string_view terms) {
  std::string kept;
  for (std::size_t letters = 0; const char byte : terms) {
    if (begins_letter(byte)) letters = byte == ' ' || byte == kUnspacedMark ? 0 : letters + 1;
    if (letters <= kLongestTerm) kept += byte;
  }
  return kept;
}

Sought::Sought(const std::string& term) {
  const bool unspaced = term.starts_with(kUnspacedMark);
  const bool prefix = !unspaced && letters_in(term) >= kShortestPrefix;
  among_terms_ = unspaced ? term : ' ' + term + (prefix ? "" : " ");
  std::istringstream parts(shortened(term));
  for (std::string part; std::getline(parts, part, kUnspacedMark);) {
    if (!part.empty())
      pattern_ += '"' + part + (prefix && letters_in(part) < kLongestTerm ? "\"* " : "\" ");
  }
}

std::vector<Sought> Sought::in(std::string_view query) {
  std::vector<Sought> all;
  std::set<std::string> seen;
  std::istringstream words(terms_in(query));
  for (std::string term; words >> term;) {
    if (seen.insert(term).second) all.push_back(Sought(term));
  }
  std::ranges::sort(all, std::greater(),
                    [](const Sought& word) { return word.among_terms_.size(); });
  return all;
}

bool Sought::is_in(std::string_view terms) const {
  return ::memmem(terms.data(), terms.size(), among_terms_.data(), among_terms_.size()) != nullptr;
}

}  // namespace convoy::search
