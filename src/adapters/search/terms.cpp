#include "adapters/search/terms.h"

#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <set>
#include <sstream>
#include <utility>

#include "adapters/media/search.h"

namespace convoy::search {
namespace {

constexpr std::size_t kMostKnown = 200'000;
constexpr std::size_t kLongestKnownBytes = 64;
constexpr std::size_t kMostSought = 12;

bool stands_alone(UChar32 letter) {
  const auto breaks = u_getIntPropertyValue(letter, UCHAR_LINE_BREAK);
  return breaks == U_LB_IDEOGRAPHIC || breaks == U_LB_CONDITIONAL_JAPANESE_STARTER ||
         breaks == U_LB_COMPLEX_CONTEXT;
}

// With a space after each.
std::string terms_in(std::string_view word) {
  const auto form = icu::UnicodeString::fromUTF8(media::search_form(word));
  icu::UnicodeString terms;
  std::size_t letters = 0;
  const auto end_term = [&] {
    if (std::exchange(letters, 0) > 0) terms.append(u' ');
  };
  for (int at = 0; at < form.length(); at = form.moveIndex32(at, 1)) {
    const UChar32 letter = form.char32At(at);
    const bool of_a_word = (U_GET_GC_MASK(letter) & (U_GC_L_MASK | U_GC_N_MASK | U_GC_M_MASK)) != 0;
    if (!of_a_word || stands_alone(letter)) end_term();
    if (of_a_word && ++letters <= kLongestTerm) terms.append(letter);
    if (stands_alone(letter)) end_term();
  }
  std::string text;
  return terms.toUTF8String(text);
}

bool is_prefix(const std::string& term) {
  const std::size_t letters = icu::UnicodeString::fromUTF8(term).countChar32();
  return letters >= kShortestPrefix && letters < kLongestTerm;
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
      terms += terms_in(word);
    } else {
      terms += known_[word] = terms_in(word);
    }
  }
  return terms;
}

Sought::Sought(std::string term) : term_(std::move(term)), prefix_(is_prefix(term_)) {}

std::vector<Sought> Sought::among(const std::string& terms) {
  std::vector<Sought> all;
  std::set<std::string> seen;
  std::istringstream words(terms);
  for (std::string term; all.size() < kMostSought && words >> term;) {
    if (seen.insert(term).second) all.push_back(Sought(term));
  }
  return all;
}

bool Sought::is_in(const std::string& terms) const {
  return terms.find(' ' + term_ + (prefix_ ? "" : " ")) != std::string::npos;
}

std::string Sought::pattern() const { return '"' + term_ + (prefix_ ? "\"* " : "\" "); }

}  // namespace convoy::search
