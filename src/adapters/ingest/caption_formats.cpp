#include "adapters/ingest/caption_formats.h"

#include <fmt/format.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <map>
#include <sstream>

#include "adapters/ingest/cue_parts.h"

namespace convoy::media {
namespace {

using boost::regex;
using Strings = std::vector<std::string>;

// Those that are not blank, by their numbers from 0.
std::map<std::size_t, std::string> lines_of(const std::string& text) {
  std::map<std::size_t, std::string> lines;
  std::istringstream stream(text);
  std::string line;
  for (std::size_t at = 0; std::getline(stream, line); ++at) {
    boost::erase_all(line, "\xEF\xBB\xBF");  // Left where files were joined.
    boost::trim(line);
    if (!line.empty()) lines[at] = line;
  }
  return lines;
}

// By the names of an ASS `Format` line. The last takes the rest, and some may be missing.
std::map<std::string, std::string> fields_of(const std::string& values, const Strings& names) {
  std::map<std::string, std::string> fields;
  std::size_t from = 0;
  for (const std::string& name : names) {
    const std::size_t to = &name == &names.back() ? std::string::npos : values.find(',', from);
    fields[name] = boost::trim_copy(values.substr(from, to - from));
    if (to == std::string::npos) break;
    from = to + 1;
  }
  return fields;
}

std::string words_of_ass(const std::string& text, const Faces& style) {
  static const regex group_or_break(R"(\{\\[^{}]*+\}|\\[Nnh])");
  static const regex order(R"(\\(?:([biup])(\d*+)\h*(?=[\\}])|r))");
  CueWords words{.faces = style};
  bool drawing = false;
  for_each_piece(
      text, group_or_break, [&](const std::string& run) { words.add(drawing ? "" : run); },
      [&](const boost::smatch& found) {
        if (*found[0].first == '\\') return words.add(found.str() == "\\h" ? " " : "\n");
        for (boost::sregex_iterator each(found[0].first, found[0].second, order), end; each != end;
             ++each) {
          const bool on = each->str(2).find_first_not_of('0') != std::string::npos;
          if (!(*each)[1].matched) {
            words.faces = style;
          } else if (each->str(1) == "p") {
            drawing = on;
          } else {
            words.set_face(each->str(1).front(), on);
          }
        }
      });
  return words.finish();
}

Cues parse_ass(const std::string& text) {
  constexpr const char* kForm =
      "write a cue as Dialogue: 0,0:01:02.50,0:01:04.00,Default,,0,0,0,,words";
  static const regex other_event(R"((?:;|!:|(?:comment|picture|sound|movie|command):).*)",
                                 regex::icase);
  static const regex colon_for_point(R"((:\d+:\d+):)");
  Strings event_names{"layer",   "start",   "end",     "style",  "name",
                      "marginl", "marginr", "marginv", "effect", "text"};
  Strings style_names;
  std::map<std::string, Faces> styles;
  bool in_events = false;
  Cues cues;
  for (const auto& [at, line] : lines_of(text)) {
    const std::string values = line.substr(line.find(':') + 1);
    if (line.starts_with('[') && line.ends_with(']')) {
      in_events = boost::iequals(line, "[Events]");
    } else if (boost::istarts_with(line, "Format:")) {
      boost::split(in_events ? event_names : style_names,
                   boost::to_lower_copy(boost::erase_all_copy(values, " ")), boost::is_any_of(","));
      event_names.back() = "text";  // Whatever it is called.
    } else if (boost::istarts_with(line, "Dialogue:")) {
      auto fields = fields_of(values, event_names);
      if (!fields.contains("text")) refuse_line(at, kForm);
      const auto time = [&, line_number = at](const char* name) {
        const auto ms = clock_ms(boost::regex_replace(fields[name], colon_for_point, "$1."));
        if (!ms) refuse_line(line_number, kForm);
        return *ms;
      };
      cues.push_back(
          {time("start"), time("end"), words_of_ass(fields["text"], styles[fields["style"]])});
      if (cues.back().end_ms < cues.back().begin_ms) refuse_line(at, kEndsBeforeItBegins);
    } else if (in_events) {
      if (!boost::regex_match(line, other_event)) refuse_line(at, kForm);
    } else if (boost::istarts_with(line, "Style:")) {
      auto fields = fields_of(values, style_names);
      for (const char* face : {"bold", "italic", "underline"}) {
        if (!fields[face].empty() && fields[face] != "0") styles[fields["name"]].insert(*face);
      }
    }
  }
  return cues;
}

Cues parse_lrc(const std::string& text) {
  constexpr const char* kForm = "write a cue as [01:02.50]words";
  // No tag's name looks like a number.
  static const regex tag(R"(\[(?![OoIl]+:)([A-Za-z_#]+)\h*+:(.*)\]|#.*)");
  static const regex offset(R"(\h*+[-+]?\d{1,9}\h*+)");
  // After the first, brackets may be the author's, as in "[Applause]" or "[John 3:16]".
  static const regex stamp(R"(\h*\[(\d[^\[\] ]*:[^\[\] ]*|\w\w:\w\w\.\w+)\])");
  static const regex word_time(R"(<\d+:\d+\.\d+>)");
  Cues cues;
  Stops stops;
  std::int64_t earlier_ms = 0;
  std::size_t bytes = 0;
  for (const auto& [at, line] : lines_of(text)) {
    boost::smatch parts;
    if (boost::regex_match(line, parts, tag)) {
      if (!boost::iequals(parts.str(1), "offset") || parts.length(2) == 0) continue;
      if (!boost::regex_match(parts.str(2), offset))
        refuse_line(at, "write an offset as [offset:+500]");
      earlier_ms = std::stol(parts[2]);
      continue;
    }
    std::vector<std::int64_t> times;
    auto rest = line.cbegin();
    for (; boost::regex_search(rest, line.cend(), parts, stamp, boost::match_continuous);
         rest = parts[0].second) {
      const auto ms = clock_ms(parts[1]);
      // [01:02:03] could have hundredths or hours.
      if (!ms || (std::ranges::count(parts.str(1), ':') > 1 && !boost::contains(parts.str(1), ".")))
        refuse_line(at, kForm);
      times.push_back(*ms);
    }
    if (times.empty()) refuse_line(at, kForm);
    const std::string words = boost::regex_replace(std::string(rest, line.cend()), word_time, "");
    bytes += times.size() * words.size();
    if (bytes > kMaxCaptionTextBytes) refuse_line(at, "its words are repeated too often");
    for (const std::int64_t ms : times) cues.push_back({ms, kNoEndMs, words});
    stops.insert(times.begin(), times.end());
  }
  for (Cue& cue : cues) {
    end_at_next(cue, stops);
    for (std::int64_t* ms : {&cue.begin_ms, &cue.end_ms})
      *ms = std::max<std::int64_t>(*ms - earlier_ms, 0);
  }
  return cues;
}

std::string words_of_stl(const std::string& text) {
  static const regex order(R"(\^([BIU])|\|)");
  CueWords words;
  for_each_piece(
      text, order, [&](const std::string& run) { words.add(run); },
      [&](const boost::smatch& found) {
        if (!found[1].matched) return words.add("\n");
        const char face = boost::to_lower_copy(found.str(1)).front();
        words.set_face(face, !words.faces.contains(face));
      });
  return words.finish();
}

// A time's last field counts frames, and the file does not say how many make a second.
Cues parse_stl(const std::string& text, Warnings& warnings) {
  static const std::string time = R"((\d{1,3}:\d\d?:\d\d?)[:;](\d\d?)\h*,\h*)";
  static const regex form(time + time + "(.*)");
  constexpr std::array kRates{25, 30, 50, 60, 100};
  Cues cues;
  std::vector<std::array<int, 2>> frames;
  int highest = 0;
  for (const auto& [at, line] : lines_of(text)) {
    if (line.starts_with('$') || line.starts_with("//")) continue;
    boost::smatch parts;
    const bool matches = boost::regex_match(line, parts, form);
    const auto begin = matches ? clock_ms(parts[1]) : std::nullopt;
    const auto end = matches ? clock_ms(parts[3]) : std::nullopt;
    if (!begin || !end) refuse_line(at, "write a cue as 00:01:02:12 , 00:01:04:00 , words");
    const auto [first, last] =
        frames.emplace_back(std::array{std::stoi(parts[2]), std::stoi(parts[4])});
    if (std::pair(*end, last) < std::pair(*begin, first)) refuse_line(at, kEndsBeforeItBegins);
    highest = std::max({highest, first, last});
    cues.push_back({*begin, *end, words_of_stl(parts[5])});
  }
  const int rate = *std::ranges::upper_bound(kRates, highest);
  if (rate != kRates.front()) {
    warnings.push_back(fmt::format(
        "it does not say how it counts frames, and {} a second are assumed; check its times",
        rate));
  }
  for (std::size_t at = 0; at < cues.size(); ++at) {
    cues[at].begin_ms += frames[at][0] * 1000 / rate;
    cues[at].end_ms += frames[at][1] * 1000 / rate;
  }
  return cues;
}

Cues parse_mpl2(const std::string& text) {
  static const regex form(R"(\[(\d{1,7})\]\[(\d{0,7})\](.*))");
  static const regex slanted(R"(^\h*/(.*)$)");
  Cues cues;
  Stops stops;
  for (const auto& [at, line] : lines_of(text)) {
    boost::smatch parts;
    if (!boost::regex_match(line, parts, form)) refuse_line(at, "write a cue as [625][640]words");
    const Cue& cue = cues.emplace_back(
        Cue{100 * std::stol(parts[1]), parts.length(2) == 0 ? kNoEndMs : 100 * std::stol(parts[2]),
            boost::regex_replace(boost::replace_all_copy(parts.str(3), "|", "\n"), slanted,
                                 "<i>$1</i>", boost::match_not_dot_newline)});
    if (cue.end_ms < cue.begin_ms) refuse_line(at, kEndsBeforeItBegins);
    stops.insert(cue.begin_ms);
  }
  for (Cue& cue : cues) {
    if (cue.end_ms == kNoEndMs) end_at_next(cue, stops);
  }
  return cues;
}

}  // namespace

std::optional<Cues> parse_other_formats(const std::string& text, Warnings& warnings) {
  static const regex ass(R"(^\h*\[(?:Script Info|Events)\])", regex::icase);
  static const regex stl(R"(^\h*\d+:\d+:\d+[:;]\d+\h*,)");
  static const regex mpl2(R"(^\h*\[\d+\]\[\d*\])");
  static const regex lrc(R"(^\h*\[\d+:\d+[.,:\d]*\])");
  if (boost::regex_search(text, ass)) return parse_ass(text);
  if (boost::regex_search(text, stl)) return parse_stl(text, warnings);
  if (boost::regex_search(text, mpl2)) return parse_mpl2(text);
  if (boost::regex_search(text, lrc)) return parse_lrc(text);
  return std::nullopt;
}

}  // namespace convoy::media
