#include "adapters/media/search.h"

#include <unicode/translit.h>

#include <boost/algorithm/string.hpp>
#include <memory>

namespace convoy::media {
namespace {

// Only the marks that people leave out when they type: in Indic scripts and kana, marks are
// letters. Latin-ASCII turns ł, ø, ı and the like into what a keyboard without them gives.
constexpr const char16_t* kRules =
    u"[’‘´\\u0060ʼ] > ;"
    u"::NFKD; ::[[\\u0300-\\u036F][[[:Hebr:][\\u0610-\\u065F\\u0670]]&[:Mn:]]\\u0640[:Cf:]'"
    u"[:Variation_Selector:]] Remove;"
    u"::[:Latin:] Latin-ASCII; [[:P:]-[#]] > ' '; [:White_Space:] > ' '; ::NFC;";

// In the scripts from Thai on, many of which have no spaces, punctuation ends a word.
std::string without_punctuation(std::string_view form) {
  constexpr unsigned char kFirstByteOfThai = 0xE0;
  std::string joined;
  for (std::size_t at = 0; at < form.size(); ++at) {
    if (form[at] != ' ' || at + 1 == form.size() ||
        static_cast<unsigned char>(form[at + 1]) >= kFirstByteOfThai)
      joined += form[at];
  }
  return joined;
}

}  // namespace

std::string search_form(std::string_view text) {
  thread_local const std::unique_ptr<icu::Transliterator> rules = [] {
    UParseError where;
    UErrorCode status = U_ZERO_ERROR;
    auto* made =
        icu::Transliterator::createFromRules("search", kRules, UTRANS_FORWARD, where, status);
    if (U_FAILURE(status)) throw std::logic_error(u_errorName(status));
    return std::unique_ptr<icu::Transliterator>(made);
  }();
  auto form = icu::UnicodeString::fromUTF8({text.data(), static_cast<std::int32_t>(text.size())});
  rules->transliterate(form);
  std::string result = " ";
  form.foldCase().toUTF8String(result) += ' ';
  const auto doubled =
      std::ranges::unique(result, [](char a, char b) { return a == ' ' && b == ' '; });
  result.erase(doubled.begin(), doubled.end());
  return result;
}

Query::Query(std::string_view text, In in)
    : in_courses_(in == In::kTitleAndCourses), phrase_(search_form(text)) {
  boost::split(words_, phrase_, boost::is_any_of(" "));
  std::erase(words_, "");
}

Query::Match Query::match(const Text& text) const {
  const std::string& all = in_courses_ ? text.with_courses : text.title;
  const std::string_view joined(text.joined.data(),
                                in_courses_ ? text.joined.size() : text.joined_of_title);
  const auto holds = [&](const std::string& part) { return all.find(part) != std::string::npos; };
  const auto has = [&](const std::string& word) {
    return holds(word) || joined.find(word) != std::string::npos;
  };
  if (!std::ranges::all_of(words_, has)) return Match::kNone;
  if (text.title == phrase_) return Match::kTitle;
  if (text.title.starts_with(phrase_)) return Match::kTitleStart;
  if (holds(phrase_)) return Match::kPhrase;
  const auto whole = [&](const std::string& word) { return holds(' ' + word + ' '); };
  return std::ranges::all_of(words_, whole) ? Match::kWords : Match::kParts;
}

Query::Match SearchForms::match(const Query& query, const Lecture& lecture) {
  if (query.empty()) return Query::Match::kTitle;
  Entry& entry = entries_[lecture.id];
  if (entry.title != lecture.title || entry.courses != lecture.courses) {
    Query::Text text;
    text.title = form_of(lecture.title, text.joined);
    text.joined_of_title = text.joined.size();
    text.with_courses =
        text.title + form_of(boost::join(lecture.courses, " "), text.joined).substr(1);
    entry = {lecture.title, lecture.courses, std::move(text)};
  }
  return query.match(entry.text);
}

// The rules take a microsecond for each letter, and most words come in many titles.
std::string SearchForms::form_of(const std::string& text, std::string& joined) {
  std::vector<std::string> words;
  std::string form = " ";
  for (const std::string& word : boost::split(words, text, boost::is_any_of(" "))) {
    const auto [known, fresh] = words_.try_emplace(word);
    if (fresh) known->second = search_form(word).substr(1);
    form += known->second;
    if (std::ranges::count(known->second, ' ') > 1) joined += without_punctuation(known->second);
  }
  return form;
}

}  // namespace convoy::media
