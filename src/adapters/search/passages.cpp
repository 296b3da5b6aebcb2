#include "adapters/search/passages.h"

#include <boost/regex.hpp>

#include "adapters/ingest/character_reference.h"
#include "adapters/ingest/text.h"
#include "base/core/little_endian.h"

namespace convoy::search {
namespace {

constexpr std::size_t kCuesOfAPassage = 5;
// From one stretch's first cue to the next one's.
constexpr std::size_t kStride = 8;

std::string plain_text(const std::string& cue_text) {
  // A ruby's reading, a tag, a character's reference, or a line's end.
  static const boost::regex special(
      R"(<rt\b[^<>]*>.*?(?=</rt>|</ruby>|\z)|<[^<>]*>|(&#?\w+;)|(\n))");
  return boost::regex_replace(cue_text, special, [](const boost::smatch& found) -> std::string {
    if (!found[1].matched) return found[2].matched ? " " : "";
    const std::string text = media::referenced_text(found[1]);
    return text.empty() ? found.str() : text;
  });
}

// A stretch is stored as these, with a length before each text.
struct Line {
  Frame frame = 0;
  std::string_view text;
  std::string_view terms;
};

std::vector<Line> lines_of(std::string_view stretch) {
  const auto take_text = [&] {
    const auto size = little_endian::take<std::uint32_t>(stretch);
    const std::string_view text = stretch.substr(0, size);
    stretch.remove_prefix(size);
    return text;
  };
  std::vector<Line> lines;
  while (!stretch.empty())
    lines.push_back({little_endian::take<Frame>(stretch), take_text(), take_text()});
  return lines;
}

// A bit for each of a stretch's lines.
using LineSet = std::uint32_t;

LineSet run_of(std::size_t first, std::size_t end) { return (1U << end) - (1U << first); }

std::string text_of(const std::vector<Line>& lines, LineSet shown) {
  std::string text;
  for (std::size_t at = 0; at < lines.size(); ++at) {
    if ((shown & run_of(at, at + 1)) == 0) continue;
    if (!text.empty()) text += (shown & run_of(at - 1, at)) == 0 ? " … " : " ";
    text += lines[at].text;
  }
  return media::as_title(text);
}

}  // namespace

Stretches::Stretches(const std::string& webvtt, Frame frames) : cues_(media::from_webvtt(webvtt)) {
  std::erase_if(cues_, [&](const media::Cue& cue) {
    return cue.begin_ms * kFramesPerSecond >= std::int64_t{frames} * 1000;
  });
  std::ranges::stable_sort(cues_, {}, &media::Cue::begin_ms);
}

std::size_t Stretches::size() const { return (cues_.size() + kStride - 1) / kStride; }

std::string Stretches::encode(std::size_t number, Terms& terms) const {
  std::string stretch;
  const auto put_text = [&](const std::string& text) {
    little_endian::put(stretch, static_cast<std::uint32_t>(text.size()));
    stretch += text;
  };
  const std::size_t end = std::min((number + 1) * kStride + kCuesOfAPassage - 1, cues_.size());
  for (std::size_t at = number * kStride; at < end; ++at) {
    const media::Cue& cue = cues_[at];
    const std::string text = plain_text(cue.text);
    little_endian::put(stretch, static_cast<Frame>((cue.begin_ms * kFramesPerSecond + 999) / 1000));
    put_text(text);
    put_text(terms.of(text));
  }
  return stretch;
}

std::string index_terms(std::string_view stretch) {
  std::string all;
  for (const Line& line : lines_of(stretch)) all += line.terms;
  return index_form(all);
}

std::map<Frame, std::string> passages_with(std::span<const Sought> words,
                                           std::string_view stretch) {
  const std::vector<Line> lines = lines_of(stretch);
  std::vector<LineSet> places;  // Of each word.
  LineSet with_any = 0;
  std::vector<LineSet> run_into(lines.size());  // By the words that begin in each line.
  std::vector<std::string_view> terms(lines.size());
  std::ranges::transform(lines, terms.begin(), &Line::terms);
  for (const Sought& word : words) {
    LineSet& its = places.emplace_back();
    for (std::size_t at = 0; at < lines.size(); ++at) {
      if (word.is_in(lines[at].terms)) its |= run_of(at, at + 1);
      const std::size_t following = std::min(kCuesOfAPassage, lines.size() - at) - 1;
      if (const auto more =
              word.runs_into(terms[at], std::span(terms).subspan(at + 1, following))) {
        its |= run_of(at, at + 1);
        run_into[at] |= run_of(at + 1, at + 1 + more);
      }
    }
    if (its == 0) return {};
    with_any |= its;
  }
  const auto has_all = [&](LineSet run) {
    return std::ranges::all_of(places, [&](LineSet its) { return (its & run) != 0; });
  };
  std::map<Frame, std::string> found;
  for (std::size_t first = 0; first < std::min(kStride, lines.size()); ++first) {
    const std::size_t furthest = std::min(first + kCuesOfAPassage, lines.size());
    std::size_t end = first + 1;
    while (end < furthest && !has_all(run_of(first, end))) ++end;
    if (!has_all(run_of(first, end)) || has_all(run_of(first + 1, end))) continue;
    LineSet shown = run_of(first, end) & with_any;
    for (std::size_t at = first; at < end; ++at) shown |= run_into[at];
    found.emplace(lines[first].frame, text_of(lines, shown));
  }
  return found;
}

}  // namespace convoy::search
