#include "adapters/ingest/captions.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/regex.hpp>
#include <cmath>
#include <random>

#include "adapters/ingest/caption_formats.h"
#include "adapters/ingest/caption_markup.h"
#include "adapters/ingest/character_reference.h"
#include "adapters/ingest/closed_captions.h"
#include "adapters/ingest/cue_parts.h"
#include "adapters/ingest/text.h"
#include "adapters/ingest/timed_text.h"
#include "adapters/ingest/ttml.h"
#include "base/core/file.h"

// FFmpeg reads caption files too, but stops or goes on without a word at a cue that it does not
// like, takes ".5" for 5 or 50 ms, and drops lines. So they are read here.

namespace convoy::media {
namespace {

namespace fs = std::filesystem;
using boost::regex;

const std::string kTime = R"((?:(\d{1,3}):)?(\d{1,3}):(\d{1,2})(?:[.,](\d{1,9}))?)";
const std::string kPlaceAndWords =
    R"((?:\s+(?:vertical|line|position|size|align|region|[XY][12]|[DLTSA]):\S+)*(?:\s+(.*))?)";
// Word processors turn the arrow's hyphens into dashes.
const regex kTiming(kTime + R"(\s*(?:(?:-|–|—)+ ?>|→)\s*)" + kTime + kPlaceAndWords);
// SubViewer's, which YouTube calls SBV.
const std::string kFullTime = R"((\d{1,3}):(\d{1,2}):(\d{1,2})\.(\d{1,9}))";
const regex kCommaTiming(kFullTime + R"(\s*,\s*)" + kFullTime + kPlaceAndWords);
// More exact than a time of day or a ratio in somebody's words.
const regex kExactTime(R"(\d:\d\d[.,:]\d|\d\.\d\d\.\d\d[.,]\d)");
const regex kMeantAsTiming(
    R"(-?\d+[:.]\d+.*-->.*|.*-->\s*\d+:\d+.*|\d+:\d+:\d+[.,]\d+.*\d:\d+:\d+.*|[\d:]+:\d+[.,]\d{3}\D{1,5}[\d:]+:\d+[.,]\d{3})");
const regex kNumber(R"(\d+)");
const regex kLineBreaks(R"(( *\[br\] *)+)");
const regex kRemark(R"((NOTE|STYLE|REGION)(\s.*)?)");
// SubRip's styling that WebVTT lacks: font tags, and groups of orders. Other braces are the
// author's, as in \frac{\pi}{2} or Garc\'{\i}a.
const regex kFontOrGroup(R"((?i:</?font(?:\s[^<>]*)?>)|(\\['"^`~=.])?\{\\([^{}]*+)\})");
// One of these makes its group styling, whatever else is in it.
const regex kSureOrder(
    R"((?:(?:an?|[biuspqkK]|be|blur|[xy]?bord|[xy]?shad|f[es]|fsc[xy]|fsp|fr[xyz]?|fa[xy]|k[fot]|pbo))"
    R"([-+]?[\d.]+|(?:[1-4]?c|[1-4]a|alpha)&?H[[:xdigit:]]+&?)"
    R"(|(?:pos|move|org|fade?|i?clip)\([-\d., mnlbspc]+\)|fn.*)\)? *)");
// A group of these alone is styling too. After `r` comes a style's name, unless it is LaTeX.
const regex kBareOrder(
    R"((?:[bius]|[1-4]?c|[1-4]a|be|blur|[xy]?bord|[xy]?shad|fs|fsc[xy]|fsp|fr[xyz]?|t\([-\d., ]*)"
    R"(|r(?!(?:ho|m|angle|ceil|floor|brace|brack|[vV]ert|times|oot|ule|ef|ank|lap)(?![A-Za-z])|ight))"
    R"((?:[^a-z].*|[\w-]*))\)?)");
// This could as well be LaTeX that the list above lacks, as in \SI{3}{\radian}.
const regex kStyleInSmallLetters(R"(r(?!default$)[a-z].*)");
const regex kLatexCommand(R"(\\(?![Nnh]\{)[A-Za-z]++\{)");
// No tag ends in an arrow, at which a browser would end the cue.
const regex kMarkupOrSign(
    R"(((?:</?(?:b|i|u|c|v|lang|ruby|rt)(?:\.[\w.-]+)?|<(?:v|lang)(?:\.[\w.-]+)? [^<>]+)(?<!--)>)"
    R"(|<\d[\d:]+\.\d{3}>|&(?:#\d+|#[xX][0-9A-Fa-f]+);)|(&[A-Za-z0-9]+;)|(</?[BIU]>)|[<>&])");

std::int64_t milliseconds(const boost::smatch& parts, int first, std::size_t line) {
  const auto part = [&](int at) {
    return parts[first + at].matched ? std::stol(parts[first + at]) : 0;
  };
  if (part(2) > 59 || (parts[first].matched && part(1) > 59)) {
    refuse_line(line, "a time has more than 59 minutes or seconds");
  }
  return ((part(0) * 60 + part(1)) * 60 + part(2)) * 1000 +
         std::lround(std::stod("0." + parts[first + 3].str()) * 1000);
}

std::vector<std::string> orders_in(const boost::smatch& group) {
  std::vector<std::string> orders;
  return boost::split(orders, group.str(2), boost::is_any_of("\\"));
}

auto is(const regex& kind) {
  return [&kind](const std::string& order) { return boost::regex_match(order, kind); };
}

bool has_sure_order(const std::string& line) {
  return std::any_of(
      boost::sregex_iterator(line.begin(), line.end(), kFontOrGroup), boost::sregex_iterator(),
      [](const auto& group) { return std::ranges::any_of(orders_in(group), is(kSureOrder)); });
}

std::string unless_styling(const boost::smatch& match, bool styled_line) {
  if (!match[2].matched) return "";
  const std::vector<std::string> orders = orders_in(match);
  const bool styling = std::ranges::any_of(orders, is(kSureOrder)) ||
                       (!match[1].matched && std::ranges::all_of(orders, is(kBareOrder)) &&
                        (styled_line || std::ranges::none_of(orders, is(kStyleInSmallLetters))));
  return match.str(styling ? 1 : 0);
}

// Any sign that is not WebVTT's own markup is the author's text, as in "x < 3" or "vector<int>".
std::string escaped_unless_markup(const boost::smatch& match) {
  std::string found = match.str();
  if (match[1].matched || (match[2].matched && !referenced_text(found).empty())) return found;
  if (match[3].matched) return boost::to_lower_copy(found);
  return found == "<" ? "&lt;" : found == ">" ? "&gt;" : "&amp;" + found.substr(1);
}

std::string as_cue_text(const std::string& line) {
  const bool styled_line = has_sure_order(line) && !boost::regex_search(line, kLatexCommand);
  const auto text_of = [&](const boost::smatch& match) {
    return unless_styling(match, styled_line);
  };
  return boost::regex_replace(boost::regex_replace(line, kFontOrGroup, text_of), kMarkupOrSign,
                              escaped_unless_markup);
}

// Takes the parts of a line that gives a cue's times.
bool is_timing(const std::string& line, boost::smatch& parts) {
  return boost::regex_match(line, parts, kTiming) || boost::regex_match(line, parts, kCommaTiming);
}

// A file's habits settle what a line alone does not.
struct Habits {
  bool numbered = false;       // Most cues have a number above their times.
  bool double_spaced = false;  // No text is directly below its times.
  bool subrip = false;         // It has no remarks.
  bool subviewer = false;      // Its times have no arrow.
};

Habits habits_of(const std::vector<std::string>& lines) {
  Habits habits{.double_spaced = true};
  int more_with_numbers = 0;
  bool after_number = false;
  bool webvtt = false;
  for (std::size_t at = 0; at < lines.size(); ++at) {
    if (lines[at].empty()) continue;
    webvtt |= lines[at].starts_with("WEBVTT");
    if (boost::smatch parts; is_timing(lines[at], parts)) {
      habits.subviewer |= boost::regex_match(lines[at], kCommaTiming);
      more_with_numbers += after_number ? 1 : -1;
      habits.double_spaced &= at + 1 == lines.size() || lines[at + 1].empty();
      habits.subrip |= lines[at].find(',') < lines[at].find('>');
    }
    after_number = boost::regex_match(lines[at], kNumber);
  }
  habits.numbered = more_with_numbers > 0;
  habits.subrip &= !webvtt;
  return habits;
}

bool opens_remark(const std::string& line, const Cues& cues, const Habits& habits,
                  bool after_spaces) {
  if (line.starts_with("WEBVTT")) return true;
  if (after_spaces && !cues.empty()) return false;
  const bool text_is_due = habits.double_spaced && !cues.empty() && cues.back().text.empty();
  return !habits.subrip && !text_is_due && boost::regex_match(line, kRemark);
}

// A cue's name stands alone above its times. SubRip's is a number, and may stand anywhere above.
bool names_a_cue(const std::vector<std::string>& lines, std::size_t at, const Cues& cues,
                 const Habits& habits) {
  std::size_t next = at + 1;
  while (next < lines.size() && lines[next].empty()) ++next;
  if (boost::smatch parts; next == lines.size() || !is_timing(lines[next], parts)) return false;
  const bool alone = at == 0 || lines[at - 1].empty();
  if (alone && next == at + 1 && !habits.subviewer) return true;
  return habits.numbered && boost::regex_match(lines[at], kNumber) &&
         (cues.empty() || (!cues.back().text.empty() && (alone || next == at + 1)));
}

// It is times with the formats' own arrow, or times alone with text below.
bool may_open_a_cue(const std::vector<std::string>& lines, std::size_t at) {
  boost::smatch parts;
  return is_timing(lines[at], parts) &&
         (boost::contains(lines[at], "-->") ||
          (!parts[9].matched && at + 1 < lines.size() && !lines[at + 1].empty()));
}

Cues with_text_in_order(Cues cues) {
  std::erase_if(cues, [](const Cue& cue) { return cue.text.empty(); });
  if (cues.empty()) throw std::runtime_error("it has no cue with times and text");
  std::ranges::stable_sort(cues, {}, &Cue::begin_ms);
  return cues;
}

// For cues whose text has not come through parse_captions.
Cues made_strict(Cues cues) {
  for (Cue& cue : cues) {
    std::vector<std::string> lines;
    boost::split(lines, cue.text, boost::is_any_of("\r\n"));
    for (std::string& line : lines) line = as_cue_text(boost::trim_copy(line));
    std::erase(lines, "");
    cue.text = boost::join(lines, "\n");
  }
  return with_text_in_order(std::move(cues));
}

std::string time_text(std::int64_t ms) {
  return fmt::format("{:02}:{:02}:{:02}.{:03}", ms / 3'600'000, ms / 60'000 % 60, ms / 1000 % 60,
                     ms % 1000);
}

}  // namespace

Cues parse_captions(const std::string& text) {
  std::vector<std::string> lines;
  boost::split(lines, text, boost::is_any_of("\n"));
  std::vector<bool> after_spaces{false};  // To a browser, a line of them does not end a cue.
  for (std::string& line : lines) {
    boost::erase_all(line, "\xEF\xBB\xBF");  // Left where files were joined.
    after_spaces.push_back(!line.empty() && boost::all(line, boost::is_space()));
    boost::trim(line);
  }
  const Habits habits = habits_of(lines);
  Cues cues;
  bool in_remark = false;
  bool in_exact_cue = false;
  for (std::size_t at = 0; at < lines.size(); ++at) {
    const std::string& line = lines[at];
    const bool opens_block = at == 0 || lines[at - 1].empty();
    // Such as "10:30 -> 11:00 is the break", below times that have fractions.
    const bool words = in_exact_cue && !opens_block && !boost::regex_search(line, kExactTime) &&
                       !(habits.numbered && boost::regex_match(lines[at - 1], kNumber));
    boost::smatch parts;
    if (line.empty()) {
      in_remark = false;
    } else if (!words && is_timing(line, parts)) {
      in_remark = false;
      in_exact_cue = parts[4].matched;
      cues.push_back(
          {milliseconds(parts, 1, at), milliseconds(parts, 5, at), as_cue_text(parts[9])});
      if (cues.back().end_ms < cues.back().begin_ms) refuse_line(at, kEndsBeforeItBegins);
    } else if (in_remark || (opens_block && opens_remark(line, cues, habits, after_spaces[at]))) {
      in_remark = true;
      if (boost::regex_match(line, kMeantAsTiming) && cues.empty() && !opens_block) {
        refuse_line(at, "write a cue's times as 00:01:02.500 --> 00:01:04.000");
      }
    } else if (!words && boost::regex_match(line, kMeantAsTiming)) {
      refuse_line(at, "write a cue's times as 00:01:02.500 --> 00:01:04.000");
    } else if (words && !cues.back().text.empty() && may_open_a_cue(lines, at)) {
      refuse_line(
          at,
          "this may be a cue's times or its words; write times as 00:01:02.000, or put a word "
          "before them");
    } else if (!cues.empty() && !names_a_cue(lines, at, cues, habits)) {
      std::string shown = as_cue_text(line);
      if (habits.subviewer) shown = boost::regex_replace(shown, kLineBreaks, "\n");
      boost::trim_if(shown, boost::is_any_of("\n"));
      if (!shown.empty()) cues.back().text += (cues.back().text.empty() ? "" : "\n") + shown;
    }
  }
  return with_text_in_order(std::move(cues));
}

// Decoding would also take "<int>" for markup, so what is read here anyway is copied.
Cues convert_captions(Arguments arguments, const fs::path& scratch, const std::string& codec) {
  // If a cue began before the recording, FFmpeg would make every cue later by that much.
  constexpr std::int64_t kDayMs = 86'400'000;
  append(arguments, {"-output_ts_offset", fmt::format("{}ms", kDayMs)});
  const fs::path output = scratch / "converted.txt";
  const bool subrip = codec == "subrip" || codec == "text";
  const bool copied = subrip || codec == "webvtt";
  append(arguments, {"-c:s", copied ? "copy" : "webvtt"});
  append(arguments, {"-f", subrip ? "srt" : "webvtt", output_name(output)});
  ffmpeg(arguments);
  std::string text = read_text(output, kMaxCaptionBytes);
  // ASS's hard space, which FFmpeg leaves as it is.
  if (!copied) boost::replace_all(text, "\\h", " ");
  // A track has no remarks, and its cues may hold empty lines.
  text = boost::regex_replace(text, regex(R"(\n\n(?=NOTE|STYLE|REGION))"), "\n");
  // A last cue that has no end gets one after over a thousand hours.
  Cues cues = parse_captions(boost::regex_replace(text, regex(R"(--> \d{4,}:)"), "--> 48:"));
  for (Cue& cue : cues) {
    cue.begin_ms = std::max(cue.begin_ms, kDayMs) - kDayMs;
    cue.end_ms = std::max(cue.end_ms, kDayMs) - kDayMs;
  }
  return cues;
}

Cues read_captions(const fs::path& file, const fs::path& scratch, Warnings& warnings) {
  const std::string text = read_text(file, kMaxCaptionBytes);
  if (boost::all(text, boost::is_space())) throw std::runtime_error("it is empty");
  if (is_ttml(text)) return made_strict(parse_ttml(text, warnings));
  if (is_scc(text)) return read_scc(text, scratch, warnings);
  if (auto cues = parse_caption_markup(text, warnings)) return made_strict(*std::move(cues));
  // The others have no line that begins with a time and goes on with an arrow or a comma alone.
  static const regex read_here(
      R"(^\h*(?:WEBVTT|[\d:.,]+[:.,]\d+\h*(?:(?:-|–|—)+ ?>|→)\h*\d|[\d:]+\.\d+\h*,\h*\d+:))");
  if (boost::regex_search(text, read_here)) return parse_captions(text);
  if (auto cues = parse_other_formats(text, warnings)) return made_strict(*std::move(cues));
  if (boost::contains(text, "-->") && !boost::contains(text, "<!--")) return parse_captions(text);
  throw std::runtime_error("it is not WebVTT, SubRip, SBV, TTML or another known caption format");
}

Cues extract_captions(const Source& source, const Track& track, const fs::path& scratch,
                      Warnings& warnings) {
  if (track.codec == "stpp" || track.codec == "dfxp") {
    return made_strict(read_ttml_track(source, track, scratch, warnings));
  }
  if (track.codec == "wvtt" || track.codec == "c708") {
    throw std::runtime_error(fmt::format("FFmpeg cannot read its format, {}", track.codec));
  }
  if (track.codec == "mov_text") {
    return made_strict(read_timed_text(source, track, scratch, warnings));
  }
  Arguments arguments = source.input();
  append(arguments, {"-map", fmt::format("0:{}", track.stream)});
  return convert_captions(std::move(arguments), scratch, track.codec);
}

std::size_t repeated_bytes(const Cues& cues) {
  // What to_subtitle_script adds.
  constexpr std::int64_t kSeparatorBytes = 6;
  constexpr std::int64_t kEscapeBytes = 4;
  std::map<std::int64_t, std::int64_t> changes;
  for (const Cue& cue : cues) {
    const auto escapes = std::ranges::count(cue.text, '{') + std::ranges::count(cue.text, '\\');
    const std::int64_t bytes = std::ssize(cue.text) + kSeparatorBytes + escapes * kEscapeBytes;
    changes[cue.begin_ms] += bytes;
    changes[cue.end_ms] -= bytes;
  }
  std::int64_t shown = 0;
  std::size_t all = 0;
  for (const auto& [ms, change] : changes) all += std::abs(shown += change);
  return all;
}

void check_caption_size(const Cues& cues) {
  std::map<std::int64_t, std::int64_t> changes;  // In the bytes that show.
  for (const Cue& cue : cues) {
    changes[cue.begin_ms] += std::ssize(cue.text);
    changes[cue.end_ms] -= std::ssize(cue.text);
  }
  std::size_t shown = 0;
  for (const auto& [ms, change] : changes) {
    shown += change;
    if (shown > kMaxShownBytes) {
      throw std::runtime_error(
          fmt::format("at {} it shows over {} KiB of text at once; check its cues' times",
                      clock_text(static_cast<double>(ms) / 1000), kMaxShownBytes >> 10));
    }
  }
  if (repeated_bytes(cues) > kMaxCaptionTextBytes)
    throw std::runtime_error("too many of its cues overlap; check their times");
}

void check_captions(const Cues& cues, Frame frames, const std::string& language,
                    Warnings& warnings) {
  check_caption_size(cues);
  const std::int64_t end_ms = std::int64_t{frames} * 1000 / kFramesPerSecond;
  const auto unseen = std::ranges::count_if(
      cues, [&](const Cue& cue) { return cue.begin_ms >= end_ms || cue.end_ms == cue.begin_ms; });
  if (unseen == 0) return;
  const std::string problem = fmt::format(
      "{} of the {} cues in language {} never show: they last no time, or begin after the lecture "
      "ends at {}",
      unseen, cues.size(), language, clock_text(static_cast<double>(end_ms) / 1000));
  if (unseen == std::ssize(cues)) throw std::runtime_error(problem);
  warnings.push_back(problem);
}

std::string to_webvtt(const Cues& cues) {
  std::string text = "WEBVTT\n";
  for (const Cue& cue : cues) {
    text +=
        fmt::format("\n{} --> {}\n{}\n", time_text(cue.begin_ms), time_text(cue.end_ms), cue.text);
  }
  return text;
}

Cues from_webvtt(const std::string& text) {
  static const std::string time = R"((?:(\d{1,9}):)?(\d\d):(\d\d)\.(\d{3}))";
  static const regex timing(time + R"(\s+-->\s+)" + time + R"((?:\s.*)?)");
  std::vector<std::string> lines;
  boost::split(lines, boost::erase_all_copy(text, "\r"), boost::is_any_of("\n"));
  if (!boost::contains(lines.front(), "WEBVTT")) throw std::runtime_error("it is not WebVTT");
  Cues cues;
  for (std::size_t at = 1; at < lines.size(); ++at) {
    boost::smatch parts;
    if (!boost::regex_match(lines[at], parts, timing)) continue;
    Cue& cue = cues.emplace_back(Cue{milliseconds(parts, 1, at), milliseconds(parts, 5, at)});
    while (at + 1 < lines.size() && !lines[at + 1].empty())
      cue.text += (cue.text.empty() ? "" : "\n") + lines[++at];
  }
  return cues;
}

std::string write_captions(const fs::path& folder, const std::string& webvtt) {
  std::string name = fmt::format("{:08x}.captions.vtt", std::random_device()());
  write_file(folder / name, webvtt);
  return name;
}

}  // namespace convoy::media
