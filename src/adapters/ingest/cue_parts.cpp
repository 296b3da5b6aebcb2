#include "adapters/ingest/cue_parts.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <utility>

namespace convoy::media {
namespace {

void close_tags(CueWords& words) {
  for (auto face = words.open.rbegin(); face != words.open.rend(); ++face)
    words.text += fmt::format("</{}>", *face);
  words.open.clear();
}

}  // namespace

void refuse_line(std::size_t line, std::string_view problem) {
  throw std::runtime_error(fmt::format("line {}: {}", line + 1, problem));
}

std::optional<std::int64_t> clock_ms(const std::string& text) {
  static const boost::regex form(R"((?:(?:(\d{1,3}):)?(\d{1,4}):)?(\d{1,6})(?:[.,](\d{1,9}))?)");
  boost::smatch parts;
  if (!boost::regex_match(text, parts, form)) return std::nullopt;
  const auto part = [&](int at) { return parts[at].matched ? std::stol(parts[at]) : 0; };
  if ((parts[1].matched && part(2) > 59) || (parts[2].matched && part(3) > 59)) return std::nullopt;
  return ((part(1) * 60 + part(2)) * 60 + part(3)) * 1000 +
         std::lround(std::stod("0." + parts.str(4)) * 1000);
}

void end_at_next(Cue& cue, const Stops& stops) {
  const auto next = stops.upper_bound(cue.begin_ms);
  if (next != stops.end()) cue.end_ms = std::min(cue.end_ms, *next);
  cue.end_ms = std::max(cue.end_ms, cue.begin_ms);
}

void for_each_piece(const std::string& text, const boost::regex& pattern,
                    const std::function<void(const std::string&)>& on_run,
                    const std::function<void(const boost::smatch&)>& on_match) {
  auto rest = text.begin();
  for (boost::sregex_iterator each(rest, text.end(), pattern), end; each != end; ++each) {
    on_run({rest, (*each)[0].first});
    on_match(*each);
    rest = (*each)[0].second;
  }
  on_run({rest, text.end()});
}

void CueWords::set_face(char face, bool on) {
  faces.erase(face);
  if (on) faces.insert(face);
}

void CueWords::add(const std::string& run) {
  const bool blank = boost::all(run, boost::is_space());
  if (open != faces && !run.empty()) close_tags(*this);
  if (open != faces && !blank) {
    for (const char face : faces) text += fmt::format("<{}>", face);
    open = faces;
  }
  text += text.empty() ? boost::trim_left_copy(run) : run;
}

std::string CueWords::finish() {
  const std::size_t words_end = text.find_last_not_of(" \t\n") + 1;
  text.erase(words_end);
  close_tags(*this);
  return std::exchange(text, "");
}

}  // namespace convoy::media
