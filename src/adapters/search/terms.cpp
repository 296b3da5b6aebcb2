#include "adapters/search/terms.h"

#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <cstring>
#include <deque>
#include <set>
#include <utility>

#include "adapters/media/search.h"

namespace convoy::search {
namespace {

constexpr std::size_t kMostKnown = 200'000;
constexpr std::size_t kLongestKnownBytes = 64;
constexpr std::array<std::size_t, 2> kIndexedRows{3, 2};
// No script before it in Unicode is written without spaces.
constexpr unsigned char kFirstByteOfThai = 0xE0;

// Symbols, which `media::search_form` keeps. The first is a term too, which no query has.
constexpr char kDivider = '|';
constexpr char kJoiner = '=';

bool stands_alone(UChar32 letter) {
  const auto breaks = u_getIntPropertyValue(letter, UCHAR_LINE_BREAK);
  return breaks == U_LB_IDEOGRAPHIC || breaks == U_LB_CONDITIONAL_JAPANESE_STARTER ||
         breaks == U_LB_COMPLEX_CONTEXT;
}

bool begins_letter(char byte) { return (static_cast<unsigned char>(byte) & 0xC0) != 0x80; }

std::size_t letters_in(std::string_view term) { return std::ranges::count_if(term, begins_letter); }

bool stands_alone(std::string_view term) {
  return !term.empty() && static_cast<unsigned char>(term[0]) >= kFirstByteOfThai &&
         stands_alone(icu::UnicodeString::fromUTF8(term).char32At(0));
}

bool is_of_a_word(UChar32 letter) {
  return (U_GET_GC_MASK(letter) & (U_GC_L_MASK | U_GC_N_MASK | U_GC_M_MASK)) != 0;
}

// As in e-mail or 1,000, and not in 10-20 or 1.5.
bool joins(const icu::UnicodeString& text, int at) {
  if (at == 0 || at + 1 == text.length()) return false;
  for (const UChar32 beside : {text.char32At(at - 1), text.char32At(at + 1)}) {
    if (!is_of_a_word(beside) || stands_alone(beside)) return false;
  }
  const auto digit = [&](int offset) { return u_isdigit(text.charAt(at + offset)) != 0; };
  const char16_t mark = text.charAt(at);
  if (mark == u'-' || mark == u'\u2010' || mark == u'\u2011') return !digit(-1) || !digit(1);
  return (mark == u',' || mark == u'.') && digit(-1) && digit(1) && digit(2) && digit(3) &&
         !digit(4);
}

// Its search form, with each mark of punctuation as a divider or a joiner.
icu::UnicodeString marked_form(std::string_view words) {
  const auto text = icu::UnicodeString::fromUTF8(words);
  icu::UnicodeString marked;
  for (int at = 0; at < text.length(); at = text.moveIndex32(at, 1)) {
    const UChar32 letter = text.char32At(at);
    const bool is_mark = letter == kJoiner ||
                         (u_ispunct(letter) && letter != u'\'' && letter != u'’' && letter != u'‘');
    marked.append(!is_mark ? letter : UChar32{joins(text, at) ? kJoiner : kDivider});
  }
  std::string bytes;
  return icu::UnicodeString::fromUTF8(media::search_form(marked.toUTF8String(bytes)));
}

// One term, or the parts of a compound such as e-mail. It has none for a space.
using Unit = std::vector<std::string>;

std::vector<Unit> units_in(std::string_view words) {
  const icu::UnicodeString form = marked_form(words);
  std::vector<Unit> units;
  bool open = false;  // The last term takes further letters.
  bool joined = false;
  for (int at = 0; at < form.length(); at = form.moveIndex32(at, 1)) {
    const UChar32 letter = form.char32At(at);
    const bool spells = is_of_a_word(letter) && !stands_alone(letter);
    if (spells && joined) {
      units.back().emplace_back();
    } else if (letter == u' ') {
      units.emplace_back();
    } else if (letter != kJoiner && !(spells && open)) {
      units.emplace_back(1);
    }
    if (letter != u' ' && letter != kJoiner)
      icu::UnicodeString(is_of_a_word(letter) ? letter : UChar32{kDivider})
          .toUTF8String(units.back().back());
    joined = open && letter == kJoiner;
    open = spells;
  }
  return units;
}

// With a space after each.
std::string terms_in(const std::string& word) {
  std::string parts = word;
  for (const char* apostrophe : {"'", "’", "‘", "´", "`", "ʼ"})
    boost::replace_all(parts, apostrophe, " ");
  if (parts != word) parts = word + ' ' + parts;
  std::string terms;
  for (const Unit& unit : units_in(parts)) {
    for (const std::string& term : unit) terms += term + ' ';
    if (unit.size() > 1) terms += boost::join(unit, "") + ' ';
  }
  return terms;
}

bool is_prefix(std::string_view terms) {
  return !stands_alone(terms) && letters_in(terms) >= kShortestPrefix;
}

// As they stand among others. A prefix has no space after it.
std::string spaced(const std::string& terms) {
  return terms.empty() ? "" : ' ' + terms + (is_prefix(terms) ? "" : " ");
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

std::string pattern_of(const std::string& spaced) {
  for (const std::size_t length : kIndexedRows) {
    if (const auto rows = rows_in(spaced, length); !rows.empty())
      return '"' + boost::join(rows, "\" \"") + "\" ";
  }
  const std::string term = boost::trim_copy_if(shortened(spaced), boost::is_any_of(" "));
  return '"' + term + (!spaced.ends_with(' ') && letters_in(term) < kLongestTerm ? "\"* " : "\" ");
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

std::string index_form(std::string_view terms) {
  std::string form = shortened(terms);
  for (const std::size_t length : kIndexedRows) {
    for (const std::string& row : rows_in(terms, length)) form += ' ' + row;
  }
  return form;
}

Sought::Sought(const std::string& terms, const std::string& compound)
    : spaced_(spaced(terms)), compound_(spaced(compound)) {}

std::vector<Sought> Sought::in(std::string_view query) {
  std::vector<std::pair<std::string, std::string>> words;
  bool in_row = false;
  for (const Unit& unit : units_in(query)) {
    const bool alone = !unit.empty() && stands_alone(unit[0]);
    if (std::exchange(in_row, alone) && alone) {
      words.back().first += ' ' + unit[0];
      continue;
    }
    for (const std::string& term : unit) {
      if (term[0] != kDivider)
        words.emplace_back(term, unit.size() > 1 ? boost::join(unit, "") : "");
    }
  }
  const std::set different(words.begin(), words.end());
  std::vector<Sought> all;
  all.reserve(different.size());
  for (const auto& [terms, compound] : different) all.push_back(Sought(terms, compound));
  std::ranges::sort(all, std::greater(), [](const Sought& word) { return word.spaced_.size(); });
  return all;
}

bool Sought::is_in(std::string_view terms) const {
  const auto has = [terms](const std::string& part) {
    return ::memmem(terms.data(), terms.size(), part.data(), part.size()) != nullptr;
  };
  return has(spaced_) || (!compound_.empty() && has(compound_));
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
  if (compound_.empty()) return pattern_of(spaced_);
  return '(' + pattern_of(spaced_) + "OR " + pattern_of(compound_) + ") ";
}

}  // namespace convoy::search
